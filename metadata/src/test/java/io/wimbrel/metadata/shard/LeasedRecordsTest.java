package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.repair.RefusingHosts;
import io.wimbrel.metadata.repair.RepairCoordinator;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica that holds leases applies, in batches, the random log of one that holds none. A stale
 * lease would make their rows differ.
 */
class LeasedRecordsTest {
  private static final int FILE_COUNT = 4;
  private static final int BATCH_COUNT = 300;

  private final Path directory;
  private final RepairCoordinator coordinator;
  private final Map<String, FileChunk> chunksByKey = new TreeMap<>();
  @AutoClose private final TestShard reference;
  @AutoClose private final TestShard leasing;

  LeasedRecordsTest(@TempDir Path directory) {
    this.directory = directory;
    reference = TestShard.createLeader(directory.resolve("reference"));
    leasing = new TestShard(directory.resolve("leasing"));
    coordinator =
        new RepairCoordinator(
            leasing.replica, TestShard.CONFIG, () -> 0, new AlertRegistry(), (_, _, _) -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void leasesEqualTheStoreAfterEveryBatch(int seed) throws IOException {
    var random = new Random(seed);
    int leasedCount = 0;
    leasing.stateMachine.startLeading(1);
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      for (int count = random.nextInt(6); count >= 0; count--) {
        writeRandomCommand(random);
      }
      if (random.nextInt(20) == 0) {
        catchUpAsFollower(batch + 2, random.nextBoolean());
      }
      leasing.replayLog(reference);

      assertThat(leasing.dumpRows()).as("batch %d", batch).isEqualTo(reference.dumpRows());
      leasedCount += verifyLeases(random);
    }
    assertThat(leasedCount).isGreaterThan(BATCH_COUNT / 2);
    leasing.assertConsistent();
  }

  /** Commits and reports use the chunk as it was last read, which may be outdated or deleted. */
  private void writeRandomCommand(Random random) {
    String key = "file-" + random.nextInt(FILE_COUNT);
    FileChunk chunk = chunksByKey.get(key);
    int pieceIndex = random.nextInt(TestShard.CONFIG.totalPieces());
    int hostId = 1 + random.nextInt(TestShard.HOST_COUNT);
    switch (chunk == null ? 0 : random.nextInt(12)) {
      case 0 -> overwriteFile(key, random);
      case 1 -> reference.deleteFile(key);
      case 2 -> reference.setOnline(random.nextInt(4) > 0, hostId);
      case 3 ->
          reference.updateHosts(status -> status.setQuarantined(random.nextInt(4) == 0), hostId);
      case 4, 5, 6, 7 -> reference.reportPiece(chunk, pieceIndex, random.nextBoolean());
      default -> reference.commitRepair(reference.createCommit(chunk, pieceIndex, hostId));
    }
  }

  /** The write is rejected if too many of its hosts are not live. */
  private void overwriteFile(String key, Random random) {
    List<Integer> hostIds =
        new ArrayList<>(IntStream.rangeClosed(1, TestShard.HOST_COUNT).boxed().toList());
    Collections.shuffle(hostIds, random);
    var chunk = reference.createChunk(hostIds.stream().limit(5).mapToInt(id -> id).toArray());
    if (reference.tryPutFile(TestShard.createFile(key, chunk)).isEmpty()) {
      chunksByKey.put(key, reference.getFile(key).getChunks(0));
    }
  }

  private void catchUpAsFollower(long nextTerm, boolean loadsSnapshot) throws IOException {
    leasing.stateMachine.stopLeading();
    if (loadsSnapshot) {
      Path snapshot = Files.createDirectory(directory.resolve("snapshot-" + nextTerm));
      reference.stateMachine.saveSnapshot(snapshot);
      leasing.stateMachine.loadSnapshot(snapshot);
    }
    leasing.replayLog(reference);
    leasing.stateMachine.startLeading(nextTerm);
  }

  /** Renews or begins a repair of every chunk index, and returns the count of granted records. */
  private int verifyLeases(Random random) {
    int leasedCount = 0;
    for (int chunkIndex = 0; chunkIndex <= FILE_COUNT; chunkIndex++) {
      if (random.nextInt(4) == 0) {
        coordinator.renewLeases(
            RenewLeasesRequest.newBuilder().addChunkIndexes(chunkIndex).addChunkIds(-1).build());
        continue;
      }
      var request =
          BeginRepairsRequest.newBuilder()
              .addChunkIndexes(chunkIndex)
              .addGrantedHealths(TestShard.CONFIG.totalPieces());
      BegunRepair repair =
          coordinator.beginRepairs(request.build(), RefusingHosts.NONE).getRepairs(0);
      if (repair.hasRecord()) {
        assertThat(reference.replica.readChunks(ReadPurpose.FSCK, new int[] {chunkIndex}))
            .containsExactly(repair.getRecord());
        leasedCount++;
      }
    }
    return leasedCount;
  }
}
