package io.wimbrel.health;

import static io.wimbrel.health.ReferenceModel.DATA_PIECES;
import static io.wimbrel.health.ReferenceModel.TOTAL_PIECES;
import static io.wimbrel.health.ShardHealth.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.health.ReferenceModel.Chunk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Applies the same seeded operations to a {@link ShardHealth} and a {@link ReferenceModel}. */
final class RandomWorkload implements AutoCloseable {
  static final int HOST_COUNT = 30;

  final ReferenceModel model = new ReferenceModel();
  final Random random;
  ShardHealth health;

  private final Path directory;
  private final int deltaCapacity;
  private final int heapCapacity;
  private final int[] chunkIndexBases;
  private int checkpointCount;

  RandomWorkload(Path directory, int seed) {
    this.directory = directory;
    random = new Random(seed);
    deltaCapacity = new int[] {200, 3000, 100_000}[seed % 3];
    heapCapacity = new int[] {1, 12, 100, 4096}[seed % 4];
    // Extents cross page boundaries. With one page, large host batches recompute the whole tree.
    chunkIndexBases = seed % 5 < 2 ? new int[] {0, ChunkStates.PAGE_SIZE - 40} : new int[] {0};
    health = ShardHealth.createEmpty(directory.resolve("working"), createOptions());
    applyHostStates(
        IntStream.rangeClosed(1, HOST_COUNT)
            .mapToObj(id -> new HostState(id, true, false, false))
            .toList());
    health.setAttainableCaps(model.attainableCaps);
    addDirectory(ROOT);
    uploadFile();
  }

  void applyRandomOperation() {
    if (model.chunks.isEmpty()) {
      uploadFile();
      return;
    }
    switch (random.nextInt(27)) {
      case 0, 1, 2 -> addDirectory(random.nextInt(8) == 0 ? ROOT : selectDirectory());
      case 3 -> removeEmptyDirectory();
      case 4, 5, 6, 7, 8 -> uploadFile();
      case 9 -> deleteFile(selectKey(model.directoryByFile));
      case 10 -> overwriteFile();
      case 11 -> appendChunks(selectKey(model.directoryByFile), 1 + random.nextInt(3));
      case 12 -> removeChunk(selectKey(model.chunks));
      case 13 -> moveChunks();
      case 14, 15 -> changeHosts();
      case 16 -> rewriteChunk();
      case 17, 18, 19 -> popChunks();
      case 20, 21 -> finishRepairs();
      case 22 -> toggleExclusion();
      case 23, 24 -> changeRequiredCaps();
      case 25 -> changeEnforcedCap();
      default -> applyRareOperation();
    }
  }

  void deleteFile(int fileIndex) {
    for (int chunkIndex : List.copyOf(model.chunks.keySet())) {
      if (model.getChunk(chunkIndex).fileIndex == fileIndex) {
        removeChunk(chunkIndex);
      }
    }
    health.removeFile(fileIndex);
    model.directoryByFile.remove(fileIndex);
  }

  void removeEmptyDirectory() {
    int directoryIndex = selectKey(model.parentByDirectory);
    if (directoryIndex != 0
        && !model.parentByDirectory.containsValue(directoryIndex)
        && !model.directoryByFile.containsValue(directoryIndex)) {
      health.removeDirectory(directoryIndex);
      model.parentByDirectory.remove(directoryIndex);
    }
  }

  /** Selects directory 0 half of the time, so that it exceeds the maximum fan-out. */
  int selectDirectory() {
    return random.nextBoolean() ? 0 : selectKey(model.parentByDirectory);
  }

  int selectKey(NavigableMap<Integer, ?> map) {
    return List.copyOf(map.keySet()).get(random.nextInt(map.size()));
  }

  int selectHost() {
    return 1 + random.nextInt(HOST_COUNT);
  }

  @Override
  public void close() {
    health.close();
  }

  private HealthOptions createOptions() {
    return new HealthOptions(
            DATA_PIECES, TOTAL_PIECES, model.repairThreshold, deltaCapacity, heapCapacity)
        .withCapSteps(ReferenceModel.CAP_STEPS);
  }

  private static int findFreeIndex(NavigableMap<Integer, ?> map, int start) {
    int index = start;
    while (map.containsKey(index)) {
      index++;
    }
    return index;
  }

  private void addDirectory(int parentIndex) {
    int directoryIndex = findFreeIndex(model.parentByDirectory, 0);
    health.addDirectory(directoryIndex, parentIndex);
    model.parentByDirectory.put(directoryIndex, parentIndex);
  }

  private void uploadFile() {
    int fileIndex =
        findFreeIndex(model.directoryByFile, random.nextBoolean() ? 0 : NodeTable.PAGE_SIZE - 20);
    int directoryIndex = selectDirectory();
    health.addFile(fileIndex, directoryIndex);
    model.directoryByFile.put(fileIndex, directoryIndex);
    appendChunks(fileIndex, random.nextInt(random.nextInt(150) == 0 ? 700 : 8));
  }

  private void overwriteFile() {
    deleteFile(selectKey(model.directoryByFile));
    uploadFile();
  }

  private void appendChunks(int fileIndex, int chunkCount) {
    int chunkIndex = chunkIndexBases[random.nextInt(chunkIndexBases.length)];
    for (int i = 0; i < chunkCount; i++) {
      chunkIndex = findFreeIndex(model.chunks, chunkIndex);
      var chunk = new Chunk(fileIndex, generatePieces());
      model.chunks.put(chunkIndex, chunk);
      assertThat(health.addChunk(chunkIndex, fileIndex, chunk.pieces))
          .isEqualTo(model.countLivePieces(chunk));
    }
  }

  private ChunkPieces generatePieces() {
    int[] hostIds =
        random
            .ints(1, HOST_COUNT + 1)
            .distinct()
            .limit(TOTAL_PIECES + Math.max(0, random.nextInt(-3, 4)))
            .toArray();
    for (int i = random.nextInt(3); i > 0; i--) {
      hostIds[random.nextInt(TOTAL_PIECES)] = 0;
    }
    long unreadableMask =
        random.nextLong() & random.nextLong() & random.nextLong() & random.nextLong();
    return new ChunkPieces(hostIds, unreadableMask, random.nextLong() & random.nextLong());
  }

  private void removeChunk(int chunkIndex) {
    health.removeChunk(chunkIndex, model.getChunk(chunkIndex).pieces);
    model.chunks.remove(chunkIndex);
  }

  private void moveChunks() {
    int first = selectKey(model.chunks);
    int fileIndex =
        random.nextBoolean() ? model.directoryByFile.firstKey() : selectKey(model.directoryByFile);
    int maxCount = 1 + random.nextInt(6);
    int count = 0;
    while (count < maxCount && model.chunks.containsKey(first + count)) {
      model.getChunk(first + count++).fileIndex = fileIndex;
    }
    health.moveChunks(first, count, fileIndex);
  }

  private void changeHosts() {
    int eventCount = random.nextInt(3) == 0 ? 2 * HOST_COUNT : 1 + random.nextInt(3);
    int offlinePercent = random.nextInt(4) == 0 ? 60 : 10;
    var states = new ArrayList<HostState>();
    for (int i = 0; i < eventCount; i++) {
      states.add(
          new HostState(
              selectHost(),
              random.nextInt(100) >= offlinePercent,
              random.nextInt(10) == 0,
              random.nextInt(12) == 0));
    }
    applyHostStates(states);
    if (random.nextBoolean()) {
      health.updateHosts(states);
    }
  }

  private void applyHostStates(List<HostState> states) {
    health.updateHosts(states);
    for (HostState state : states) {
      setMembership(model.onlineHosts, state.hostId(), state.online());
      setMembership(model.quarantinedHosts, state.hostId(), state.quarantined());
      setMembership(model.drainingHosts, state.hostId(), state.draining());
    }
  }

  private static void setMembership(Set<Integer> hostIds, int hostId, boolean isMember) {
    hostIds.remove(hostId);
    if (isMember) {
      hostIds.add(hostId);
    }
  }

  private void rewriteChunk() {
    updateChunk(selectKey(model.chunks), generatePieces());
  }

  private void updateChunk(int chunkIndex, ChunkPieces after) {
    Chunk chunk = model.getChunk(chunkIndex);
    ChunkPieces before = chunk.pieces;
    chunk.pieces = after;
    assertThat(health.updateChunk(chunkIndex, before, after))
        .isEqualTo(model.countLivePieces(chunk));
  }

  private void changeRequiredCaps() {
    model.chunks.tailMap(selectKey(model.chunks)).entrySet().stream()
        .limit(20)
        .forEach(entry -> {
          Chunk chunk = entry.getValue();
          Arrays.setAll(chunk.requiredCaps, _ -> random.nextInt(TOTAL_PIECES + 1));
          health.setRequiredCaps(entry.getKey(), chunk.pieces, chunk.requiredCaps);
          chunk.postponed = false;
          if (random.nextInt(4) == 0 && model.drainingHosts.stream().noneMatch(chunk::hasHost)) {
            chunk.postponed = model.needsMove(chunk);
            assertThat(health.postponeMove(entry.getKey())).isEqualTo(chunk.postponed);
          }
        });
  }

  private void changeEnforcedCap() {
    model.attainableCaps =
        new int[] {random.nextInt(1, TOTAL_PIECES + 1), 3 * random.nextInt(1, 4), TOTAL_PIECES};
    health.setAttainableCaps(model.attainableCaps);
    if (random.nextInt(5) == 0) {
      model.movesPostponed = true;
      health.postponeAllMoves();
    } else if (random.nextBoolean()) {
      model.resumeMoves();
      health.resumeMoves();
    }
  }

  private void popChunks() {
    int maxCount = random.nextInt(random.nextInt(10) == 0 ? 2000 : 30);
    int maxHealth = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(TOTAL_PIECES);
    List<Integer> expectedHealth =
        model.chunks.values().stream()
            .filter(chunk -> !chunk.marked && model.needsRepair(chunk))
            .map(model::getRepairHealth)
            .filter(count -> count <= maxHealth)
            .sorted()
            .limit(maxCount)
            .toList();
    List<ChunkHealth> popped = health.popWorstChunks(maxCount, maxHealth);
    assertThat(popped.stream().map(ChunkHealth::health).toList()).isEqualTo(expectedHealth);
    for (ChunkHealth entry : popped) {
      Chunk chunk = model.getChunk(entry.chunkIndex());
      assertThat(!chunk.marked && model.needsRepair(chunk)).isTrue();
      assertThat(entry.health()).isEqualTo(model.getRepairHealth(chunk));
      chunk.marked = true;
    }
  }

  /** Commits, for some marked chunks, replacements of their missing pieces; others fail. */
  private void finishRepairs() {
    model.chunks.forEach((chunkIndex, chunk) -> {
      if (!chunk.marked || random.nextBoolean()) {
        return;
      }
      for (int i = random.nextInt(2 * TOTAL_PIECES); i < TOTAL_PIECES; i++) {
        int[] hostIds = chunk.pieces.hostIds().clone();
        int target = selectHost();
        if (!model.onlineHosts.contains(hostIds[i]) && !chunk.hasHost(target)) {
          hostIds[i] = target;
          updateChunk(chunkIndex, new ChunkPieces(hostIds, 0, chunk.pieces.verifiedMask()));
        }
      }
      chunk.marked = false;
      health.setMarked(chunkIndex, false);
    });
  }

  private void toggleExclusion() {
    int chunkIndex = random.nextBoolean() ? model.chunks.firstKey() : selectKey(model.chunks);
    Chunk chunk = model.getChunk(chunkIndex);
    chunk.marked = random.nextBoolean();
    chunk.forcedUnavailable = random.nextBoolean();
    health.setMarked(chunkIndex, chunk.marked);
    health.setForcedUnavailable(chunkIndex, chunk.forcedUnavailable);
  }

  private void applyRareOperation() {
    switch (random.nextInt(8)) {
      case 0 -> restartFromCheckpoint();
      case 1, 2 -> health.loadInBulk(() -> IntStream.range(0, 20).forEach(_ -> uploadFile()));
      case 3, 4 -> {
        health.clearMarks();
        model.chunks.values().forEach(chunk -> chunk.marked = false);
      }
      default -> {
        model.repairThreshold = random.nextInt(DATA_PIECES, TOTAL_PIECES);
        health.setRepairThreshold(model.repairThreshold);
      }
    }
  }

  private void restartFromCheckpoint() {
    Path checkpoint = directory.resolve("checkpoint-" + ++checkpointCount);
    health.writeCheckpoint(checkpoint, checkpointCount);
    health.close();
    health = ShardHealth.openCheckpoint(directory.resolve("working"), createOptions(), checkpoint);
    assertThat(health.getCheckpointLogIndex()).isEqualTo(checkpointCount);
    model.resumeMoves();
    for (Chunk chunk : model.chunks.values()) {
      chunk.marked = false;
      chunk.forcedUnavailable = false;
    }
  }
}
