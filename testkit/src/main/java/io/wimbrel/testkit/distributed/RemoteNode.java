package io.wimbrel.testkit.distributed;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.testkit.distributed.v1.NodeConditions;
import io.wimbrel.testkit.distributed.v1.NodeDirective;
import io.wimbrel.testkit.distributed.v1.NodeHeartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The runner's record of one node, across its incarnations. */
final class RemoteNode {
  private NodeHeartbeat heartbeat = NodeHeartbeat.newBuilder().setIncarnation(-1).build();
  private long heartbeatNanos;
  private final List<NodeHeartbeat> lastHeartbeats = new ArrayList<>();
  private int killedIncarnation = -1;
  private boolean startAllowed = true;
  private boolean restartedUnexpectedly;
  private final NodeConditions.Builder conditions = NodeConditions.newBuilder();
  private int expectedFailureCount;

  /**
   * The node restarted while a machine failure was expected, and no event has recorded that yet.
   */
  private boolean failed;

  synchronized NodeDirective.Action acceptHeartbeat(NodeHeartbeat next) {
    if (isRegistered() && !next.getAddress().equals(heartbeat.getAddress())) {
      throw new IllegalArgumentException(
          "name %s is already in use at %s".formatted(next.getName(), heartbeat.getAddress()));
    }
    if (next.getIncarnation() > lastHeartbeats.size()) {
      throw new IllegalArgumentException(
          "the event directory of %s holds logs of another run; use an empty one"
              .formatted(next.getName()));
    }
    if (next.getIncarnation() <= killedIncarnation
        || next.getIncarnation() < heartbeat.getIncarnation()) {
      return NodeDirective.Action.HALT;
    }
    if (next.getIncarnation() == lastHeartbeats.size()) {
      if (heartbeat.getIncarnation() > killedIncarnation) {
        handleRestart();
      }
      lastHeartbeats.add(next);
    }
    lastHeartbeats.set(next.getIncarnation(), next);
    heartbeat = next;
    heartbeatNanos = System.nanoTime();
    if (heartbeatNanos - conditions.getPauseEndNs() >= 0) {
      conditions.clearPauseEndNs();
    }
    return startAllowed ? NodeDirective.Action.RUN : NodeDirective.Action.WAIT;
  }

  private void handleRestart() {
    if (expectedFailureCount > 0) {
      markKilled();
      failed = true;
    } else {
      restartedUnexpectedly = true;
    }
  }

  /** Counts another message than a heartbeat as a sign that the process runs. */
  synchronized void recordContact() {
    heartbeatNanos = System.nanoTime();
  }

  synchronized void adjustExpectedFailures(int delta) {
    expectedFailureCount += delta;
  }

  synchronized NodeConditions getConditions() {
    return conditions.build();
  }

  synchronized void changeConditions(Consumer<NodeConditions.Builder> change) {
    change.accept(conditions.setVersion(conditions.getVersion() + 1));
  }

  /** A node that is paused or not running applies them with its next heartbeat. */
  synchronized boolean hasPendingConditions() {
    return isReady() && heartbeat.getConditionsVersion() < conditions.getVersion();
  }

  synchronized boolean isPaused() {
    return conditions.hasPauseEndNs();
  }

  synchronized void markKilled() {
    if (!failed) {
      killedIncarnation = heartbeat.getIncarnation();
    }
    failed = false;
    startAllowed = false;
    conditions.clearPauseEndNs();
  }

  synchronized void allowStart() {
    startAllowed = true;
  }

  synchronized boolean isRegistered() {
    return !lastHeartbeats.isEmpty();
  }

  synchronized boolean isRunning() {
    return startAllowed && hasProcess();
  }

  /** Returns whether an incarnation exists that was neither killed nor stopped. */
  private synchronized boolean hasProcess() {
    return heartbeat.getIncarnation() > killedIncarnation && !heartbeat.getStopped();
  }

  synchronized boolean isReady() {
    return isRunning() && heartbeat.getReady() && !isPaused();
  }

  /** A node that was killed while it started also counts as finished. */
  synchronized boolean hasFinishedStarting() {
    return !startAllowed || isReady() || isPaused();
  }

  synchronized boolean isSilentFor(Duration duration) {
    return failed || (hasProcess() && hasNoContactFor(duration));
  }

  /** Unlike isSilentFor, this includes a killed node whose next incarnation has not reported. */
  synchronized boolean hasNoContactFor(Duration duration) {
    long silenceStartNanos = isPaused() ? conditions.getPauseEndNs() : heartbeatNanos;
    return isRegistered() && System.nanoTime() - silenceStartNanos > duration.toNanos();
  }

  synchronized boolean hasStopped() {
    return heartbeat.getStopped();
  }

  synchronized boolean hasReportedSince(long timeNanos) {
    return heartbeatNanos - timeNanos > 0;
  }

  synchronized boolean hasRestartedUnexpectedly() {
    return restartedUnexpectedly;
  }

  synchronized Endpoint getEndpoint() {
    return Endpoint.parse(heartbeat.getAddress());
  }

  /** Returns the last heartbeat of each incarnation. */
  synchronized List<NodeHeartbeat> listLastHeartbeats() {
    return List.copyOf(lastHeartbeats);
  }
}
