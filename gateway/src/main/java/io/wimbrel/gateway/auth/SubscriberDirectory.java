package io.wimbrel.gateway.auth;

import io.wimbrel.protocol.cluster.OwnedBucket;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import java.util.Optional;

/** The current subscribers; deleted ones are absent. */
public interface SubscriberDirectory {
  /** May block to confirm the answer, and throws UNAVAILABLE if it cannot. */
  Optional<Subscriber> findByAccessKey(String accessKeyId);

  /** Confirms that a bucket is absent as {@link #findByAccessKey} does. */
  Optional<OwnedBucket> findBucket(String name);

  /** Waits until the directory has every acknowledged change, or throws UNAVAILABLE. */
  void awaitRefresh();

  int getFeatureLevel();

  /** Returns the changed record once this directory has it. Throws the cluster group's status. */
  Subscriber commitChange(SubscriberChange change);
}
