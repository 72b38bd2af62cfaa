package io.wimbrel.metadata.placement;

import com.google.common.collect.Maps;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.AlertRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the members that have missed every survey for a delay. It reads no clock. Not thread-safe.
 */
final class DeadNodeTracker {
  private static final String DEAD_ALERT = "metadata_node_dead";

  private final Duration delay;
  private final AlertRegistry alerts;
  private final Map<Endpoint, Long> firstMissNanos = new HashMap<>();

  DeadNodeTracker(Duration delay, AlertRegistry alerts) {
    this.delay = delay;
    this.alerts = alerts;
  }

  /** Records a survey that silentNodes missed, and returns the dead nodes. */
  Set<Endpoint> recordSurvey(Set<Endpoint> silentNodes, long nowNanos) {
    firstMissNanos.keySet().retainAll(silentNodes);
    silentNodes.forEach(node -> firstMissNanos.putIfAbsent(node, nowNanos));
    Set<Endpoint> deadNodes =
        Set.copyOf(
            Maps.filterValues(firstMissNanos, missNanos -> nowNanos - missNanos >= delay.toNanos())
                .keySet());
    if (deadNodes.isEmpty()) {
      alerts.clearAlert(DEAD_ALERT, "members");
    } else {
      alerts.raiseAlert(
          DEAD_ALERT,
          "members",
          "The metadata nodes %s have not answered for %d s. Their replicas move where another node has room. Start them, or run 'wimbrel metadata retire'."
              .formatted(deadNodes, delay.toSeconds()));
    }
    return deadNodes;
  }

  /** Discards the observations, which the next leader makes anew. */
  void clearObservations() {
    recordSurvey(Set.of(), 0);
  }
}
