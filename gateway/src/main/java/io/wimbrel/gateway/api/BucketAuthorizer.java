package io.wimbrel.gateway.api;

import io.wimbrel.gateway.auth.Caller;
import io.wimbrel.gateway.auth.SubscriberDirectory;
import io.wimbrel.gateway.http.ObjectAddress;
import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.protocol.cluster.OwnedBucket;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.v1.BucketRecord;
import java.util.List;

/**
 * Confines a caller to its subscriber's buckets, and to the access, bucket and prefix of its key.
 * Whether the write of an append key replaces something is decided by the shard.
 */
record BucketAuthorizer(SubscriberDirectory subscribers) {
  /**
   * Returns the bucket of an allowed request. For ListBuckets and CreateBucket, which need no
   * existing bucket, that is the subscriber's first one.
   */
  BucketRecord authorizeRequest(Caller caller, Operation operation, S3Request request) {
    caller.checkReadAccess();
    ObjectAddress address = request.address();
    if (operation == Operation.LIST_BUCKETS) {
      return SubscriberRecords.getFirstBucket(caller.subscriber());
    }
    if (operation == Operation.CREATE_BUCKET) {
      caller.checkBucket(address.bucket());
      caller.checkWriteAccess();
      return SubscriberRecords.getFirstBucket(caller.subscriber());
    }
    BucketRecord bucket = resolveBucket(caller, address.bucket());
    if (!request.method().equals("GET") && !request.method().equals("HEAD")) {
      checkWrite(caller, operation, address.key());
    } else if (!address.key().isEmpty()) {
      caller.checkPrefix(address.key());
    } else if (operation.acceptsParameter("prefix")) {
      caller.checkPrefix(request.getParameter("prefix"));
    }
    return bucket;
  }

  /** Returns the bucket of a copy's source, which caller must be allowed to read. */
  BucketRecord authorizeSource(Caller caller, ObjectAddress source) {
    BucketRecord bucket = resolveBucket(caller, source.bucket());
    caller.checkPrefix(source.key());
    return bucket;
  }

  /**
   * Call it when a shard has answered NoSuchBucket. Throws ServiceUnavailable if the subscriber has
   * a bucket that caller's record lacks, because that may have the name of the deleted one.
   */
  void requireCurrentBuckets(Caller caller) {
    subscribers.awaitRefresh();
    List<BucketRecord> knownBuckets = caller.subscriber().getAdditionalBucketsList();
    if (subscribers
        .findByAccessKey(caller.key().getAccessKeyId())
        .filter(current -> !knownBuckets.containsAll(current.getAdditionalBucketsList()))
        .isPresent()) {
      throw S3Error.SERVICE_UNAVAILABLE.createException(
          "the subscriber's buckets changed during the request");
    }
  }

  /** objectKey is empty for a change of the bucket, which only a key without a prefix passes. */
  private static void checkWrite(Caller caller, Operation operation, String objectKey) {
    caller.checkWriteAccess();
    switch (operation) {
      case PUT_OBJECT,
          COPY_OBJECT,
          CREATE_MULTIPART_UPLOAD,
          UPLOAD_PART,
          UPLOAD_PART_COPY,
          COMPLETE_MULTIPART_UPLOAD,
          ABORT_MULTIPART_UPLOAD ->
          caller.checkPrefix(objectKey);
      case DELETE_OBJECTS -> {
        // DeleteOperations checks each key of the document.
      }
      default -> caller.checkFullAccess(objectKey);
    }
  }

  private BucketRecord resolveBucket(Caller caller, String name) {
    caller.checkBucket(name);
    return SubscriberRecords.findBucket(caller.subscriber(), name)
        .orElseGet(() -> fetchBucket(caller, name));
  }

  /** The bucket may be newer than the caller's record. */
  private BucketRecord fetchBucket(Caller caller, String name) {
    OwnedBucket found =
        subscribers
            .findBucket(name)
            .orElseThrow(() ->
                S3Error.NO_SUCH_BUCKET.createException(
                    "bucket %s does not exist".formatted(PercentEncoding.encodePath(name))));
    if (found.owner().getSubscriberId() != caller.subscriber().getSubscriberId()) {
      throw S3Error.ACCESS_DENIED.createException(
          "bucket %s does not belong to subscriber %s"
              .formatted(name, caller.subscriber().getName()));
    }
    return found.bucket();
  }
}
