package io.wimbrel.gateway.storage;

import com.google.common.collect.Comparators;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.gateway.auth.Caller;
import io.wimbrel.gateway.http.ClientConnection;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.BillingServiceGrpc;
import io.wimbrel.protocol.v1.BucketRecord;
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
import io.wimbrel.protocol.v1.PutFilesResponse;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.StoredBytesRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import io.wimbrel.protocol.v1.WriteCondition;
import io.wimbrel.protocol.v1.WriteEpoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** One bucket, as one caller uses it. Every request carries that bucket's id, and no other. */
public final class Bucket {
  /** Exceeds the time to safety of a mass outage. A client that gives up ends the wait earlier. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration MIN_COMPLETION_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_COMPLETION_DELAY = Duration.ofSeconds(2);

  /** The rejections of a shard whose codes are not those of S3. */
  private static final Map<String, S3Error> SHARD_ERRORS =
      Map.of(
          "TooFewLivePieces",
          S3Error.TOO_FEW_LIVE_PIECES,
          "BucketHasUploads",
          S3Error.BUCKET_HAS_UPLOADS);

  private final ShardCaller shards;
  private final WriteEpochCache epochs;
  private final Caller caller;
  private final BucketRecord record;
  private final OrderedWrite write;
  private final UnaryOperator<Caller> callerRefresher;
  private final ClientConnection connection;

  /**
   * callerRefresher precedes every write that saves data, because a client can delay its body
   * beyond a revocation or a change of state or quota.
   */
  public Bucket(
      ShardCaller shards,
      WriteEpochCache epochs,
      Caller caller,
      BucketRecord record,
      UnaryOperator<Caller> callerRefresher,
      ClientConnection connection) {
    this.connection = connection;
    this.epochs = epochs;
    this.callerRefresher = callerRefresher;
    this.shards = shards;
    this.caller = caller;
    this.record = record;
    write =
        new OrderedWrite(
            () ->
                shards.startCall(
                    getShardId(),
                    NamespaceServiceGrpc.getGetWriteEpochMethod(),
                    createShardRequest()),
            connection);
  }

  /**
   * Call it, without waiting for anything, when a request that replaces or deletes data arrives.
   */
  public OrderedWrite startWrite() {
    write.prefetchTicket();
    return write;
  }

  /** Returns another bucket of the same subscriber. */
  public Bucket openSibling(BucketRecord sibling) {
    return new Bucket(shards, epochs, caller, sibling, callerRefresher, connection);
  }

  public Caller getCaller() {
    return caller;
  }

  public String getName() {
    return record.getName();
  }

  public int getBucketId() {
    return record.getBucketId();
  }

  int getShardId() {
    return caller.subscriber().getShardId();
  }

  WriteEpoch getWriteEpoch() {
    return epochs.getEpoch(
        getShardId(),
        () -> callShard(NamespaceServiceGrpc.getGetWriteEpochMethod(), createShardRequest()));
  }

  /** Returns the bytes that count toward the quota of the bucket's subscriber. */
  long fetchStoredBytes() {
    int subscriberId = caller.subscriber().getSubscriberId();
    return callShard(
            BillingServiceGrpc.getGetStoredBytesMethod(),
            StoredBytesRequest.newBuilder()
                .setShardId(getShardId())
                .setSubscriberId(subscriberId)
                .build())
        .getBytesBySubscriberIdOrDefault(subscriberId, 0);
  }

  private ShardRequest createShardRequest() {
    return ShardRequest.newBuilder().setShardId(getShardId()).build();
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

  /** Returns the saved modification time. */
  long putFile(NewFile file) {
    return commitFile(
        file.getInfo(),
        header -> {
          PutFilesResponse response =
              callShard(
                  NamespaceServiceGrpc.getPutFilesMethod(),
                  PutFilesRequest.newBuilder().setHeader(header).addFiles(file).build());
          String rejection = response.getErrors(0);
          if (!rejection.isEmpty()) {
            throw parseRejection(rejection);
          }
          return response.getModifiedAtMsCount() == 0 ? 0 : response.getModifiedAtMs(0);
        });
  }

  /** Stores the attributes of file if the key still holds source, and returns the saved time. */
  public long updateAttributes(FileInfo source, FileInfo file) {
    return commitFile(
        file,
        header ->
            callShard(
                    NamespaceServiceGrpc.getUpdateAttributesMethod(),
                    UpdateAttributesRequest.newBuilder()
                        .setHeader(header)
                        .setInfo(file)
                        .setIfUnchanged(source)
                        .build())
                .getModifiedAtMs());
  }

  /** A new attempt omits the keys that are done, because another write may have followed. */
  public void deleteFiles(List<String> keys) {
    List<String> remainingKeys = new ArrayList<>(keys);
    commitWrite(header -> {
      int remainingCount =
          callShard(
                  NamespaceServiceGrpc.getDeleteFilesMethod(),
                  DeleteFilesRequest.newBuilder()
                      .setHeader(header)
                      .addAllKeys(remainingKeys)
                      .build())
              .getRemainingKeyCount();
      if (remainingCount > 0) {
        remainingKeys.subList(0, remainingKeys.size() - remainingCount).clear();
        throw S3Error.OPERATION_ABORTED.createException(remainingCount + " keys need a new ticket");
      }
    });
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
            .setAppendKeyId(caller.isAppendOnly() ? caller.key().getAccessKeyId() : "")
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
        createUploadRequest(createReadHeader().build(), key, uploadId).toBuilder()
            .setMaxParts(maxParts)
            .build());
  }

  public UploadInfo getUploadWithoutParts(String key, String uploadId) {
    return callShard(
        NamespaceServiceGrpc.getGetUploadMethod(),
        createUploadRequest(createReadHeader().build(), key, uploadId).toBuilder()
            .setOmitParts(true)
            .build());
  }

  void appendChunks(String key, String uploadId, AppendChunksRequest.Builder request) {
    callShard(
        NamespaceServiceGrpc.getAppendChunksMethod(),
        request.setUpload(createUploadRequest(key, uploadId)).build());
  }

  /** As {@link #appendChunks}, for a request that may replace another attempt at its part. */
  void commitPart(String key, String uploadId, AppendChunksRequest.Builder request) {
    commitWrite(header ->
        callShard(
            NamespaceServiceGrpc.getAppendChunksMethod(),
            request.setUpload(createUploadRequest(header, key, uploadId)).build()));
  }

  /**
   * Returns the saved modification time. If an outage has left a chunk fewer than
   * min_upload_pieces, waits until repair has restored them.
   */
  public long completeUpload(
      String uploadId, List<PartInfo> parts, FileInfo file, WriteCondition condition) {
    long startNanos = System.nanoTime();
    for (Duration delay = MIN_COMPLETION_DELAY;
        true;
        delay = Comparators.min(delay.multipliedBy(2), MAX_COMPLETION_DELAY)) {
      try {
        return sendCompletion(uploadId, parts, file, condition);
      } catch (GatewayException e) {
        if (e.getError() != S3Error.TOO_FEW_LIVE_PIECES
            || System.nanoTime() - startNanos > REPAIR_TIMEOUT.toNanos()) {
          throw e;
        }
      }
      connection.awaitDelay(delay);
    }
  }

  private long sendCompletion(
      String uploadId, List<PartInfo> parts, FileInfo file, WriteCondition condition) {
    return commitFile(
        file,
        header ->
            callShard(
                    NamespaceServiceGrpc.getCompleteUploadMethod(),
                    CompleteUploadRequest.newBuilder()
                        .setUpload(createUploadRequest(header, file.getKey(), uploadId))
                        .addAllParts(parts)
                        .setInfo(file)
                        .setCondition(condition)
                        .build())
                .getModifiedAtMs());
  }

  /** Skips callerRefresher, so that a PUT that a revocation ended can remove its hidden upload. */
  public void abortUpload(String key, String uploadId) {
    callShard(
        NamespaceServiceGrpc.getAbortUploadMethod(),
        createUploadRequest(
            createIdentifiedHeader(getWriteEpoch(), caller.subscriber()).build(), key, uploadId));
  }

  /** Throws BucketNotEmpty, or else makes the shard reject every later write. */
  public void closeBucket() {
    callShard(NamespaceServiceGrpc.getCloseSubscriberMethod(), createWriteHeader().build());
  }

  private UploadRequest createUploadRequest(String key, String uploadId) {
    return createUploadRequest(createWriteHeader().build(), key, uploadId);
  }

  private static UploadRequest createUploadRequest(
      RequestHeader header, String key, String uploadId) {
    return UploadRequest.newBuilder().setHeader(header).setKey(key).setUploadId(uploadId).build();
  }

  private RequestHeader.Builder createReadHeader() {
    return RequestHeader.newBuilder().setShardId(getShardId()).setSubscriberId(getBucketId());
  }

  private RequestHeader.Builder createWriteHeader() {
    WriteEpoch epoch = getWriteEpoch();
    Caller current = callerRefresher.apply(caller);
    current.checkWriteAccess();
    return createIdentifiedHeader(epoch, current.subscriber());
  }

  private RequestHeader.Builder createIdentifiedHeader(WriteEpoch epoch, Subscriber owner) {
    RequestHeader.Builder header = createReadHeader().setRequestId(Rpcs.newRequestId());
    if (owner.getSubscriberId() != getBucketId()) {
      header.setOwnerId(owner.getSubscriberId());
    }
    if (owner.hasQuotaBytes()) {
      header.setOwnerQuotaBytes(owner.getQuotaBytes());
    }
    if (caller.isAppendOnly()) {
      header
          .getAppendRestrictionBuilder()
          .setAccessKeyId(caller.key().getAccessKeyId())
          .setMutablePrefix(caller.key().getMutablePrefix());
    }
    return epoch.hasRequestCount()
        ? header.setObservedRequestCount(epoch.getRequestCount())
        : header;
  }

  /** Returns the modification time that sender returns, or that of file if the shard sent 0. */
  private long commitFile(FileInfo file, ToLongFunction<RequestHeader> sender) {
    var savedAtMs = new AtomicLong();
    commitWrite(header -> savedAtMs.set(sender.applyAsLong(header)));
    return savedAtMs.get() == 0 ? file.getModifiedAtMs() : savedAtMs.get();
  }

  private void commitWrite(Consumer<RequestHeader> sender) {
    write.commitWrite(this::createWriteHeader, sender);
  }

  private <Q, R> R callShard(MethodDescriptor<Q, R> method, Q request) {
    try {
      return shards.callShard(getShardId(), method, request);
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
        throw parseRejection(String.valueOf(e.getStatus().getDescription()));
      }
      throw e;
    }
  }

  private static GatewayException parseRejection(String rejection) {
    String[] codeAndMessage = rejection.split(": ", 2);
    return Optional.ofNullable(SHARD_ERRORS.get(codeAndMessage[0]))
        .or(() -> S3Error.findByCode(codeAndMessage[0]))
        .map(error -> error.createException(codeAndMessage[codeAndMessage.length - 1]))
        .orElseGet(() -> S3Error.SERVICE_UNAVAILABLE.createException(rejection));
  }
}
