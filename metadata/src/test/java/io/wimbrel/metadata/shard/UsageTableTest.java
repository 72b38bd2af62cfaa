package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.FileTotalsRequest;
import io.wimbrel.protocol.v1.SubscriberTotals;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageTableTest {
  @TempDir Path directory;

  @Test
  void followsSavesOverwritesAndDeletionsWithoutScan() {
    try (var shard = TestShard.createLeader(directory)) {
      for (int index = 0; index < 20; index++) {
        shard.putChunk("file-" + index, 1, 2, 3, 4);
      }
      shard.beginUpload("file-0", "upload", true);
      shard.uploadPart(
          "file-0", "upload", 1, shard.createChunk(1, 2, 3, 4), shard.createChunk(1, 2, 3, 4));
      assertUsage(shard, 20, 20);
      shard.completeUpload("file-0", "upload", 1);
      assertUsage(shard, 20, 21);
      assertThat(shard.replica.getReadCounts().get("health_query")).isLessThan(10);
      shard.assertConsistent();
      for (int index = 0; index < 20; index++) {
        shard.deleteFile("file-" + index);
      }
      assertThat(listUsage(shard)).isEmpty();
    }
  }

  @Test
  void countsOlderFilesWhileTheyChangeOnBothSidesOfCursor() {
    int fileCount = UsageTable.STEP_FILES + 10;
    int cursorKey = 10_000 + UsageTable.STEP_FILES - 1;
    try (var shard = TestShard.createLeader(directory.resolve("leader"), FeatureLevels.LEVEL_1);
        var follower = new TestShard(directory.resolve("follower"))) {
      for (int index = 0; index < fileCount; index++) {
        shard.putChunk(String.valueOf(10_000 + index), 1, 2, 3, 4);
      }
      assertThat(shard.replica.countOlderFiles()).isFalse();
      shard.clusterFeatureLevel = FeatureLevels.LEVEL_2;
      shard.setOnline(false, 12);
      assertThat(shard.replica.countOlderFiles()).isTrue();

      shard.putFile(String.valueOf(cursorKey));
      shard.deleteFile(String.valueOf(cursorKey - 1));
      shard.deleteFile(String.valueOf(cursorKey + 1));
      List.of("0", "y", "z").forEach(key -> shard.putChunk(key, 1, 2, 3, 4));
      assertUsage(shard, fileCount + 1, fileCount);

      assertThat(shard.replica.countOlderFiles()).isTrue();
      assertThat(shard.replica.countOlderFiles()).isFalse();
      assertUsage(shard, fileCount + 1, fileCount);
      shard.assertConsistent();
      follower.replayLog(shard);
      assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
    }
  }

  private static void assertUsage(
      TestShard shard, long expectedFileCount, long expectedChunkCount) {
    assertThat(listUsage(shard))
        .containsExactly(
            SubscriberTotals.newBuilder()
                .setSubscriberId(TestShard.SUBSCRIBER_ID)
                .setFileCount(expectedFileCount)
                .setByteCount(expectedChunkCount * TestShard.CHUNK_BYTES)
                .build());
  }

  private static List<SubscriberTotals> listUsage(TestShard shard) {
    return new LossQueries(shard.stateMachine)
        .computeTotals(FileTotalsRequest.getDefaultInstance())
        .getSubscribersList();
  }
}
