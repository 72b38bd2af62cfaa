package io.wimbrel.metadata.placement;

import com.google.common.collect.Maps;
import io.wimbrel.protocol.config.Endpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the members that have missed every survey for a delay. It reads no clock. Not thread-safe.
 */
final class DeadNodeTracker {

  private final Duration delay;
  private final Map<Endpoint, Long> firstMissNanos = new HashMap<>();

  DeadNodeTracker(Duration delay) {
    this.delay = delay;
  }

  /** Records a survey that silentNodes missed, and returns the dead nodes. */
  Set<Endpoint> recordSurvey(Set<Endpoint> silentNodes, long nowNanos) {
    firstMissNanos.keySet().retainAll(silentNodes);
    silentNodes.forEach(node -> firstMissNanos.putIfAbsent(node, nowNanos));
    return Set.copyOf(
        Maps.filterValues(firstMissNanos, missNanos -> nowNanos - missNanos >= delay.toNanos())
            .keySet());
  }
}
