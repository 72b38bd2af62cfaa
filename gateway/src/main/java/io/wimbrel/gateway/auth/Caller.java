package io.wimbrel.gateway.auth;

import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.KeyAccess;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberState;

/** The access key that signed a request, and its subscriber. Each check throws AccessDenied. */
public record Caller(Subscriber subscriber, AccessKey key) {
  public void checkReadAccess() {
    if (subscriber.getState() == SubscriberState.SUBSCRIBER_STATE_SUSPENDED) {
      throw S3Error.ACCESS_DENIED.createException(
          "subscriber " + subscriber.getName() + " is suspended");
    }
  }

  /** Requires at least append access, and an active subscriber. */
  public void checkWriteAccess() {
    checkReadAccess();
    if (subscriber.getState() != SubscriberState.SUBSCRIBER_STATE_ACTIVE) {
      throw S3Error.ACCESS_DENIED.createException(
          "subscriber " + subscriber.getName() + " is read-only");
    }
    if (key.getAccess() == KeyAccess.KEY_ACCESS_READ) {
      throw S3Error.ACCESS_DENIED.createException("this access key has only read access");
    }
  }

  /** Requires the right to replace and delete the object objectKey. */
  public void checkFullAccess(String objectKey) {
    checkWriteAccess();
    checkPrefix(objectKey);
    if (isAppendOnly()
        && (key.getMutablePrefix().isEmpty() || !objectKey.startsWith(key.getMutablePrefix()))) {
      throw S3Error.ACCESS_DENIED.createException(
          "an append key can neither replace nor delete anything");
    }
  }

  /** text is an object key, or the prefix of a listing. */
  public void checkPrefix(String text) {
    if (!text.startsWith(key.getPrefix())) {
      throw S3Error.ACCESS_DENIED.createException(
          "this access key is valid only for prefix "
              + PercentEncoding.encodePath(key.getPrefix()));
    }
  }

  public void checkBucket(String bucketName) {
    if (!mayUseBucket(bucketName)) {
      throw S3Error.ACCESS_DENIED.createException(
          "this access key is valid only for bucket " + key.getBucket());
    }
  }

  public boolean mayUseBucket(String bucketName) {
    return key.getBucket().isEmpty() || key.getBucket().equals(bucketName);
  }

  public boolean isAppendOnly() {
    return key.getAccess() == KeyAccess.KEY_ACCESS_APPEND;
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return subscriber.getName() + "/" + key.getAccessKeyId();
  }
}
