package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.StoredBytesRequest;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class OwnerTableTest {
  private static final int SECOND_BUCKET_ID = 7;
  private static final long QUOTA_BYTES = 3L * TestShard.CHUNK_BYTES;

  @TempDir Path directory;

  @Test
  void followsUploadsReplacedPartsAndDeferredDeletions() {
    try (var shard = TestShard.createLeader(directory)) {
      shard.putFile("key", createChunks(shard, 1));
      shard.beginUpload("key", "upload", true);
      shard.uploadPart("key", "upload", 1, createChunks(shard, 3));
      shard.uploadPart("key", "upload", 2, createChunks(shard, 4));
      assertChunkCount(shard, 8);
      shard.uploadPart("key", "upload", 1, createChunks(shard, 2));
      assertChunkCount(shard, 7);
      shard.completeUpload("key", "upload", 1);
      assertChunkCount(shard, 2);

      shard.putFile("key", createChunks(shard, ChunkDeletion.MAX_STEP_CHUNKS + 1));
      shard.deleteFile("key");
      assertThat(shard.stateMachine.hasDeletedChunks()).isTrue();
      assertChunkCount(shard, 0);
      shard.replica.purgeDeletedChunks();
      assertChunkCount(shard, 0);
    }
  }

  @Test
  void enforcesOneQuotaOverBucketsAndUploads() {
    try (var shard = TestShard.createLeader(directory)) {
      shard.putFile("first", createChunks(shard, 1));
      shard.beginUpload("key", "upload", true);
      shard.uploadPart("key", "upload", 1, createChunks(shard, 1));
      assertThatThrownBy(() -> putIntoSecondBucket(shard, "large", 2))
          .hasMessageContainingAll("QuotaExceeded", "quota of " + QUOTA_BYTES);
      putIntoSecondBucket(shard, "exact", 1);
      assertChunkCount(shard, 3);

      var append = TestShard.createAppend("key", "upload", 2, 1, createChunks(shard, 1));
      append.getUploadBuilder().getHeaderBuilder().setOwnerQuotaBytes(QUOTA_BYTES);
      assertThatThrownBy(() -> shard.appendChunks(append)).hasMessageContaining("QuotaExceeded");
      assertChunkCount(shard, 3);

      RequestHeader.Builder withoutOwner = createSecondHeader().clearOwnerId();
      Rpcs.await(
          shard.replica.deleteFiles(
              DeleteFilesRequest.newBuilder()
                  .setHeader(withoutOwner.setOwnerQuotaBytes(0))
                  .addKeys("exact")
                  .build()));
      assertChunkCount(shard, 2);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The upload of a PUT whose gateway crashed counts toward the quota for a day.",
      withExceptions = AssertionError.class)
  void acceptsRetryOfPutWhoseGatewayCrashed() {
    try (var shard = TestShard.createLeader(directory)) {
      shard.beginUpload("key", "upload", false);
      shard.appendChunks(TestShard.createAppend("key", "upload", 1, 1, createChunks(shard, 2)));
      var retry =
          TestShard.createPutRequest(TestShard.createFile("key", createChunks(shard, 3)))
              .toBuilder();
      retry.getHeaderBuilder().setOwnerQuotaBytes(QUOTA_BYTES);

      assertThatCode(() -> Rpcs.await(shard.replica.putFiles(retry.build())))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void countsRetriedWriteOnce() {
    try (var shard = TestShard.createLeader(directory)) {
      PutFilesRequest request = createSecondPut(shard, "key", 3);
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(Rpcs.await(shard.replica.putFiles(request)).getErrors(0)).isEmpty();
      }
      assertChunkCount(shard, 3);
    }
  }

  @Test
  void raisesLevelBeforeWriteThatNamesOwner() {
    try (var shard = TestShard.createLeader(directory, FeatureLevels.LEVEL_3)) {
      shard.putFile("old", createChunks(shard, 1));
      shard.clusterFeatureLevel = FeatureLevels.LEVEL_4;
      shard.updateCluster(status -> status, 12);
      putIntoSecondBucket(shard, "new", 1);
      assertChunkCount(shard, 2);
    }
  }

  @Test
  void countsDataOfEarliestLevelWhileItChanges() {
    int fileCount = UsageTable.STEP_FILES + 10;
    try (var shard = TestShard.createLeader(directory.resolve("leader"), FeatureLevels.LEVEL_1);
        var follower = new TestShard(directory.resolve("follower"))) {
      for (int index = 0; index < fileCount; index++) {
        shard.putFile(String.valueOf(10_000 + index), createChunks(shard, 1));
      }
      for (String key : new String[] {"completed", "open"}) {
        shard.beginUpload(key, "upload", true);
        shard.uploadPart(key, "upload", 1, createChunks(shard, 2));
      }
      shard.clusterFeatureLevel = FeatureLevels.LEVEL_4;
      shard.setOnline(false, 12);
      assertThat(shard.replica.countOlderFiles()).isTrue();

      shard.deleteFile("10000");
      shard.deleteFile(String.valueOf(10_000 + fileCount - 1));
      shard.putFile("0", createChunks(shard, 3));
      shard.putFile("z", createChunks(shard, 5));
      shard.completeUpload("completed", "upload", 1);
      assertThat(shard.replica.countOlderFiles()).isTrue();

      assertChunkCount(shard, fileCount + 4 - 2 + 8);
      follower.replayLog(shard);
      assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
    }
  }

  private static NewChunk[] createChunks(TestShard shard, int chunkCount) {
    return Stream.generate(() -> shard.createChunk(1, 2, 3, 4))
        .limit(chunkCount)
        .toArray(NewChunk[]::new);
  }

  private static RequestHeader.Builder createSecondHeader() {
    return TestShard.createHeader().toBuilder()
        .setSubscriberId(SECOND_BUCKET_ID)
        .setOwnerId(TestShard.SUBSCRIBER_ID)
        .setOwnerQuotaBytes(QUOTA_BYTES);
  }

  private static PutFilesRequest createSecondPut(TestShard shard, String key, int chunkCount) {
    return PutFilesRequest.newBuilder()
        .setHeader(createSecondHeader())
        .addFiles(TestShard.createFile(key, createChunks(shard, chunkCount)))
        .build();
  }

  private static void putIntoSecondBucket(TestShard shard, String key, int chunkCount) {
    Rpcs.await(shard.replica.putFiles(createSecondPut(shard, key, chunkCount)));
  }

  static void assertChunkCount(TestShard shard, long expectedCount) {
    assertThat(
            shard
                .queryRows(rows ->
                    BillingQueries.getStoredBytes(rows, StoredBytesRequest.getDefaultInstance()))
                .getBytesBySubscriberIdMap())
        .isEqualTo(
            expectedCount == 0
                ? Map.of()
                : Map.of(TestShard.SUBSCRIBER_ID, expectedCount * TestShard.CHUNK_BYTES));
    shard.assertConsistent();
  }
}
