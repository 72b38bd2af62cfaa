package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.Endpoint;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeadNodeTrackerTest {
  @Test
  void restartsDelayAfterAnswer() {
    var tracker = new DeadNodeTracker(Duration.ofNanos(10));
    Set<Endpoint> nodes = Set.of(new Endpoint("node", 1));
    assertThat(tracker.recordSurvey(nodes, 0)).isEmpty();
    assertThat(tracker.recordSurvey(Set.of(), 5)).isEmpty();
    assertThat(tracker.recordSurvey(nodes, 10)).isEmpty();
    assertThat(tracker.recordSurvey(nodes, 20)).isEqualTo(nodes);
  }
}
