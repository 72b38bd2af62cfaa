package io.wimbrel.health;

import static io.wimbrel.health.ShardHealth.NO_HEALTH;
import static io.wimbrel.health.ShardHealth.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardHealthTest {
  private static final HealthOptions OPTIONS = new HealthOptions(10, 30, 25);

  private final ShardHealth health;

  ShardHealthTest(@TempDir Path directory) {
    health = ShardHealth.createEmpty(directory, OPTIONS);
    setHostsOnline(30, true);
    health.addDirectory(0, ROOT);
    health.addFile(0, 0);
  }

  @AfterEach
  void closeHealth() {
    health.close();
  }

  @Test
  void showsHealthOfPartialUploadOnEveryAncestorOfDeepTree() {
    int depth = 10_000;
    IntStream.rangeClosed(1, depth).forEach(index -> health.addDirectory(index, index - 1));
    health.addFile(1, depth);
    health.addChunk(0, 1, createPieces(20));

    assertThat(IntStream.rangeClosed(ROOT, depth).map(health::getDirectoryHealth).distinct())
        .containsExactly(20);
    assertThat(health.popWorstChunks(10, 30)).containsExactly(new ChunkHealth(0, 20));
    assertThat(health.getSchedulableMinimum()).isEqualTo(NO_HEALTH);
    assertThat(health.getMinimumIncludingMarked()).isEqualTo(20);
  }

  @Test
  void countsLostAndRebuiltPiecesButNoUploadsOrReturnedPieces() {
    health.addChunk(0, 0, createPieces(25));
    setHostsOnline(4, false);
    setHostsOnline(1, true);
    health.updateChunk(0, createPieces(25), createPieces(27));
    health.updateChunk(0, createPieces(27), createPieces(26));

    assertThat(health.getTurnover()).isEqualTo(new PieceTurnover.Counts(4, 2));
  }

  @Test
  void popsNewCriticalChunkBeforeBacklog() {
    IntStream.range(0, 50_000).forEach(index -> health.addChunk(index, 0, createPieces(25)));
    assertThat(health.popWorstChunks(1000, 30)).hasSize(1000);
    health.addChunk(50_000, 0, createPieces(11));

    assertThat(health.popWorstChunks(1, 30)).containsExactly(new ChunkHealth(50_000, 11));
  }

  /** Batches of 1 and 4 hosts are propagated; a batch of 12 recomputes the tree. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 12})
  void appliesOutageToShardLargeEnoughForSeveralThreads(int batchSize) {
    int fileCount = 120_000;
    IntStream.range(1, 100).forEach(index -> health.addDirectory(index, index / 2));
    for (int file = 1; file <= fileCount; file++) {
      health.addFile(file, file % 100);
      health.addChunk(file * 256 - file % 3, file, createPieces(21 + file % 10));
    }
    HostImpact impact = health.computeImpact(IntStream.rangeClosed(1, 12).boxed().toList(), 5);
    for (int hostCount = batchSize; hostCount <= 12; hostCount += batchSize) {
      setHostsOnline(hostCount, false);
    }

    long[] expectedHistogram =
        IntStream.rangeClosed(0, 30)
            .mapToLong(count -> count >= 9 && count <= 18 ? fileCount / 10 : 0)
            .toArray();
    assertThat(health.getHistogram()).isEqualTo(expectedHistogram);
    assertThat(IntStream.rangeClosed(1, fileCount))
        .allMatch(file -> health.getFileHealth(file) == 9 + file % 10);
    assertThat(IntStream.range(50, 100))
        .allMatch(index -> health.getDirectoryHealth(index) == 9 + index % 10);
    assertThat(health.getSchedulableMinimum()).isEqualTo(10);
    assertThat(impact.histogram()).isEqualTo(expectedHistogram);
    assertThat(impact.worstFiles()).hasSize(5).allMatch(file -> file.index() % 10 == 0);
    for (int hostCount = batchSize; hostCount <= 12; hostCount += batchSize) {
      setHostsOnline(hostCount, true);
    }
    assertThat(IntStream.range(50, 100))
        .allMatch(index -> health.getDirectoryHealth(index) == 21 + index % 10);
  }

  @Test
  void boundsFanOutAndDepthOfDirectoryWithMillionFiles() {
    var nodes = new NodeTable();
    var tree = new HealthTree(nodes, new ChunkStates(OPTIONS), _ -> {});
    tree.addDirectory(0, ROOT);
    IntStream.range(0, 1_000_000).forEach(file -> tree.addFile(file, 0));
    int maxDepth = 0;
    int maxFanOut = 0;
    for (int file = 0; file < 1_000_000; file++) {
      int depth = 0;
      for (int node = tree.getFileNode(file);
          node != NodeTable.ROOT_NODE;
          node = nodes.getParent(node)) {
        maxFanOut = Math.max(maxFanOut, nodes.getCount(node));
        maxDepth = Math.max(maxDepth, ++depth);
      }
    }
    assertThat(maxFanOut).isEqualTo(HealthTree.MAX_FAN_OUT);
    assertThat(maxDepth).isLessThanOrEqualTo(8);
  }

  @Test
  void rejectsInconsistentCallsWithoutChangingState() {
    health.addChunk(3, 0, createPieces(30));

    assertThatThrownBy(() -> health.addChunk(3, 0, createPieces(20)))
        .hasMessage("chunkIndex 3 already exists");
    assertThatThrownBy(() -> health.addChunk(4, 9, createPieces(20)))
        .hasMessage("fileIndex 9 does not exist");
    assertThatThrownBy(() -> health.addChunk(-1, 0, createPieces(20)))
        .hasMessageContaining("but was -1");
    assertThatThrownBy(() -> health.removeChunk(3, createPieces(20)))
        .hasMessageContaining("cached health 30");
    assertThatThrownBy(() -> health.removeFile(0)).hasMessage("fileIndex 0 still has chunks");
    assertThatThrownBy(() -> health.removeDirectory(0)).hasMessage("directoryIndex 0 is not empty");
    assertThat(health.listWorstChunks(0, 10)).containsExactly(new ChunkHealth(3, 30));
    assertThat(health.listHostChunks(1, 0, 10)).containsExactly(3);
  }

  private void setHostsOnline(int hostCount, boolean online) {
    health.updateHosts(
        IntStream.rangeClosed(1, hostCount)
            .mapToObj(id -> new HostState(id, online, false, false))
            .toList());
  }

  private static ChunkPieces createPieces(int storedCount) {
    return new ChunkPieces(
        IntStream.rangeClosed(1, 30).map(id -> id <= storedCount ? id : 0).toArray(), 0, 0);
  }
}
