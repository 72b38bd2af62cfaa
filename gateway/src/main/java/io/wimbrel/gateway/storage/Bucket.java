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
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.BillingServiceGrpc;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.eclipse.jetty.http.DateGenerator;

/** One bucket, as one caller uses it. Every request carries that bucket's id, and no other. */
public final class Bucket {
  public static final String DELETE_MARKER_HEADER = "x-amz-delete-marker";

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

  /** A lower level is not taken from the cache, so that an upgrade takes effect at once. */
  boolean hasLevel4() {
    return getWriteEpoch().getFeatureLevel() >= FeatureLevels.LEVEL_4
        || callShard(NamespaceServiceGrpc.getGetWriteEpochMethod(), createShardRequest())
                .getFeatureLevel()
            >= FeatureLevels.LEVEL_4;
  }

  /** Call it before sending a field of that level, which an older replica would ignore. */
  public void requireLevel4(String features) {
    if (!hasLevel4()) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          features + " need feature level 4, which the cluster has not reached");
    }
  }

  private void requireLevelOf(WriteCondition condition) {
    if (condition.getIfPresent() || !condition.getIfNotEtag().isEmpty()) {
      requireLevel4("writes with If-Match: * or with an ETag in If-None-Match");
    }
  }

  private ShardRequest createShardRequest() {
    return ShardRequest.newBuilder().setShardId(getShardId()).build();
  }

  /**
   * Returns a response without info when the version does not exist or is a delete marker. An empty
   * versionId names the current version.
   */
  public GetFileResponse findFile(String key, String versionId, long offset, int maxChunks) {
    if (!versionId.isEmpty() && !versionId.equals(VersionIds.NULL_ID)) {
      requireLevel4("version ids");
    }
    return callShard(
        NamespaceServiceGrpc.getGetFileMethod(),
        GetFileRequest.newBuilder()
            .setHeader(createReadHeader())
            .setKey(key)
            .setVersionId(versionId)
            .setOffset(offset)
            .setMaxChunks(maxChunks)
            .build());
  }

  /** As {@link #findFile}, but throws instead of returning a response without info. */
  public GetFileResponse getFile(String key, String versionId, long offset, int maxChunks) {
    GetFileResponse file = findFile(key, versionId, offset, maxChunks);
    if (file.hasInfo()) {
      return file;
    }
    String name = "key " + PercentEncoding.encodePath(key);
    GatewayException error;
    if (versionId.isEmpty()) {
      error = S3Error.NO_SUCH_KEY.createException(name + " does not exist");
    } else if (file.hasDeleteMarker()) {
      error =
          S3Error.METHOD_NOT_ALLOWED
              .createException("version %s of %s is a delete marker".formatted(versionId, name))
              .addHeader(
                  "Last-Modified",
                  DateGenerator.formatDate(file.getDeleteMarker().getModifiedAtMs()));
    } else {
      error = S3Error.NO_SUCH_VERSION.createException(name + " has no version " + versionId);
    }
    if (file.hasDeleteMarker()) {
      error.addHeader("x-amz-version-id", VersionIds.formatId(file.getDeleteMarker()));
    }
    throw error.addHeader(DELETE_MARKER_HEADER, Boolean.toString(file.hasDeleteMarker()));
  }

  /** Returns the info of file as it was saved. */
  FileInfo putFile(NewFile file) {
    requireLevelOf(file.getCondition());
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
          return response.getSavedFilesCount() > 0
              ? response.getSavedFiles(0)
              : FileInfo.newBuilder()
                  .setModifiedAtMs(
                      response.getModifiedAtMsCount() == 0 ? 0 : response.getModifiedAtMs(0))
                  .build();
        });
  }

  /** Stores the attributes of file if the key still holds source, and returns file as saved. */
  public FileInfo updateAttributes(FileInfo source, FileInfo file) {
    return commitFile(
        file,
        header ->
            FileInfo.newBuilder()
                .setModifiedAtMs(
                    callShard(
                            NamespaceServiceGrpc.getUpdateAttributesMethod(),
                            UpdateAttributesRequest.newBuilder()
                                .setHeader(header)
                                .setInfo(file)
                                .setIfUnchanged(source)
                                .build())
                        .getModifiedAtMs())
                .build());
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
  public String beginUpload(FileInfo file, boolean multipart) {
    long nowMs = System.currentTimeMillis();
    String uploadId =
        HexFormat.of().toHexDigits(nowMs)
            + HexFormat.of().formatHex(Rpcs.newRequestId().toByteArray());
    var upload =
        UploadInfo.newBuilder()
            .setUploadId(uploadId)
            .setMultipart(multipart)
            .setAppendKeyId(caller.isAppendOnly() ? caller.key().getAccessKeyId() : "")
            .setInfo(file.toBuilder().setModifiedAtMs(nowMs));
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
   * Returns file as it was saved. If an outage has left a chunk fewer than min_upload_pieces, waits
   * until repair has restored them.
   */
  public FileInfo completeUpload(
      String uploadId, List<PartInfo> parts, FileInfo file, WriteCondition condition) {
    requireLevelOf(condition);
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

  private FileInfo sendCompletion(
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
                    .build()));
  }

  /** Skips callerRefresher, so that a PUT that a revocation ended can remove its hidden upload. */
  public void abortUpload(String key, String uploadId) {
    callShard(
        NamespaceServiceGrpc.getAbortUploadMethod(),
        createUploadRequest(
            createIdentifiedHeader(getWriteEpoch(), caller.subscriber()).build(), key, uploadId));
  }

  /** Throws NoSuchBucket if the shard has closed the bucket, which a gateway may learn later. */
  public void checkOpen() {
    findFile("", "", 0, 0);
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

  RequestHeader.Builder createReadHeader() {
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

  /** Returns file with the fields that the shard has assigned, which sender returns. */
  private FileInfo commitFile(FileInfo file, Function<RequestHeader, FileInfo> sender) {
    FileInfo.Builder saved = file.toBuilder();
    commitWrite(header -> saved.mergeFrom(sender.apply(header)));
    return saved.build();
  }

  void commitWrite(Consumer<RequestHeader> sender) {
    write.commitWrite(this::createWriteHeader, sender);
  }

  <Q, R> R callShard(MethodDescriptor<Q, R> method, Q request) {
    try {
      return shards.callShard(getShardId(), method, request);
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
        throw parseRejection(String.valueOf(e.getStatus().getDescription()));
      }
      throw e;
    }
  }

  public static GatewayException parseRejection(String rejection) {
    String[] codeAndMessage = rejection.split(": ", 2);
    return Optional.ofNullable(SHARD_ERRORS.get(codeAndMessage[0]))
        .or(() -> S3Error.findByCode(codeAndMessage[0]))
        .map(error -> error.createException(codeAndMessage[codeAndMessage.length - 1]))
        .orElseGet(() -> S3Error.SERVICE_UNAVAILABLE.createException(rejection));
  }
}
