package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.AppendRestriction;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.WriteCondition;
import io.wimbrel.protocol.v1.WriteTicket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that reach the shard in another order than they started in. */
class WriteOrderTableTest {
  private static final WriteCondition IF_ABSENT =
      WriteCondition.newBuilder().setIfAbsent(true).build();

  private final TestShard shard;

  WriteOrderTableTest(@TempDir Path directory) {
    shard = TestShard.createLeader(directory);
  }

  @AfterEach
  void checkShard() {
    try (shard) {
      shard.assertConsistent();
    }
  }

  @Test
  void keepsTheWriteThatStartedLastInEitherCommitOrder() {
    RequestHeader first = startWrite();
    RequestHeader deletion = startWrite();
    RequestHeader second = startWrite();
    RequestHeader last = startWrite();

    assertThat(putFile(first, "first")).isEmpty();
    assertThat(putFile(last, "last")).isEmpty();
    assertThat(putFile(second, "second")).isEmpty();
    assertThat(deleteKeys(deletion, "key")).isZero();

    assertThat(getInfo().getEtag()).isEqualTo("last");
    assertThat(shard.assertConsistent().getChunkCount()).isOne();
    assertThat(shard.events.getLast().getChanges(0).getWriteSuperseded().getKey()).isEqualTo("key");
  }

  @Test
  void writeOfAnAppendKeySupersedesNoOtherWrite() {
    RequestHeader delayed = startWrite();
    RequestHeader append =
        startWrite().toBuilder()
            .setAppendRestriction(AppendRestriction.getDefaultInstance())
            .build();
    assertThat(putFile(append, "append")).isEmpty();

    assertThat(putFile(delayed, "delayed")).startsWith("OperationAborted");
    assertThat(putFile(startWrite(), "delayed")).isEmpty();

    assertThat(getInfo().getEtag()).isEqualTo("delayed");
  }

  @Test
  void keepsALaterDeletionOfAnAbsentKey() {
    RequestHeader delayed = startWrite();
    deleteKeys(startWrite(), "key");

    assertThat(putFile(delayed, "delayed")).isEmpty();

    assertThat(shard.getFile("key").hasInfo()).isFalse();
  }

  @Test
  void appliesAWriteAfterAFinishedOneOfAHigherTerm() {
    RequestHeader.Builder finished = startWrite().toBuilder();
    finished.getWriteTicketBuilder().setLeaderTerm(1000).setSequence(1000);
    assertThat(putFile(finished.build(), "finished")).isEmpty();

    putFile(startWrite(), "next");

    assertThat(getInfo().getEtag()).isEqualTo("next");
  }

  @Test
  void rejectsATicketFromBeforeARestore() {
    RequestHeader.Builder header = startWrite().toBuilder();
    header.getWriteTicketBuilder().setRequestCount(1);

    assertThat(putFile(header.build(), "old")).startsWith("OperationAborted");
  }

  @Test
  void ordersTicketsAcrossALeaderChange(@TempDir Path directory) {
    startWrite();
    RequestHeader delayed = startWrite();
    try (var successor = new TestShard(directory)) {
      successor.replayLog(shard);
      successor.stateMachine.startLeading(2);
      putFile(createHeader(successor.stateMachine.issueWriteTicket()), "last");
      putFile(delayed, "delayed");
      successor.replayLog(shard);

      assertThat(getInfo().getEtag()).isEqualTo("last");
      assertThat(successor.dumpRows()).isEqualTo(shard.dumpRows());
    }
  }

  @Test
  void requiresANewTicketAfterALaterConditionalWrite() {
    shard.putFile("before");
    shard.putFile("after");
    RequestHeader put = startWrite();
    RequestHeader deletion = startWrite();
    assertThat(putFile(startWrite(), "conditional", IF_ABSENT)).isEmpty();

    assertThat(putFile(put, "delayed")).startsWith("OperationAborted");
    assertThat(deleteKeys(deletion, "before", "key", "after")).isEqualTo(2);

    assertThat(getInfo().getEtag()).isEqualTo("conditional");
    assertThat(shard.getFile("before").hasInfo()).isFalse();
    assertThat(shard.getFile("after").hasInfo()).isTrue();
  }

  @Test
  void neverAcknowledgesAConditionalWriteWithoutEffect() {
    RequestHeader put = startWrite();
    RequestHeader update = startWrite();
    deleteKeys(startWrite(), "key");

    assertThat(putFile(put, "delayed", IF_ABSENT)).startsWith("OperationAborted");

    putFile(startWrite(), "last");
    var request = UpdateAttributesRequest.newBuilder().setHeader(update).setInfo(getInfo()).build();
    assertThatThrownBy(() -> Rpcs.await(shard.replica.updateAttributes(request)))
        .hasMessageContaining("OperationAborted");
  }

  @Test
  void supersedesNothingByARejectedWrite() {
    RequestHeader delayed = startWrite();
    var request =
        TestShard.createPutRequest(TestShard.createFile("key", shard.createChunk(1))).toBuilder();
    assertThat(
            Rpcs.await(shard.replica.putFiles(request.setHeader(startWrite()).build()))
                .getErrors(0))
        .isNotEmpty();

    putFile(delayed, "delayed");

    assertThat(getInfo().getEtag()).isEqualTo("delayed");
  }

  @Test
  void discardsTheUploadOfASupersededCompletion() {
    shard.beginUpload("key", "upload", true);
    shard.uploadPart("key", "upload", 1, shard.createChunk(1, 2, 3, 4));
    var completion =
        CompleteUploadRequest.newBuilder()
            .setUpload(
                TestShard.createUploadRequest("key", "upload").toBuilder().setHeader(startWrite()))
            .addParts(PartInfo.newBuilder().setPartNumber(1).setEtag("part"));
    putFile(startWrite(), "last");

    Rpcs.await(shard.replica.completeUpload(completion.build()));

    assertThat(getInfo().getEtag()).isEqualTo("last");
    assertThat(shard.assertConsistent().getChunkCount()).isOne();
  }

  @Test
  void keepsTheAttemptAtAPartThatStartedLast() {
    shard.beginUpload("key", "upload", true);
    RequestHeader delayed = startWrite();
    RequestHeader otherPart = startWrite();
    uploadPart(startWrite(), 1, "part");

    uploadPart(delayed, 1, "delayed");
    uploadPart(otherPart, 2, "part");

    assertThat(shard.completeUpload("key", "upload", 1, 2).getSize())
        .isEqualTo(2L * TestShard.CHUNK_BYTES);
  }

  @Test
  void ignoresTicketsBelowLevel3(@TempDir Path directory) {
    try (var old = TestShard.createLeader(directory, FeatureLevels.LEVEL_2)) {
      var delayed = createHeader(old.stateMachine.issueWriteTicket());
      var put = TestShard.createPutRequest(TestShard.createFile("key")).toBuilder();
      Rpcs.await(
          old.replica.putFiles(
              put.setHeader(createHeader(old.stateMachine.issueWriteTicket())).build()));

      Rpcs.await(
          old.replica.deleteFiles(
              DeleteFilesRequest.newBuilder().setHeader(delayed).addKeys("key").build()));

      assertThat(old.getFile("key").hasInfo()).isFalse();
    }
  }

  @Test
  void requiresANewTicketOnlyIfALaterWriteWasEvicted(@TempDir Path directory) {
    try (var storage = new ShardStorage(directory, TestShard.CONFIG)) {
      storage.getStore().raiseFeatureLevel(FeatureLevels.LEVEL_3);
      var table =
          new WriteOrderTable(
              new ApplyContext(TestShard.CONFIG, storage, List.of(), EventSink.DISABLED), 2);
      RequestHeader oldest = startWrite();
      table.locateFileWrite(startWrite(), "evicted", false).recordWrite();
      RequestHeader recent = startWrite();
      for (String key : List.of("repeated", "repeated", "other")) {
        table.locateFileWrite(startWrite(), key, false).recordWrite();
      }

      assertThat(table.locateFileWrite(oldest, "evicted", false).isSuperseded()).isFalse();
      assertThat(table.locateFileWrite(oldest, "evicted", false).needsNewTicket()).isTrue();
      assertThat(table.locateFileWrite(recent, "evicted", false).needsNewTicket()).isFalse();
      assertThat(table.locateFileWrite(recent, "repeated", false).isSuperseded()).isTrue();
    }
  }

  private RequestHeader startWrite() {
    return createHeader(shard.stateMachine.issueWriteTicket());
  }

  private static RequestHeader createHeader(WriteTicket ticket) {
    return TestShard.createHeader().toBuilder().setWriteTicket(ticket).build();
  }

  private String putFile(RequestHeader header, String etag) {
    return putFile(header, etag, WriteCondition.getDefaultInstance());
  }

  private String putFile(RequestHeader header, String etag, WriteCondition condition) {
    NewFile.Builder file =
        TestShard.createFile("key", shard.createChunk(1, 2, 3, 4)).setCondition(condition);
    file.getInfoBuilder().setEtag(etag);
    return Rpcs.await(
            shard.replica.putFiles(
                TestShard.createPutRequest(file).toBuilder().setHeader(header).build()))
        .getErrors(0);
  }

  private int deleteKeys(RequestHeader header, String... keys) {
    return Rpcs.await(
            shard.replica.deleteFiles(
                DeleteFilesRequest.newBuilder()
                    .setHeader(header)
                    .addAllKeys(List.of(keys))
                    .build()))
        .getRemainingKeyCount();
  }

  private void uploadPart(RequestHeader header, int partNumber, String etag) {
    long attemptId = header.getWriteTicket().getSequence();
    shard.appendChunks(
        TestShard.createAppend(
            "key", "upload", partNumber, attemptId, shard.createChunk(1, 2, 3, 4)));
    AppendChunksRequest.Builder last =
        TestShard.createAppend("key", "upload", partNumber, attemptId);
    last.getUploadBuilder().setHeader(header);
    shard.appendChunks(
        last.setCompletedPart(PartInfo.newBuilder().setEtag(etag).setSize(TestShard.CHUNK_BYTES)));
  }

  private FileInfo getInfo() {
    return shard.getFile("key").getInfo();
  }
}
