package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteFilesResponse;
import io.wimbrel.protocol.v1.DeleteOptions;
import io.wimbrel.protocol.v1.DeleteOutcome;
import io.wimbrel.protocol.v1.ListVersionsRequest;
import io.wimbrel.protocol.v1.ListVersionsResponse;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.UpdateObjectLockRequest;
import io.wimbrel.protocol.v1.VersionServiceGrpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The requests for a bucket's settings, versions, locks and deletions. */
public record BucketVersions(Bucket bucket) {
  /** No bucket has settings below feature level 4. */
  public BucketSettings getSettings() {
    return bucket.hasLevel4()
        ? bucket.callShard(
            VersionServiceGrpc.getGetBucketSettingsMethod(), bucket.createReadHeader().build())
        : BucketSettings.getDefaultInstance();
  }

  public void updateSettings(UpdateBucketSettingsRequest.Builder request) {
    bucket.requireLevel4("versioning, Object Lock and lifecycle rules");
    bucket.commitWrite(header ->
        bucket.callShard(
            VersionServiceGrpc.getUpdateBucketSettingsMethod(), request.setHeader(header).build()));
  }

  public void updateLock(UpdateObjectLockRequest.Builder request) {
    bucket.requireLevel4("locks");
    bucket.commitWrite(header ->
        bucket.callShard(
            VersionServiceGrpc.getUpdateObjectLockMethod(), request.setHeader(header).build()));
  }

  ListVersionsResponse listVersions(ListVersionsRequest.Builder request, int maxEntries) {
    bucket.requireLevel4("listings of versions");
    request.getListingBuilder().setHeader(bucket.createReadHeader()).setMaxEntries(maxEntries);
    return bucket.callShard(VersionServiceGrpc.getListVersionsMethod(), request.build());
  }

  /** A key to delete. */
  public record Deletion(String key, DeleteOptions options) {
    public boolean hasOptions() {
      return !options.equals(DeleteOptions.getDefaultInstance());
    }
  }

  /**
   * Returns one outcome per deletion. A new attempt omits the keys that are done, because another
   * write may have followed.
   */
  public List<DeleteOutcome> deleteFiles(List<Deletion> deletions, boolean bypassGovernance) {
    DeleteOptions nullVersion = DeleteOptions.newBuilder().setVersionId(VersionIds.NULL_ID).build();
    if (deletions.stream()
        .anyMatch(deletion -> deletion.hasOptions() && !deletion.options().equals(nullVersion))) {
      bucket.requireLevel4("deletions with a version id or a condition");
    }
    List<DeleteOutcome> outcomes = new ArrayList<>();
    bucket.commitWrite(header -> {
      int firstIndex = outcomes.size();
      var request =
          DeleteFilesRequest.newBuilder().setHeader(header).setBypassGovernance(bypassGovernance);
      for (Deletion deletion : deletions.subList(firstIndex, deletions.size())) {
        if (deletion.hasOptions()) {
          request.putOptions(request.getKeysCount(), deletion.options());
        }
        request.addKeys(deletion.key());
      }
      DeleteFilesResponse response =
          bucket.callShard(NamespaceServiceGrpc.getDeleteFilesMethod(), request.build());
      int remainingCount = response.getRemainingKeyCount();
      outcomes.addAll(
          Collections.nCopies(
              request.getKeysCount() - remainingCount, DeleteOutcome.getDefaultInstance()));
      response
          .getOutcomesList()
          .forEach(outcome -> outcomes.set(firstIndex + outcome.getKeyIndex(), outcome));
      if (remainingCount > 0) {
        throw S3Error.OPERATION_ABORTED.createException(remainingCount + " keys need a new ticket");
      }
    });
    return outcomes;
  }
}
