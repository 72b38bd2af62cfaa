package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteOptions;
import io.wimbrel.protocol.v1.DeleteOutcome;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListVersionsRequest;
import io.wimbrel.protocol.v1.ListVersionsResponse;
import io.wimbrel.protocol.v1.ListedVersion;
import io.wimbrel.protocol.v1.LockSettings;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.Versioning;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.BeforeEach;

/** A shard with requests for versions, locks and bucket settings. */
abstract class VersionFixture extends ShardFixture {
  @BeforeEach
  void setWallClock() {
    shard.time = Instant.parse("2030-01-01T00:00:00Z");
  }

  void updateSettings(UpdateBucketSettingsRequest.Builder request) {
    RequestHeader header = TestShard.createHeader();
    Rpcs.await(
        shard.replica.proposeLevel4Write(
            header, ShardCommand.newBuilder().setUpdateBucketSettings(request.setHeader(header))));
  }

  void setVersioning(Versioning versioning) {
    updateSettings(UpdateBucketSettingsRequest.newBuilder().setVersioning(versioning));
  }

  void enableLock(LockSettings.Builder lock) {
    setVersioning(Versioning.VERSIONING_ENABLED);
    updateSettings(UpdateBucketSettingsRequest.newBuilder().setLock(lock));
  }

  NewFile.Builder createFile(String key) {
    return TestShard.createFile(key, shard.createChunk(1, 2, 3, 4, 5, 6));
  }

  /** Saves a file of one chunk, and returns its version id. */
  String putVersion(String key) {
    return putVersion(createFile(key));
  }

  String putVersion(NewFile.Builder file) {
    assertThat(shard.tryPutFile(file)).isEmpty();
    return VersionIds.formatId(shard.getFile(file.getInfo().getKey()).getInfo());
  }

  GetFileResponse getVersion(String key, String versionId) {
    GetFileRequest request =
        GetFileRequest.newBuilder()
            .setHeader(TestShard.createHeader())
            .setKey(key)
            .setVersionId(versionId)
            .setMaxChunks(10)
            .build();
    return shard.queryRows(
        rows -> NamespaceQueries.getFile(rows, shard.replica.getHostTable(), request));
  }

  static DeleteFilesRequest.Builder createDeletion(String key, DeleteOptions.Builder options) {
    return DeleteFilesRequest.newBuilder()
        .setHeader(TestShard.createHeader())
        .addKeys(key)
        .putOptions(0, options.build());
  }

  DeleteOutcome sendDeletion(DeleteFilesRequest.Builder request) {
    return Iterables.getOnlyElement(
        Rpcs.await(shard.replica.deleteFiles(request.build())).getOutcomesList(),
        DeleteOutcome.getDefaultInstance());
  }

  DeleteOutcome deleteVersion(String key, String versionId) {
    return sendDeletion(createDeletion(key, DeleteOptions.newBuilder().setVersionId(versionId)));
  }

  ListVersionsResponse listPage(ListFilesRequest.Builder listing, String versionIdMarker) {
    ListVersionsRequest request =
        ListVersionsRequest.newBuilder()
            .setListing(listing.setHeader(TestShard.createHeader()))
            .setVersionIdMarker(versionIdMarker)
            .build();
    return shard.queryRows(rows -> VersionListing.listVersions(rows, request));
  }

  /** Returns the ids of key's versions and delete markers, from the newest. */
  List<String> listIds(String key) {
    return listPage(ListFilesRequest.newBuilder().setPrefix(key).setMaxEntries(1000), "")
        .getVersionsList()
        .stream()
        .map(ListedVersion::getInfo)
        .filter(info -> info.getKey().equals(key))
        .map(VersionIds::formatId)
        .toList();
  }

  /** Advances both clocks, with the ticks of a running leader. */
  void advanceSeconds(int secondCount) {
    for (int index = 0; index < secondCount; index++) {
      shard.time = shard.time.plusSeconds(1);
      shard.monotonicTime = shard.monotonicTime.plusSeconds(1);
      shard.replica.advanceClock();
    }
  }

  static void assertRejected(String expectedCode, ThrowableAssert.ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageContaining(expectedCode + ": ");
  }
}
