package io.wimbrel.health;

import static io.wimbrel.health.ShardHealth.NO_HEALTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.wimbrel.health.ReferenceModel.Chunk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares every query with a brute-force recount. Set -Dhealth.seeds=N to run more seeds. */
class ShardHealthPropertyTest {
  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("health.seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("generateSeeds")
  void matchesBruteForceRecount(int seed, @TempDir Path directory) {
    try (var workload = new RandomWorkload(directory, seed)) {
      for (int step = 0; step < 1500; step++) {
        workload.applyRandomOperation();
        if (step < 100 || step % 20 == 0) {
          checkAllQueries(workload);
        }
      }
      while (!workload.model.directoryByFile.isEmpty()) {
        workload.deleteFile(workload.selectKey(workload.model.directoryByFile));
        workload.removeEmptyDirectory();
        if (workload.model.directoryByFile.size() % 20 == 0) {
          checkAllQueries(workload);
        }
      }
      while (workload.model.parentByDirectory.size() > 1) {
        workload.removeEmptyDirectory();
      }
      workload.health.removeDirectory(0);
      assertThat(workload.health.listWorstChildren(ShardHealth.ROOT, 10)).isEmpty();
    }
  }

  private static void checkAllQueries(RandomWorkload workload) {
    checkHealth(workload.model, workload.health);
    checkListings(workload);
    checkHostChunks(workload);
    checkImpact(workload);
  }

  private static void checkHealth(ReferenceModel model, ShardHealth health) {
    model.chunks.forEach((chunkIndex, chunk) -> {
      assertEquals(model.countLivePieces(chunk), health.getChunkHealth(chunkIndex));
      assertEquals(chunk.fileIndex, health.getFileIndex(chunkIndex));
      assertEquals(chunk.marked, health.isMarked(chunkIndex));
      assertEquals(model.needsRepair(chunk), health.needsRepair(chunkIndex));
    });
    model
        .computeFileHealth()
        .forEach((file, expected) -> assertEquals(expected, health.getFileHealth(file)));
    model
        .computeDirectoryHealth()
        .forEach((index, expected) -> assertEquals(expected, health.getDirectoryHealth(index)));
    assertThat(health.getHistogram()).isEqualTo(model.computeHistogram());
    assertEquals(
        model.chunks.values().stream()
            .mapToLong(chunk -> model.countLivePieces(chunk) - model.getRepairHealth(chunk))
            .sum(),
        health.getSurplusPieceCount());
    assertEquals(
        model.chunks.values().stream().filter(model::isMisplaced).count(),
        health.countMisplacedChunks());
    checkSpread(model, health, 0);
    checkSpread(model, health, 1);
    assertEquals(findMinimum(model, model::needsRepair), health.getMinimumIncludingMarked());
    assertEquals(
        findMinimum(model, chunk -> !chunk.marked && model.needsRepair(chunk)),
        health.getSchedulableMinimum());
  }

  private static void checkSpread(ReferenceModel model, ShardHealth health, int level) {
    int cap = model.getAttainableCap(level);
    int readableCap = ReferenceModel.TOTAL_PIECES - ReferenceModel.DATA_PIECES;
    int marginStep =
        ReferenceModel.CAP_STEPS.get(level).stream()
            .filter(step -> step <= model.repairThreshold + 1 - ReferenceModel.DATA_PIECES)
            .reduce(ReferenceModel.CAP_STEPS.get(level).getFirst(), Math::max);
    assertEquals(
        new DomainSpread(
            cap,
            model.countChunksAboveCap(level, cap),
            model.countChunksAboveCap(level, ReferenceModel.CAP_STEPS.get(level).getFirst()),
            model.countChunksAboveCap(level, readableCap),
            model.countChunksAboveCap(level, marginStep)),
        health.getSpread(level));
    assertArrayEquals(
        model.chunks.tailMap(7).keySet().stream()
            .filter(index -> model.getChunk(index).requiredCaps[level] > readableCap)
            .limit(50)
            .mapToInt(Integer::intValue)
            .toArray(),
        health.listDependentChunks(level, 0, 7, 50));
  }

  private static void checkListings(RandomWorkload workload) {
    ReferenceModel model = workload.model;
    ShardHealth health = workload.health;
    int maxCount = workload.random.nextInt(200);
    int maxHealth = workload.random.nextInt(ReferenceModel.TOTAL_PIECES + 1);
    int parent = workload.selectDirectory();
    List<NodeHealth> files = describeNodes(false, model.computeFileHealth());
    checkWorstFirst(
        health.listWorstFiles(maxCount, maxHealth),
        files.stream().filter(file -> file.health() <= maxHealth).toList(),
        maxCount,
        NodeHealth::health);
    var children = new ArrayList<>(files);
    children.addAll(describeNodes(true, model.computeDirectoryHealth()));
    children.removeIf(node ->
        !Objects.equals(
            (node.directory() ? model.parentByDirectory : model.directoryByFile).get(node.index()),
            parent));
    checkWorstFirst(
        health.listWorstChildren(parent, maxCount), children, maxCount, NodeHealth::health);

    List<ChunkHealth> unavailable = listChunks(model, model::isUnavailable);
    assertEquals(unavailable.size(), health.getUnavailableCount());
    var twoPages = new ArrayList<>(health.listUnavailableChunks(0, maxCount));
    twoPages.addAll(health.listUnavailableChunks(maxCount, maxCount));
    checkWorstFirst(twoPages, unavailable, 2 * maxCount, ChunkHealth::health);
    if (!files.isEmpty()) {
      int fileIndex = model.directoryByFile.firstKey();
      checkWorstFirst(
          health.listWorstChunks(fileIndex, maxCount),
          listChunks(model, chunk -> chunk.fileIndex == fileIndex),
          maxCount,
          ChunkHealth::health);
    }
  }

  private static void checkHostChunks(RandomWorkload workload) {
    int hostId = workload.selectHost();
    int fromChunkIndex = workload.random.nextInt(500);
    int maxCount = workload.random.nextInt(1000);
    List<ChunkHealth> expected = listChunks(workload.model, chunk -> chunk.hasHost(hostId));
    assertEquals(expected.size(), workload.health.countHostPieces(hostId));
    assertThat(workload.health.listHostChunks(hostId, fromChunkIndex, maxCount))
        .isEqualTo(
            expected.stream()
                .mapToInt(ChunkHealth::chunkIndex)
                .filter(index -> index >= fromChunkIndex)
                .limit(maxCount)
                .toArray());
  }

  private static void checkImpact(RandomWorkload workload) {
    ReferenceModel model = workload.model;
    List<Integer> hostIds = IntStream.generate(workload::selectHost).limit(4).boxed().toList();
    int maxFiles = workload.random.nextInt(40);
    HostImpact impact = workload.health.computeImpact(hostIds, maxFiles);

    List<ChunkHealth> before = listChunks(model, _ -> true);
    Set<Integer> onlineHosts = Set.copyOf(model.onlineHosts);
    model.onlineHosts.removeAll(hostIds);
    var affectedFiles = new HashSet<Integer>();
    long pieceCount = 0;
    for (ChunkHealth entry : before) {
      Chunk chunk = model.getChunk(entry.chunkIndex());
      pieceCount += IntStream.of(chunk.pieces.hostIds()).filter(hostIds::contains).count();
      if (model.countLivePieces(chunk) < entry.health()) {
        affectedFiles.add(chunk.fileIndex);
      }
    }
    Map<Integer, Integer> healthByFile = model.computeFileHealth();
    healthByFile.keySet().retainAll(affectedFiles);
    assertThat(impact.histogram()).isEqualTo(model.computeHistogram());
    assertEquals(pieceCount, impact.pieceCount());
    checkWorstFirst(
        impact.worstFiles(), describeNodes(false, healthByFile), maxFiles, NodeHealth::health);
    model.onlineHosts.addAll(onlineHosts);
  }

  /** Checks that actual is the maxCount worst candidates in order, with ties in any order. */
  private static <T> void checkWorstFirst(
      List<T> actual, List<T> candidates, int maxCount, ToIntFunction<T> getHealth) {
    assertThat(actual.stream().mapToInt(getHealth).toArray())
        .isEqualTo(candidates.stream().mapToInt(getHealth).sorted().limit(maxCount).toArray());
    assertThat(new HashSet<>(actual)).hasSameSizeAs(actual);
    assertThat(actual).allMatch(new HashSet<>(candidates)::contains);
  }

  private static int findMinimum(ReferenceModel model, Predicate<Chunk> filter) {
    return listChunks(model, filter).stream()
        .mapToInt(chunk -> Math.min(chunk.health(), ReferenceModel.TOTAL_PIECES))
        .min()
        .orElse(NO_HEALTH);
  }

  private static List<ChunkHealth> listChunks(ReferenceModel model, Predicate<Chunk> filter) {
    return model.chunks.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(entry -> new ChunkHealth(entry.getKey(), model.countLivePieces(entry.getValue())))
        .toList();
  }

  private static List<NodeHealth> describeNodes(
      boolean directory, Map<Integer, Integer> healthByIndex) {
    return healthByIndex.entrySet().stream()
        .map(entry -> new NodeHealth(directory, entry.getKey(), entry.getValue()))
        .toList();
  }
}
