package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.auth.Caller;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.Subscriber;

final class TestBuckets {
  private TestBuckets() {}

  /** Returns a bucket that identifies its subscriber, and cannot call a shard. */
  static Bucket createBucket(String subscriberName) {
    var subscriber = Subscriber.newBuilder().setName(subscriberName).build();
    var caller = new Caller(subscriber, AccessKey.getDefaultInstance());
    return new Bucket(null, null, caller, SubscriberRecords.getFirstBucket(subscriber), null, null);
  }
}
