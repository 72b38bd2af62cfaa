package io.wimbrel.gateway.api;

import io.grpc.StatusRuntimeException;
import io.wimbrel.gateway.auth.Caller;
import io.wimbrel.gateway.auth.SubscriberDirectory;
import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.XmlElement;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.gateway.storage.Bucket;
import io.wimbrel.gateway.storage.BucketVersions;
import io.wimbrel.gateway.storage.PageReader;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.ListUploadsResponse;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.UploadInfo;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Lists, describes, creates and deletes buckets. */
final class BucketOperations {
  private static final String REGION = "us-east-1";
  private static final int MAX_PAGE_BUCKETS = 10_000;
  private static final int ABORT_PAGE_UPLOADS = 32;

  private final SubscriberDirectory subscribers;

  BucketOperations(SubscriberDirectory subscribers) {
    this.subscribers = subscribers;
  }

  /** The continuation token is the last name of the previous page. */
  static void listBuckets(Exchange exchange) throws IOException {
    S3Request request = exchange.request();
    long pageSize =
        request.hasParameter("max-buckets")
            ? S3Request.parseInteger(
                "max-buckets", request.getParameter("max-buckets"), 1, MAX_PAGE_BUCKETS)
            : MAX_PAGE_BUCKETS;
    Caller caller = exchange.getBucket().getCaller();
    List<BucketRecord> buckets =
        SubscriberRecords.listBuckets(caller.subscriber()).stream()
            .filter(bucket ->
                caller.mayUseBucket(bucket.getName())
                    && bucket.getName().startsWith(request.getParameter("prefix"))
                    && bucket.getName().compareTo(request.getParameter("continuation-token")) > 0)
            .sorted(Comparator.comparing(BucketRecord::getName))
            .toList();
    List<BucketRecord> page = buckets.stream().limit(pageSize).toList();
    XmlWriter document = XmlWriter.startDocument("ListAllMyBucketsResult");
    addOwner(document, "Owner", exchange.getBucket());
    document
        .addElement("Prefix", request.parameters().get("prefix"))
        .addElement(
            "ContinuationToken", page.size() < buckets.size() ? page.getLast().getName() : null)
        .startElement("Buckets");
    for (BucketRecord bucket : page) {
      document
          .startElement("Bucket")
          .addElement("Name", bucket.getName())
          .addTime("CreationDate", bucket.getCreatedAtMs())
          .endElement();
    }
    exchange.response().sendXml(document);
  }

  /** An empty constraint means us-east-1. Signatures for any region are accepted. */
  static void getLocation(Exchange exchange) throws IOException {
    exchange.response().sendXml(XmlWriter.startDocument("LocationConstraint"));
  }

  /** A retry after a failure between the creation and the lock enables the lock. */
  void createBucket(Exchange exchange) throws IOException {
    boolean withLock = LockOperations.parseFlag(exchange.request(), LockOperations.BUCKET_HEADER);
    if (withLock) {
      exchange.getBucket().getCaller().checkFullAccess("");
    }
    BucketRecord bucket = createIfAbsent(exchange);
    if (withLock) {
      new BucketVersions(exchange.getBucket().openSibling(bucket))
          .updateSettings(
              UpdateBucketSettingsRequest.newBuilder()
                  .setCreateWithLock(Empty.getDefaultInstance()));
    }
  }

  /** Succeeds if the caller already has the bucket, as us-east-1 does, unless it has settings. */
  private BucketRecord createIfAbsent(Exchange exchange) throws IOException {
    String name = exchange.request().address().bucket();
    Caller caller = exchange.getBucket().getCaller();
    Optional<XmlElement> setting = findUnsupportedSetting(exchange);
    Optional<BucketRecord> existing = findOpenBucket(exchange, name);
    if (existing.isPresent()) {
      if (setting.isPresent()) {
        throw S3Error.BUCKET_ALREADY_OWNED_BY_YOU.createException(
            "bucket %s exists, and %s was not applied".formatted(name, setting.get().name()));
      }
      return existing.get();
    }
    caller.checkFullAccess("");
    if (setting.isPresent()) {
      throw setting.get().name().equals("LocationConstraint")
          ? S3Error.INVALID_LOCATION_CONSTRAINT.createException(
              "LocationConstraint must be empty or " + REGION)
          : S3Error.NOT_IMPLEMENTED.createException(setting.get().name() + " is not supported");
    }
    requireFeatureLevel();
    var bucket = BucketRecord.newBuilder().setName(name).setCreatedAtMs(System.currentTimeMillis());
    Subscriber changed =
        commitChange(caller, SubscriberChange.newBuilder().setCreateBucket(bucket));
    exchange.response().setHeader("Location", "/" + name);
    return SubscriberRecords.findBucket(changed, name).orElseThrow();
  }

  /** The record of a closed bucket is outdated, or remains from an interrupted deletion. */
  private Optional<BucketRecord> findOpenBucket(Exchange exchange, String name) {
    Caller caller = exchange.getBucket().getCaller();
    Optional<BucketRecord> recorded = SubscriberRecords.findBucket(caller.subscriber(), name);
    try {
      recorded.map(exchange.getBucket()::openSibling).ifPresent(Bucket::checkOpen);
      return recorded;
    } catch (GatewayException e) {
      if (e.getError() != S3Error.NO_SUCH_BUCKET) {
        throw e;
      }
    }
    requireFeatureLevel();
    return removeRecord(caller, recorded.orElseThrow().getBucketId(), name);
  }

  /** Removes the record of a closed bucket, and returns its successor with that name, if any. */
  private Optional<BucketRecord> removeRecord(Caller caller, int bucketId, String name) {
    return SubscriberRecords.findBucket(
        commitChange(caller, SubscriberChange.newBuilder().setDeleteBucket(bucketId)), name);
  }

  /** Closing the bucket first keeps a concurrent upload from being lost. */
  void deleteBucket(Exchange exchange) {
    requireFeatureLevel();
    Bucket bucket = exchange.getBucket();
    try {
      bucket.closeBucket();
    } catch (GatewayException e) {
      if (e.getError() != S3Error.BUCKET_HAS_UPLOADS) {
        throw e;
      }
      abortUploads(exchange);
      bucket.closeBucket();
    }
    if (removeRecord(bucket.getCaller(), bucket.getBucketId(), bucket.getName()).isPresent()) {
      throw S3Error.SERVICE_UNAVAILABLE.createException(
          "bucket " + bucket.getName() + " was created again during the request");
    }
    exchange.response().setStatus(204);
  }

  private static void abortUploads(Exchange exchange) {
    var request = ListUploadsRequest.newBuilder();
    try (PageReader pages = exchange.store().openPageReader(exchange.requester())) {
      ListUploadsResponse page;
      do {
        page = pages.listUploads(request.setMaxEntries(ABORT_PAGE_UPLOADS));
        for (UploadInfo upload : page.getUploadsList()) {
          request.setKeyMarker(upload.getInfo().getKey()).setUploadIdMarker(upload.getUploadId());
          exchange.getBucket().abortUpload(upload.getInfo().getKey(), upload.getUploadId());
        }
      } while (page.getTruncated());
    }
  }

  private void requireFeatureLevel() {
    if (subscribers.getFeatureLevel() < FeatureLevels.LEVEL_4) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "creating and deleting buckets needs feature level 4, but the cluster has level "
              + subscribers.getFeatureLevel());
    }
  }

  private Subscriber commitChange(Caller caller, SubscriberChange.Builder change) {
    try {
      return subscribers.commitChange(
          change.setSubscriberId(caller.subscriber().getSubscriberId()).build());
    } catch (StatusRuntimeException e) {
      S3Error error =
          switch (e.getStatus().getCode()) {
            case INVALID_ARGUMENT -> S3Error.INVALID_BUCKET_NAME;
            case ALREADY_EXISTS -> S3Error.BUCKET_ALREADY_EXISTS;
            case OUT_OF_RANGE -> S3Error.TOO_MANY_BUCKETS;
            case NOT_FOUND -> S3Error.INVALID_ACCESS_KEY_ID;
            default -> throw e;
          };
      throw error.createException(String.valueOf(e.getStatus().getDescription()));
    }
  }

  private static Optional<XmlElement> findUnsupportedSetting(Exchange exchange) throws IOException {
    S3Request request = exchange.request();
    if (request.findHeader("transfer-encoding") == null
        && request.headers().getOrDefault("content-length", "0").equals("0")) {
      return Optional.empty();
    }
    return exchange.readDocument(
        "CreateBucketConfiguration",
        exchange.body().getChecksumAlgorithm(),
        XmlElement::children,
        settings ->
            settings.stream()
                .filter(setting ->
                    !setting.name().equals("LocationConstraint")
                        || !Set.of("", REGION).contains(setting.text()))
                .findFirst());
  }

  static void headBucket(Exchange exchange) {
    exchange.getBucket().checkOpen();
    exchange.response().setHeader("x-amz-bucket-region", REGION);
  }

  static void addOwner(XmlWriter document, String elementName, Bucket bucket) {
    String ownerName = bucket.getCaller().subscriber().getName();
    document
        .startElement(elementName)
        .addElement("ID", ownerName)
        .addElement("DisplayName", ownerName)
        .endElement();
  }
}
