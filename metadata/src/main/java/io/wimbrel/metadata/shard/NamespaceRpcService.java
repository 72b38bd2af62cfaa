package io.wimbrel.metadata.shard;

import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteFilesResponse;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListFilesResponse;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.ListUploadsResponse;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.PutFilesResponse;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.UpdateAttributesResponse;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import io.wimbrel.protocol.v1.WriteEpoch;
import io.wimbrel.protocol.v1.WriteTicket;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/**
 * Serves files and uploads. Reads follow ReadIndex, and then wait for memory. The handlers that
 * MetadataNode lists as non-blocking run on the I/O thread.
 */
final class NamespaceRpcService extends NamespaceServiceGrpc.NamespaceServiceImplBase {

  /** Queries may take this fraction of the heap, and of the direct memory that equals it. */
  private static final int QUERY_MEMORY_DIVISOR = 8;

  private static final int QUERY_THREAD_COUNT = 16;

  private final IntFunction<ShardReplica> replicas;
  private final QueryLimiter limiter =
      new QueryLimiter(Runtime.getRuntime().maxMemory() / QUERY_MEMORY_DIVISOR, QUERY_THREAD_COUNT);

  NamespaceRpcService(IntFunction<ShardReplica> replicas) {
    this.replicas = replicas;
  }

  @Override
  public void getWriteEpoch(ShardRequest request, StreamObserver<WriteEpoch> observer) {
    Rpcs.respond(
        observer,
        () ->
            replicas
                .apply(request.getShardId())
                .fetchCurrentState()
                .thenApply(NamespaceRpcService::readWriteEpoch));
  }

  private static WriteEpoch readWriteEpoch(ShardStateMachine state) {
    WriteTicket ticket = state.issueWriteTicket();
    return WriteEpoch.newBuilder()
        .setEpoch(state.getWriteEpoch())
        .setRequestCount(ticket.getRequestCount())
        .setWriteTicket(ticket)
        .setFeatureLevel(state.getStore().getFeatureLevel())
        .build();
  }

  @Override
  public void renewEpochLease(EpochLease request, StreamObserver<Empty> observer) {
    Rpcs.respond(observer, () -> replicas.apply(request.getShardId()).renewEpochLease(request));
  }

  @Override
  public void putFiles(PutFilesRequest request, StreamObserver<PutFilesResponse> observer) {
    Rpcs.respond(observer, () -> getReplica(request.getHeader()).putFiles(request));
  }

  @Override
  public void getFile(GetFileRequest request, StreamObserver<GetFileResponse> observer) {
    respondWithQuery(
        request.getHeader(),
        NamespaceQueries.estimateMemoryBytes(request),
        observer,
        (rows, hosts) -> NamespaceQueries.getFile(rows, hosts, request));
  }

  @Override
  public void deleteFiles(
      DeleteFilesRequest request, StreamObserver<DeleteFilesResponse> observer) {
    Rpcs.respond(observer, () -> getReplica(request.getHeader()).deleteFiles(request));
  }

  @Override
  public void updateAttributes(
      UpdateAttributesRequest request, StreamObserver<UpdateAttributesResponse> observer) {
    Rpcs.respond(observer, () -> getReplica(request.getHeader()).updateAttributes(request));
  }

  @Override
  public void listFiles(ListFilesRequest request, StreamObserver<ListFilesResponse> observer) {
    respondWithQuery(
        request.getHeader(),
        NamespaceQueries.estimateListingMemoryBytes(request.getMaxEntries()),
        observer,
        (rows, _) -> NamespaceQueries.listFiles(rows, request));
  }

  @Override
  public void beginUpload(BeginUploadRequest request, StreamObserver<Empty> observer) {
    Rpcs.respond(observer, () -> getReplica(request.getHeader()).beginUpload(request));
  }

  @Override
  public void appendChunks(AppendChunksRequest request, StreamObserver<Empty> observer) {
    Rpcs.respond(observer, () -> getReplica(request.getUpload().getHeader()).appendChunks(request));
  }

  @Override
  public void completeUpload(CompleteUploadRequest request, StreamObserver<FileInfo> observer) {
    Rpcs.respond(
        observer, () -> getReplica(request.getUpload().getHeader()).completeUpload(request));
  }

  @Override
  public void abortUpload(UploadRequest request, StreamObserver<Empty> observer) {
    Rpcs.respond(observer, () -> getReplica(request.getHeader()).abortUpload(request));
  }

  @Override
  public void getUpload(UploadRequest request, StreamObserver<UploadInfo> observer) {
    respondWithQuery(
        request.getHeader(),
        NamespaceQueries.estimateMemoryBytes(request),
        observer,
        (rows, _) -> NamespaceQueries.getUpload(rows, request));
  }

  @Override
  public void listUploads(
      ListUploadsRequest request, StreamObserver<ListUploadsResponse> observer) {
    respondWithQuery(
        request.getHeader(),
        NamespaceQueries.estimateListingMemoryBytes(request.getMaxEntries()),
        observer,
        (rows, _) -> NamespaceQueries.listUploads(rows, request));
  }

  @Override
  public void closeSubscriber(RequestHeader request, StreamObserver<Empty> observer) {
    Rpcs.respond(observer, () -> getReplica(request).closeSubscriber(request));
  }

  ShardReplica getReplica(RequestHeader header) {
    return replicas.apply(header.getShardId());
  }

  <T> void respondWithQuery(
      RequestHeader header,
      long memoryBytes,
      StreamObserver<T> observer,
      BiFunction<ShardRows, HostStatusTable, T> query) {
    limiter.respondWithQuery(
        observer,
        header.getSubscriberId(),
        _ -> memoryBytes,
        () -> getReplica(header).fetchCurrentState(),
        state ->
            state.queryRows(
                ReadPurpose.CLIENT,
                rows -> {
                  rows.requireOpen(header.getSubscriberId());
                  return query.apply(rows, state.getHostTable());
                }));
  }
}
