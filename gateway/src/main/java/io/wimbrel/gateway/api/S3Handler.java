package io.wimbrel.gateway.api;

import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.MeterRegistry;
import io.wimbrel.gateway.accounting.RequestTrace;
import io.wimbrel.gateway.admission.RequestAdmission;
import io.wimbrel.gateway.auth.Authenticator;
import io.wimbrel.gateway.auth.SubscriberDirectory;
import io.wimbrel.gateway.http.ClientConnection;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.storage.Bucket;
import io.wimbrel.gateway.storage.ObjectStore;
import io.wimbrel.gateway.storage.Requester;
import io.wimbrel.gateway.storage.ShardCaller;
import io.wimbrel.gateway.storage.VersionChangedException;
import io.wimbrel.gateway.storage.WriteEpochCache;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.transfer.TransferException;
import java.io.IOException;
import java.util.HexFormat;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates, authorizes and routes each request, and turns failures into S3 errors. */
public final class S3Handler extends Handler.Abstract {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Handler.class);

  private final Authenticator authenticator;
  private final BucketAuthorizer authorizer;
  private final ShardCaller shards;
  private final WriteEpochCache epochs = new WriteEpochCache();
  private final ObjectStore store;
  private final GatewayLimits limits;
  private final GatewayMetrics metrics;
  private final String domain;
  private final BucketOperations buckets;
  private final ReadOperations reads;
  private final WriteOperations writes;
  private final RequestAdmission admission;

  /** Bounds the failed requests that wait for their bodies, which hold buffers but no slot. */
  private final Semaphore discardPermits;

  /** A request to the host BUCKET.domain addresses that bucket. */
  public S3Handler(
      SubscriberDirectory subscribers,
      String domain,
      ShardCaller shards,
      ObjectStore store,
      GatewayLimits limits,
      MeterRegistry registry) {
    this.limits = limits;
    this.shards = shards;
    this.store = store;
    authenticator = new Authenticator(subscribers);
    authorizer = new BucketAuthorizer(subscribers);
    admission =
        new RequestAdmission(
            limits.maxRequests(), limits.maxRequestsPerSubscriber(), limits.admissionTimeout());
    discardPermits = new Semaphore(limits.maxRequests());
    metrics = new GatewayMetrics(registry, admission::getActiveCount, store);
    this.domain = domain;
    buckets = new BucketOperations(subscribers);
    reads = new ReadOperations(metrics);
    writes = new WriteOperations(authorizer, metrics);
  }

  @Override
  public boolean handle(Request httpRequest, Response httpResponse, Callback callback) {

    // The idle timeout applies to waits for the client. Waits for the cluster have their own.
    httpRequest.addIdleTimeoutListener(_ -> false);
    long startNanos = System.nanoTime();
    String requestId = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    var connection = new ClientConnection(httpRequest, httpResponse, limits.stallTimeout());
    var response = new S3Response(httpResponse, connection);
    response.setHeader("x-amz-request-id", requestId);
    var trace = RequestTrace.startTrace(httpRequest, requestId);
    String operationName = "unknown";
    GatewayException failure = null;
    try (RequestAdmission.OpenRequest openRequest = admission.openRequest()) {
      S3Request request = S3Request.parseRequest(httpRequest, domain);
      trace.setRequest(request);
      Authenticator.Result signed =
          authenticator.authenticateRequest(request, connection.openRequestBody());
      trace.setCaller(signed.caller());
      Operation operation = Operation.routeRequest(request);
      operationName = operation.name();
      trace.setOperation(operationName);
      BucketRecord record = authorizer.authorizeRequest(signed.caller(), operation, request);
      var bucket =
          new Bucket(
              shards, epochs, signed.caller(), record, authenticator::refreshCaller, connection);
      SupportedHeaders.checkHeaders(operation, request);
      if (operation.reportsEncryption()) {
        response.setHeader(SupportedHeaders.ENCRYPTION_HEADER, SupportedHeaders.ENCRYPTION);
      }
      var requester = new Requester(bucket, connection, operation == Operation.GET_OBJECT);
      try (var _ = operation.replacesData() ? bucket.startWrite() : null) {
        admitRequest(
            openRequest,
            operation,
            new Exchange(request, signed.body(), response, requester, store, trace));
      }
    } catch (IOException | RuntimeException e) {
      failure = translateFailure(e, requestId);
      trace.setError(failure.getError());
    }
    metrics.recordRequest(
        operationName,
        failure == null ? "OK" : failure.getError().getCode(),
        System.nanoTime() - startNanos);
    if (failure == null) {
      callback.succeeded();
    } else {
      reportFailure(failure, requestId, response, callback);
    }
    return true;
  }

  private void admitRequest(
      RequestAdmission.OpenRequest openRequest, Operation operation, Exchange exchange)
      throws IOException {
    ClientConnection connection = exchange.requester().connection();
    boolean copies = operation == Operation.COPY_OBJECT || operation == Operation.UPLOAD_PART_COPY;
    if (copies || operation == Operation.COMPLETE_MULTIPART_UPLOAD) {
      connection.setKeepAlive(exchange.response()::sendKeepAliveIfDue);
    }
    store.recordRequest(exchange.requester());
    openRequest.awaitSlot(
        exchange.requester().getSubscriberName(), exchange.requester().download(), connection);
    try (var _ =
        copies || operation == Operation.GET_OBJECT
            ? store.holdPieces(exchange.getBucket())
            : null) {
      executeOperation(operation, exchange);
    } catch (GatewayException e) {
      if (e.getError() == S3Error.NO_SUCH_BUCKET) {
        authorizer.requireCurrentBuckets(exchange.getBucket().getCaller());
      }
      throw e;
    }
  }

  private void executeOperation(Operation operation, Exchange exchange) throws IOException {
    if (!operation.acceptsBody()) {
      exchange.body().verifyEmpty();
    }
    switch (operation) {
      case LIST_BUCKETS -> BucketOperations.listBuckets(exchange);
      case GET_BUCKET_LOCATION -> BucketOperations.getLocation(exchange);
      case GET_BUCKET_VERSIONING -> VersioningOperations.getVersioning(exchange);
      case PUT_BUCKET_VERSIONING -> VersioningOperations.putVersioning(exchange);
      case LIST_OBJECT_VERSIONS ->
          exchange.sendListing(pages -> VersioningOperations.listVersions(exchange, pages));
      case GET_LOCK_CONFIGURATION -> LockOperations.getConfiguration(exchange);
      case PUT_LOCK_CONFIGURATION -> LockOperations.putConfiguration(exchange);
      case GET_OBJECT_RETENTION -> LockOperations.getRetention(exchange);
      case PUT_OBJECT_RETENTION -> LockOperations.putRetention(exchange);
      case GET_LEGAL_HOLD -> LockOperations.getLegalHold(exchange);
      case PUT_LEGAL_HOLD -> LockOperations.putLegalHold(exchange);
      case GET_LIFECYCLE -> LifecycleOperations.getLifecycle(exchange);
      case PUT_LIFECYCLE -> LifecycleOperations.putLifecycle(exchange);
      case DELETE_LIFECYCLE -> LifecycleOperations.deleteLifecycle(exchange);
      case HEAD_BUCKET -> BucketOperations.headBucket(exchange);
      case CREATE_BUCKET -> buckets.createBucket(exchange);
      case DELETE_BUCKET -> buckets.deleteBucket(exchange);
      case LIST_OBJECTS ->
          exchange.sendListing(pages -> ListOperations.listObjects(exchange, pages));
      case LIST_OBJECTS_V2 ->
          exchange.sendListing(pages -> ListOperations.listObjectsV2(exchange, pages));
      case GET_OBJECT -> reads.getObject(exchange);
      case HEAD_OBJECT -> reads.headObject(exchange);
      case GET_OBJECT_TAGGING -> reads.getTagging(exchange);
      case GET_OBJECT_ATTRIBUTES -> AttributeOperations.getAttributes(exchange);
      case PUT_OBJECT -> writes.putObject(exchange);
      case COPY_OBJECT -> VersionRetry.runAttempts(exchange, writes::copyObject);
      case UPLOAD_PART -> writes.uploadPart(exchange);
      case UPLOAD_PART_COPY -> VersionRetry.runAttempts(exchange, writes::copyPart);
      case DELETE_OBJECT -> DeleteOperations.deleteObject(exchange);
      case DELETE_OBJECTS -> DeleteOperations.deleteObjects(exchange);
      case CREATE_MULTIPART_UPLOAD -> MultipartOperations.createUpload(exchange);
      case COMPLETE_MULTIPART_UPLOAD -> MultipartOperations.completeUpload(exchange);
      case ABORT_MULTIPART_UPLOAD -> MultipartOperations.abortUpload(exchange);
      case LIST_PARTS ->
          exchange.sendListing(pages -> MultipartOperations.listParts(exchange, pages));
      case LIST_MULTIPART_UPLOADS ->
          exchange.sendListing(pages -> MultipartOperations.listUploads(exchange, pages));
    }
  }

  private static GatewayException translateFailure(Exception cause, String requestId) {
    return switch (cause) {
      case GatewayException failure -> failure;
      case TransferException _, StatusRuntimeException _, VersionChangedException _ -> {
        LOGGER.warn("Request {} failed: {}", requestId, cause.getMessage());
        yield S3Error.SERVICE_UNAVAILABLE.createException(String.valueOf(cause.getMessage()));
      }
      case IOException _ when cause.getCause() instanceof TimeoutException ->
          S3Error.REQUEST_TIMEOUT.createException(
              "client connection was idle: " + cause.getMessage());
      case IOException _, HttpException _ ->
          S3Error.INCOMPLETE_BODY.createException(
              "client connection failed: " + cause.getMessage());
      default -> {
        LOGGER.error("Request {} failed unexpectedly", requestId, cause);
        yield S3Error.INTERNAL_ERROR.createException(
            "see request " + requestId + " in the gateway log");
      }
    };
  }

  /** Once object bytes are sent, only an aborted connection tells the client of a failure. */
  private void reportFailure(
      GatewayException failure, String requestId, S3Response response, Callback callback) {
    if (!response.canSendError()) {
      callback.failed(new EofException(failure));
      return;
    }
    boolean mayDiscardBody = discardPermits.tryAcquire();
    try {
      response.sendError(failure, requestId, mayDiscardBody);
      callback.succeeded();
    } catch (IOException e) {
      callback.failed(e);
    } finally {
      if (mayDiscardBody) {
        discardPermits.release();
      }
    }
  }
}
