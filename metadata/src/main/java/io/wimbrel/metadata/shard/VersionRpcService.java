package io.wimbrel.metadata.shard;

import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.ListVersionsRequest;
import io.wimbrel.protocol.v1.ListVersionsResponse;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.UpdateObjectLockRequest;
import io.wimbrel.protocol.v1.VersionServiceGrpc;

/** Serves versions, locks and bucket settings, within the query memory of namespace. */
final class VersionRpcService extends VersionServiceGrpc.VersionServiceImplBase {
  /** The largest settings, parsed and serialized. */
  private static final long SETTINGS_MEMORY_BYTES = 1 << 20;

  private final NamespaceRpcService namespace;

  VersionRpcService(NamespaceRpcService namespace) {
    this.namespace = namespace;
  }

  @Override
  public void getBucketSettings(RequestHeader request, StreamObserver<BucketSettings> observer) {
    namespace.respondWithQuery(
        request,
        SETTINGS_MEMORY_BYTES,
        observer,
        (rows, _) -> new VersionRows(rows, request.getSubscriberId()).readSettings());
  }

  @Override
  public void listVersions(
      ListVersionsRequest request, StreamObserver<ListVersionsResponse> observer) {
    namespace.respondWithQuery(
        request.getListing().getHeader(),
        NamespaceQueries.estimateListingMemoryBytes(request.getListing().getMaxEntries()),
        observer,
        (rows, _) -> VersionListing.listVersions(rows, request));
  }

  @Override
  public void updateBucketSettings(
      UpdateBucketSettingsRequest request, StreamObserver<Empty> observer) {
    respondWithWrite(
        request.getHeader(), ShardCommand.newBuilder().setUpdateBucketSettings(request), observer);
  }

  @Override
  public void updateObjectLock(UpdateObjectLockRequest request, StreamObserver<Empty> observer) {
    respondWithWrite(
        request.getHeader(), ShardCommand.newBuilder().setUpdateObjectLock(request), observer);
  }

  private void respondWithWrite(
      RequestHeader header, ShardCommand.Builder command, StreamObserver<Empty> observer) {
    Rpcs.respond(observer, () -> namespace.getReplica(header).proposeLevel4Write(header, command));
  }
}
