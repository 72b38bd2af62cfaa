package io.wimbrel.testkit.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.testkit.distributed.v1.NodeDirective;
import io.wimbrel.testkit.distributed.v1.NodeHeartbeat;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RemoteNodeTest {
  private final RemoteNode node = new RemoteNode();

  @Test
  void holdsAMachineThatRestartsBeforeItsExpectedFailureIsRecorded() {
    sendHeartbeat(0);
    node.adjustExpectedFailures(1);
    assertThat(sendHeartbeat(1)).isEqualTo(NodeDirective.Action.WAIT);
    assertThat(node.isSilentFor(Duration.ofDays(1))).isTrue();
    node.markKilled();
    node.allowStart();
    assertThat(sendHeartbeat(1)).isEqualTo(NodeDirective.Action.RUN);
    assertThat(node.isSilentFor(Duration.ofDays(1))).isFalse();
    assertThat(node.hasRestartedUnexpectedly()).isFalse();
  }

  @Test
  void reportsARestartThatNoEventExpects() {
    sendHeartbeat(0);
    sendHeartbeat(1);
    assertThat(node.hasRestartedUnexpectedly()).isTrue();
  }

  private NodeDirective.Action sendHeartbeat(int incarnation) {
    return node.acceptHeartbeat(NodeHeartbeat.newBuilder().setIncarnation(incarnation).build());
  }
}
