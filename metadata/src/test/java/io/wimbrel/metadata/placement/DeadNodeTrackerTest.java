package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.v1.Alert;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeadNodeTrackerTest {
  @Test
  void restartsDelayAfterAnswerOrLeaderChange() {
    var alerts = new AlertRegistry();
    var tracker = new DeadNodeTracker(Duration.ofNanos(10), alerts);
    Set<Endpoint> nodes = Set.of(new Endpoint("node", 1));
    assertThat(tracker.recordSurvey(nodes, 0)).isEmpty();
    assertThat(tracker.recordSurvey(Set.of(), 5)).isEmpty();
    assertThat(tracker.recordSurvey(nodes, 10)).isEmpty();
    assertThat(tracker.recordSurvey(nodes, 20)).isEqualTo(nodes);
    assertThat(alerts.listAlerts())
        .extracting(Alert::getName)
        .containsExactly("metadata_node_dead");
    tracker.clearObservations();
    assertThat(alerts.listAlerts()).isEmpty();
    assertThat(tracker.recordSurvey(nodes, 30)).isEmpty();
  }
}
