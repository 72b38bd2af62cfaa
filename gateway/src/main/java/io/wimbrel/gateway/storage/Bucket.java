package io.wimbrel.gateway.storage;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.gateway.http.ClientConnection;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListFilesResponse;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.ListUploadsResponse;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import io.wimbrel.protocol.v1.WriteCondition;
import io.wimbrel.protocol.v1.WriteEpoch;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One subscriber's namespace. Every request carries that subscriber's id, and no other. */
public final class Bucket {
  private final ShardCaller shards;
  private final WriteEpochCache epochs;
  private final Subscriber subscriber;
  private final ClientConnection connection;
  private final Consumer<Subscriber> keyCheck;

  /**
   * keyCheck precedes every write that saves data, because a client can delay its body beyond a
   * revocation.
   */
  public Bucket(
      ShardCaller shards,
      WriteEpochCache epochs,
      Subscriber subscriber,
      Consumer<Subscriber> keyCheck,
      ClientConnection connection) {
    this.connection = connection;
    this.epochs = epochs;
    this.keyCheck = keyCheck;
    this.shards = shards;
    this.subscriber = subscriber;
  }

  public String getName() {
    return subscriber.getName();
  }

  public long getCreatedAtMs() {
    return subscriber.getCreatedAtMs();
  }

  int getShardId() {
    return subscriber.getShardId();
  }

  WriteEpoch getWriteEpoch() {
    return epochs.getEpoch(
        getShardId(),
        () ->
            callShard(
                NamespaceServiceGrpc.getGetWriteEpochMethod(),
                ShardRequest.newBuilder().setShardId(getShardId()).build()));
  }

  /** Returns a response without info when key does not exist. */
  public GetFileResponse findFile(String key, long offset, int maxChunks) {
    return callShard(
        NamespaceServiceGrpc.getGetFileMethod(),
        GetFileRequest.newBuilder()
            .setHeader(createReadHeader())
            .setKey(key)
            .setOffset(offset)
            .setMaxChunks(maxChunks)
            .build());
  }

  /** Throws NoSuchKey when key does not exist. */
  public GetFileResponse getFile(String key, long offset, int maxChunks) {
    GetFileResponse file = findFile(key, offset, maxChunks);
    if (!file.hasInfo()) {
      throw S3Error.NO_SUCH_KEY.createException(
          "key " + PercentEncoding.encodePath(key) + " does not exist");
    }
    return file;
  }

  void putFile(NewFile file) {
    String rejection =
        commitWrite(
                NamespaceServiceGrpc.getPutFilesMethod(),
                PutFilesRequest.newBuilder().setHeader(createWriteHeader()).addFiles(file).build())
            .getErrors(0);
    if (!rejection.isEmpty()) {
      throw parseRejection(rejection);
    }
  }

  /** Stores the attributes and modification time of file, if the key still holds source. */
  public void updateAttributes(FileInfo source, FileInfo file) {
    commitWrite(
        NamespaceServiceGrpc.getUpdateAttributesMethod(),
        UpdateAttributesRequest.newBuilder()
            .setHeader(createWriteHeader())
            .setInfo(file)
            .setIfUnchanged(source)
            .build());
  }

  public void deleteFiles(List<String> keys) {
    commitWrite(
        NamespaceServiceGrpc.getDeleteFilesMethod(),
        DeleteFilesRequest.newBuilder().setHeader(createWriteHeader()).addAllKeys(keys).build());
  }

  ListFilesResponse listFiles(ListFilesRequest.Builder request) {
    return callShard(
        NamespaceServiceGrpc.getListFilesMethod(), request.setHeader(createReadHeader()).build());
  }

  ListUploadsResponse listUploads(ListUploadsRequest.Builder request) {
    return callShard(
        NamespaceServiceGrpc.getListUploadsMethod(), request.setHeader(createReadHeader()).build());
  }

  /** Returns the new upload's id. Ids sort by start time, the order in which S3 lists uploads. */
  public String beginUpload(String key, Map<String, String> attributes, boolean multipart) {
    long nowMs = System.currentTimeMillis();
    String uploadId =
        HexFormat.of().toHexDigits(nowMs)
            + HexFormat.of().formatHex(Rpcs.newRequestId().toByteArray());
    var upload =
        UploadInfo.newBuilder()
            .setUploadId(uploadId)
            .setMultipart(multipart)
            .setInfo(
                FileInfo.newBuilder()
                    .setKey(key)
                    .setModifiedAtMs(nowMs)
                    .putAllAttributes(attributes));
    callShard(
        NamespaceServiceGrpc.getBeginUploadMethod(),
        BeginUploadRequest.newBuilder().setHeader(createWriteHeader()).setUpload(upload).build());
    return uploadId;
  }

  UploadInfo getUpload(String key, String uploadId, int maxParts) {
    return callShard(
        NamespaceServiceGrpc.getGetUploadMethod(),
        createUploadRequest(key, uploadId).toBuilder().setMaxParts(maxParts).build());
  }

  public UploadInfo getUploadWithoutParts(String key, String uploadId) {
    return callShard(
        NamespaceServiceGrpc.getGetUploadMethod(),
        createUploadRequest(key, uploadId).toBuilder().setOmitParts(true).build());
  }

  void appendChunks(String key, String uploadId, AppendChunksRequest.Builder request) {
    request.setUpload(createUploadRequest(key, uploadId));
    if (request.hasCompletedPart()) {
      commitWrite(NamespaceServiceGrpc.getAppendChunksMethod(), request.build());
    } else {
      callShard(NamespaceServiceGrpc.getAppendChunksMethod(), request.build());
    }
  }

  public void completeUpload(
      String uploadId, List<PartInfo> parts, FileInfo file, WriteCondition condition) {
    commitWrite(
        NamespaceServiceGrpc.getCompleteUploadMethod(),
        CompleteUploadRequest.newBuilder()
            .setUpload(createUploadRequest(file.getKey(), uploadId))
            .addAllParts(parts)
            .setInfo(file)
            .setCondition(condition)
            .build());
  }

  /** Skips keyCheck, so that a PUT that a revocation ended can remove its hidden upload. */
  public void abortUpload(String key, String uploadId) {
    callShard(
        NamespaceServiceGrpc.getAbortUploadMethod(),
        UploadRequest.newBuilder()
            .setHeader(createIdentifiedHeader(getWriteEpoch()))
            .setKey(key)
            .setUploadId(uploadId)
            .build());
  }

  private UploadRequest createUploadRequest(String key, String uploadId) {
    return UploadRequest.newBuilder()
        .setHeader(createWriteHeader())
        .setKey(key)
        .setUploadId(uploadId)
        .build();
  }

  private RequestHeader.Builder createReadHeader() {
    return RequestHeader.newBuilder()
        .setShardId(getShardId())
        .setSubscriberId(subscriber.getSubscriberId());
  }

  private RequestHeader.Builder createWriteHeader() {
    WriteEpoch epoch = getWriteEpoch();
    keyCheck.accept(subscriber);
    return createIdentifiedHeader(epoch);
  }

  private RequestHeader.Builder createIdentifiedHeader(WriteEpoch epoch) {
    RequestHeader.Builder header = createReadHeader().setRequestId(Rpcs.newRequestId());
    return epoch.hasRequestCount()
        ? header.setObservedRequestCount(epoch.getRequestCount())
        : header;
  }

  private <Q, R> R callShard(MethodDescriptor<Q, R> method, Q request) {
    return translateRejection(() -> shards.callShard(getShardId(), method, request));
  }

  /** Sends a write that replaces or deletes data. Call it on the request's thread. */
  private <Q, R> R commitWrite(MethodDescriptor<Q, R> method, Q request) {
    return translateRejection(() ->
        connection.commitWhileConnected(() -> shards.startCall(getShardId(), method, request)));
  }

  private static <R> R translateRejection(Supplier<R> call) {
    try {
      return call.get();
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
        throw parseRejection(String.valueOf(e.getStatus().getDescription()));
      }
      throw e;
    }
  }

  private static GatewayException parseRejection(String rejection) {
    String[] codeAndMessage = rejection.split(": ", 2);
    return S3Error.findByCode(codeAndMessage[0])
        .map(error -> error.createException(codeAndMessage[codeAndMessage.length - 1]))
        .orElseGet(() -> S3Error.SERVICE_UNAVAILABLE.createException(rejection));
  }
}
