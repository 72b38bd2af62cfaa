package io.wimbrel.admin.query;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.OwnedBucket;

/** The names under which reports show a bucket that a shard identifies by its id. */
record BucketNames(String bucket, String subscriber) {
  static BucketNames resolveNames(ClusterSnapshot snapshot, int bucketId) {
    OwnedBucket bucket = snapshot.findBucketById(bucketId);
    if (bucket == null) {
      String placeholder = "(deleted bucket " + bucketId + ")";
      return new BucketNames(placeholder, placeholder);
    }
    return new BucketNames(bucket.getName(), bucket.owner().getName());
  }
}
