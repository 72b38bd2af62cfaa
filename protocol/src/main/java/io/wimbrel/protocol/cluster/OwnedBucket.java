package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.Subscriber;

/** A bucket and its subscriber. */
public record OwnedBucket(Subscriber owner, BucketRecord bucket) {
  public String getName() {
    return bucket.getName();
  }

  public int getBucketId() {
    return bucket.getBucketId();
  }

  public int getShardId() {
    return owner.getShardId();
  }
}
