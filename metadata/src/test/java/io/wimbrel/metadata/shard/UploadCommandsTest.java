package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.ShardCheck;
import io.wimbrel.protocol.v1.UploadInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadCommandsTest extends ShardFixture {
  @Test
  void repairsHiddenChunksAndRequiresCurrentHealthToComplete() {
    shard.beginUpload("d/a", "u", true);
    shard.uploadPart("d/a", "u", 1, shard.createChunk(1, 2, 3, 4));
    shard.setOnline(false, 1);

    assertThat(shard.getFile("d/a").hasInfo()).isFalse();
    assertThatThrownBy(() -> shard.completeUpload("d/a", "u", 1))
        .hasMessageContaining("3 live pieces");
    int chunkIndex =
        shard
            .stateMachine
            .callLocked(health -> health.popWorstChunks(1, 3))
            .getFirst()
            .chunkIndex();
    ChunkRecord record =
        shard.replica.readChunks(ReadPurpose.REPAIR, new int[] {chunkIndex}).getFirst();
    shard.commitRepair(
        shard.createCommit(
            FileChunk.newBuilder().setChunkIndex(chunkIndex).setRecord(record).build(), 0, 9));

    assertThat(shard.completeUpload("d/a", "u", 1).getSize()).isEqualTo(TestShard.CHUNK_BYTES);
    assertThat(shard.getHostIds("d/a")).containsExactly(9, 2, 3, 4, 0, 0);
  }

  @Test
  void recordsADegradedChunkButDoesNotCompleteIt(@TempDir Path level3Directory) {
    shard.beginUpload("a", "u", true);
    NewChunk chunk = shard.createChunk(1, 2, 3, 4);
    shard.setOnline(false, 1);
    var append = TestShard.createAppend("a", "u", 1, 1, chunk).setAcceptsDegraded(true);
    append.getCompletedPartBuilder().setEtag("part").setSize(chunk.getLength());

    shard.appendChunks(append);

    assertThatThrownBy(() -> shard.completeUpload("a", "u", 1))
        .hasMessageContaining("TooFewLivePieces");
    shard.setOnline(true, 1);
    assertThat(shard.completeUpload("a", "u", 1).getSize()).isEqualTo(chunk.getLength());
    try (var older = TestShard.createLeader(level3Directory, FeatureLevels.LEVEL_3)) {
      older.beginUpload("a", "u", true);
      var degraded = TestShard.createAppend("a", "u", 1, 1, older.createChunk(1, 2, 3));
      assertThatThrownBy(() -> older.appendChunks(degraded.setAcceptsDegraded(true)))
          .hasMessageContaining("ServiceUnavailable: a chunk has 3 live pieces");
    }
  }

  @Test
  void replicasDecideCompletionAlikeWhateverTheirBatches(@TempDir Path followerDirectory) {
    shard.beginUpload("a", "u", true);
    shard.uploadPart("a", "u", 1, shard.createChunk(1, 2, 3, 4));
    FileChunk chunk =
        FileChunk.newBuilder()
            .setRecord(shard.replica.readChunks(ReadPurpose.REPAIR, new int[] {0}).getFirst())
            .build();
    List<Consumer<Boolean>> livenessSetters =
        List.of(live -> shard.setOnline(live, 1), live -> shard.reportPiece(chunk, 0, live));

    try (var follower = new TestShard(followerDirectory)) {
      for (Consumer<Boolean> setter : livenessSetters) {
        follower.replayLog(shard);
        setter.accept(false);
        assertThatThrownBy(() -> shard.completeUpload("a", "u", 1))
            .hasMessageContaining("3 live pieces");
        follower.replayLog(shard);

        assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
        setter.accept(true);
      }
    }
  }

  @Test
  void keepsOnlyLastCompleteAttemptOfListedParts() {
    List<NewChunk> chunks = Stream.generate(() -> shard.createChunk(1, 2, 3, 4)).limit(6).toList();
    shard.putChunk("a", 1, 2, 3, 4);
    shard.beginUpload("a", "u", true);
    shard.uploadPart("a", "u", 300, chunks.get(0));
    shard.uploadPart("a", "u", 1, chunks.get(1));
    shard.uploadPart("a", "u", 2, chunks.get(2));
    shard.uploadPart("a", "u", 1, chunks.get(3), chunks.get(4));
    shard.appendChunks(TestShard.createAppend("a", "u", 1, 77, chunks.get(5)));

    assertThatThrownBy(() -> shard.completeUpload("a", "u", 2, 1))
        .hasMessageContaining("InvalidPartOrder");
    assertThatThrownBy(() -> shard.completeUpload("a", "u", 1, 3))
        .hasMessageContaining("no part 3");
    shard.completeUpload("a", "u", 1, 300);

    assertThat(shard.getFile("a").getChunksList())
        .extracting(chunk -> chunk.getRecord().getChunkId())
        .containsExactly(
            chunks.get(3).getChunkId(), chunks.get(4).getChunkId(), chunks.get(0).getChunkId());
    assertThat(shard.assertConsistent().getChunkCount()).isEqualTo(3);
  }

  @Test
  void rejectsPartWhoseChunksDifferFromItsSize() {
    shard.beginUpload("a", "u", true);
    var request =
        TestShard.createAppend("a", "u", 1, 1, shard.createChunk(1, 2, 3, 4))
            .setCompletedPart(PartInfo.newBuilder().setSize(256));

    assertThatThrownBy(() -> shard.appendChunks(request))
        .hasMessageContaining("size is 256, but the chunks hold 128 bytes");
  }

  @Test
  void removesEverythingOnAbort() {
    shard.beginUpload("d/a", "u", true);
    shard.uploadPart("d/a", "u", 1, shard.createChunk(1, 2, 3, 4));

    Rpcs.await(shard.replica.abortUpload(TestShard.createUploadRequest("d/a", "u")));

    assertThatThrownBy(() -> shard.uploadPart("d/a", "u", 1))
        .hasMessageStartingWith("FAILED_PRECONDITION: NoSuchUpload");
    assertThat(shard.assertConsistent()).isEqualTo(ShardCheck.getDefaultInstance());
  }

  @Test
  void expiresOnlyIdleUploads() {
    shard.beginUpload("idle", "u", true);
    shard.beginUpload("active", "u", true);
    shard.time = shard.time.plus(Duration.ofDays(5));
    shard.uploadPart("active", "u", 1);
    shard.beginUpload("single-put", "u", false);
    shard.time = shard.time.plus(Duration.ofDays(2));

    Rpcs.await(shard.replica.expireUploads());

    assertThat(shard.getPathHealth("").getChildrenList())
        .extracting(EntryHealth::getPath)
        .containsExactly("active");
  }

  @Test
  void limitsOpenUploadsPerSubscriber() {
    for (int index = 0; index < UploadCommands.MAX_OPEN_UPLOADS_PER_SUBSCRIBER; index++) {
      shard.beginUpload("a", "u" + index, true);
    }
    assertThatThrownBy(() -> shard.beginUpload("a", "extra", true))
        .hasMessageContaining("10000 open uploads");

    Rpcs.await(shard.replica.abortUpload(TestShard.createUploadRequest("a", "u0")));
    shard.beginUpload("a", "extra", true);
  }

  @Test
  void listsMultipartUploadsByKeyThenId() {
    shard.beginUpload("a\0", "1", true);
    shard.beginUpload("a", "3", true);
    shard.beginUpload("a", "2", true);
    shard.beginUpload("ab", "4", false);
    shard.beginUpload("b", "5", true);

    assertThat(listUploadIds(ListUploadsRequest.newBuilder())).containsExactly("2", "3", "1", "5");
    assertThat(listUploadIds(ListUploadsRequest.newBuilder().setKeyMarker("a")))
        .containsExactly("1", "5");
    assertThat(
            listUploadIds(
                ListUploadsRequest.newBuilder()
                    .setPrefix("a")
                    .setKeyMarker("a")
                    .setUploadIdMarker("2")))
        .containsExactly("3", "1");
  }

  @Test
  void doesNotCountUploadsOfSinglePuts() {
    shard.beginUpload("a", "abandoned", false);
    for (int index = 0; index < UploadCommands.MAX_OPEN_UPLOADS_PER_SUBSCRIBER; index++) {
      shard.beginUpload("a", "u" + index, true);
    }

    shard.beginUpload("a", "long-put", false);
    Rpcs.await(shard.replica.abortUpload(TestShard.createUploadRequest("a", "abandoned")));

    assertThatThrownBy(() -> shard.beginUpload("a", "extra", true))
        .hasMessageContaining("10000 open uploads");
  }

  @Test
  void closesSubscriberOnlyWithoutMultipartUploadsAndThenStoresNothing() {
    shard.beginUpload("a", "long-put", false);
    shard.beginUpload("b", "u", true);
    assertThatThrownBy(this::closeSubscriber)
        .hasMessageContainingAll("BucketHasUploads", "u of 'b'");
    shard.uploadPart("b", "u", 1, shard.createChunk(1, 2, 3, 4));
    Rpcs.await(shard.replica.abortUpload(TestShard.createUploadRequest("b", "u")));

    closeSubscriber();
    closeSubscriber();

    assertThatThrownBy(() -> shard.beginUpload("c", "u", true))
        .hasMessageContaining("NoSuchBucket");
    assertThatThrownBy(() -> shard.uploadPart("a", "long-put", 1))
        .hasMessageContaining("NoSuchBucket");
  }

  @Test
  void rejectsCompletionWithPartThatWasReplacedUnderEqualEtag() {
    shard.beginUpload("a", "u", true);
    var part = PartInfo.newBuilder().setPartNumber(1).setEtag("part");
    shard.appendChunks(
        TestShard.createAppend("a", "u", 1, 1)
            .setCompletedPart(part.putAttributes("checksum", "new")));
    var request =
        CompleteUploadRequest.newBuilder()
            .setUpload(TestShard.createUploadRequest("a", "u"))
            .addParts(part.putAttributes("checksum", "old"))
            .build();

    assertThatThrownBy(() -> Rpcs.await(shard.replica.completeUpload(request)))
        .hasMessageContaining("InvalidPart");
  }

  @Test
  void replaysCommandsOfLevel2AsBefore(@TempDir Path directory) {
    try (var old = TestShard.createLeader(directory, FeatureLevels.LEVEL_2)) {
      old.putFile("a");
      NewFile.Builder copy = TestShard.createFile("a");
      copy.getConditionBuilder().setIfUnchanged(FileInfo.getDefaultInstance());
      assertThat(old.tryPutFile(copy)).isEmpty();
      old.deleteFile("a");
      old.beginUpload("a", "u", true);
      Rpcs.await(old.replica.closeSubscriber(TestShard.createHeader()));
      old.beginUpload("a", "long-put", false);
      old.uploadPart("a", "u", 1);

      var request = TestShard.createUploadRequest("a", "long-put");
      assertThat(
              old.queryRows(rows -> rows.requireUpload(request)).getUpload().getExemptFromLimit())
          .isFalse();
    }
  }

  @Test
  void returnsOnlyRequestedPartsAndListedAttributes() {
    var upload = UploadInfo.newBuilder().setUploadId("u").setMultipart(true);
    upload
        .getInfoBuilder()
        .setKey("a")
        .putAttributes("x-amz-checksum-type", "COMPOSITE")
        .putAttributes("expires", "x".repeat(15_000));
    Rpcs.await(
        shard.replica.beginUpload(
            BeginUploadRequest.newBuilder()
                .setHeader(TestShard.createHeader())
                .setUpload(upload)
                .build()));
    shard.uploadPart("a", "u", 1);
    shard.uploadPart("a", "u", 2);
    var listing =
        ListUploadsRequest.newBuilder()
            .setHeader(TestShard.createHeader())
            .setMaxEntries(1)
            .build();
    var firstPart = TestShard.createUploadRequest("a", "u").toBuilder().setMaxParts(1).build();

    assertThat(
            shard
                .queryRows(rows -> NamespaceQueries.listUploads(rows, listing))
                .getUploads(0)
                .getInfo()
                .getAttributesMap())
        .containsOnlyKeys("x-amz-checksum-type");
    assertThat(shard.queryRows(rows -> NamespaceQueries.getUpload(rows, firstPart)).getPartsList())
        .hasSize(1);
  }

  private void closeSubscriber() {
    Rpcs.await(shard.replica.closeSubscriber(TestShard.createHeader()));
  }

  private List<String> listUploadIds(ListUploadsRequest.Builder request) {
    request.setHeader(TestShard.createHeader()).setMaxEntries(10);
    return shard
        .queryRows(rows -> NamespaceQueries.listUploads(rows, request.build()))
        .getUploadsList()
        .stream()
        .map(UploadInfo::getUploadId)
        .toList();
  }
}
