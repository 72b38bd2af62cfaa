package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendRestriction;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends the commands of an append key. None may change the file "saved". */
class AppendRulesTest extends ShardFixture {
  private static final String KEY_ID = "append-key";

  private GetFileResponse savedFile;

  @BeforeEach
  void saveFile() {
    shard.putChunk("saved", 1, 2, 3, 4);
    savedFile = shard.getFile("saved");
  }

  @AfterEach
  void assertFileUnchanged() {
    assertThat(shard.getFile("saved")).isEqualTo(savedFile);
  }

  @Test
  void savesOnlyNewKeysAndThoseBelowMutablePrefix() {
    assertThat(tryPutFile("saved")).startsWith("AccessDenied");
    assertThat(tryPutFile("new")).isEmpty();
    assertThat(tryPutFile("new")).startsWith("AccessDenied");
    assertThat(tryPutFile("locks/a")).isEmpty();
    assertThat(tryPutFile("locks/a")).isEmpty();
  }

  @Test
  void changesNoAttributes() {
    FileInfo info = savedFile.getInfo().toBuilder().putAttributes("name", "value").build();

    assertDenied(
        shard.replica.updateAttributes(
            UpdateAttributesRequest.newBuilder().setHeader(createHeader()).setInfo(info).build()));
  }

  @Test
  void deletesOnlyBelowMutablePrefix() {
    shard.putChunk("locks/a", 1, 2, 3, 4);

    assertDenied(deleteFiles("locks/a", "saved"));
    assertThat(shard.getFile("locks/a").hasInfo()).isTrue();
    Rpcs.await(deleteFiles("locks/a"));
    assertThat(shard.getFile("locks/a").hasInfo()).isFalse();
  }

  @Test
  void completesOwnUploadOnlyWhileItsKeyIsAbsent() {
    for (String uploadId : List.of("first", "second")) {
      var upload =
          UploadInfo.newBuilder()
              .setUploadId(uploadId)
              .setMultipart(true)
              .setAppendKeyId(KEY_ID)
              .setInfo(FileInfo.newBuilder().setKey("new"));
      Rpcs.await(
          shard.replica.beginUpload(
              BeginUploadRequest.newBuilder().setHeader(createHeader()).setUpload(upload).build()));
      Rpcs.await(uploadPart(uploadId));
    }

    Rpcs.await(completeUpload("first"));

    assertDenied(completeUpload("second"));
    Rpcs.await(shard.replica.abortUpload(createUploadRequest("second")));
  }

  @Test
  void changesNoUploadOfAnotherKey() {
    shard.beginUpload("new", "foreign", true);
    shard.uploadPart("new", "foreign", 1, shard.createChunk(1, 2, 3, 4));

    assertDenied(uploadPart("foreign"));
    assertDenied(completeUpload("foreign"));
    assertDenied(shard.replica.abortUpload(createUploadRequest("foreign")));

    assertThat(shard.completeUpload("new", "foreign", 1).getSize())
        .isEqualTo(TestShard.CHUNK_BYTES);
  }

  private String tryPutFile(String key) {
    var request =
        PutFilesRequest.newBuilder().setHeader(createHeader()).addFiles(TestShard.createFile(key));
    return Rpcs.await(shard.replica.putFiles(request.build())).getErrors(0);
  }

  private CompletableFuture<?> deleteFiles(String... keys) {
    return shard.replica.deleteFiles(
        DeleteFilesRequest.newBuilder()
            .setHeader(createHeader())
            .addAllKeys(List.of(keys))
            .build());
  }

  private CompletableFuture<?> uploadPart(String uploadId) {
    return shard.replica.appendChunks(
        TestShard.createAppend("new", uploadId, 1, 1)
            .setUpload(createUploadRequest(uploadId))
            .setCompletedPart(PartInfo.newBuilder().setEtag("part"))
            .build());
  }

  private CompletableFuture<?> completeUpload(String uploadId) {
    return shard.replica.completeUpload(
        CompleteUploadRequest.newBuilder()
            .setUpload(createUploadRequest(uploadId))
            .addParts(PartInfo.newBuilder().setPartNumber(1).setEtag("part"))
            .build());
  }

  private static UploadRequest createUploadRequest(String uploadId) {
    return TestShard.createUploadRequest("new", uploadId).toBuilder()
        .setHeader(createHeader())
        .build();
  }

  private static RequestHeader createHeader() {
    return TestShard.createHeader().toBuilder()
        .setAppendRestriction(
            AppendRestriction.newBuilder().setAccessKeyId(KEY_ID).setMutablePrefix("locks/"))
        .build();
  }

  private static void assertDenied(CompletableFuture<?> result) {
    assertThatThrownBy(() -> Rpcs.await(result)).hasMessageContaining("AccessDenied");
  }
}
