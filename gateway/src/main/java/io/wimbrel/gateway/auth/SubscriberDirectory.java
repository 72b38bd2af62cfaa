package io.wimbrel.gateway.auth;

import io.wimbrel.protocol.v1.Subscriber;
import java.util.Optional;

/** The current subscribers; deleted ones are absent. */
public interface SubscriberDirectory {
  /** May block to confirm the answer, and throws UNAVAILABLE if it cannot. */
  Optional<Subscriber> findByAccessKey(String accessKeyId);

  boolean containsBucket(String bucket);
}
