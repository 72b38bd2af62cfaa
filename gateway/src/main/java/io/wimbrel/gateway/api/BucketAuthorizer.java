package io.wimbrel.gateway.api;

import io.wimbrel.gateway.auth.SubscriberDirectory;
import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.storage.Bucket;

/** Confines a subscriber to the bucket that has its name. */
record BucketAuthorizer(SubscriberDirectory subscribers) {
  void checkAccess(Bucket ownBucket, String requestedName) {
    if (ownBucket.getName().equals(requestedName)) {
      return;
    }
    if (subscribers.containsBucket(requestedName)) {
      throw S3Error.ACCESS_DENIED.createException(
          "this access key is valid only for bucket " + ownBucket.getName());
    }
    throw S3Error.NO_SUCH_BUCKET.createException(
        "bucket %s does not exist; this access key is valid for bucket %s"
            .formatted(PercentEncoding.encodePath(requestedName), ownBucket.getName()));
  }

  void checkOperation(Operation operation, Bucket ownBucket, String requestedName) {
    if (operation == Operation.CREATE_BUCKET && !ownBucket.getName().equals(requestedName)) {
      throw S3Error.ACCESS_DENIED.createException(
          "an operator creates buckets with 'wimbrel subscriber'; this access key is valid for bucket "
              + ownBucket.getName());
    }
    if (operation != Operation.LIST_BUCKETS) {
      checkAccess(ownBucket, requestedName);
    }
  }
}
