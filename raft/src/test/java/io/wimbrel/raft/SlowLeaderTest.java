package io.wimbrel.raft;

import static io.wimbrel.raft.TestGroup.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowLeaderTest extends GroupTestBase {
  private static final Duration SLOW_DELAY = Duration.ofMillis(10);

  @Test
  void leadershipLeavesSlowNodesAndReturnsWhenThePreferredOneRecovers() {
    startGroup();
    group.timerDelays.put(1, SLOW_DELAY);
    group.timerDelays.put(0, SLOW_DELAY);
    waitUntilAsserted(() -> assertThat(group.listLeaders()).containsExactly(2));
    group.writeValue("second");

    group.timerDelays.remove(0);
    waitUntilAsserted(() -> assertThat(group.listLeaders()).containsExactly(0));
    group.awaitConvergence();
  }

  @Test
  void preferredNodeLeadsAmongEquallySlowOnes() {
    startGroup();
    group.timerDelays.put(0, SLOW_DELAY);
    waitUntilAsserted(() -> assertThat(group.listLeaders()).isNotEmpty().doesNotContain(0));

    group.timerDelays.put(1, SLOW_DELAY.dividedBy(2));
    group.timerDelays.put(2, SLOW_DELAY.dividedBy(2));
    waitUntilAsserted(() -> assertThat(group.listLeaders()).containsExactly(0));
  }
}
