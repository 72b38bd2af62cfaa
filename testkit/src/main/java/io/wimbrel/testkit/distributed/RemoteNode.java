package io.wimbrel.testkit.distributed;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.testkit.distributed.v1.NodeDirective;
import io.wimbrel.testkit.distributed.v1.NodeHeartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The runner's record of one node, across its incarnations. */
final class RemoteNode {
  private NodeHeartbeat heartbeat = NodeHeartbeat.newBuilder().setIncarnation(-1).build();
  private long heartbeatNanos;
  private final List<NodeHeartbeat> lastHeartbeats = new ArrayList<>();
  private int killedIncarnation = -1;
  private boolean startAllowed = true;
  private boolean restartedUnexpectedly;
  private double bandwidthMbit;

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
      restartedUnexpectedly |= heartbeat.getIncarnation() > killedIncarnation;
      lastHeartbeats.add(next);
    }
    lastHeartbeats.set(next.getIncarnation(), next);
    heartbeat = next;
    heartbeatNanos = System.nanoTime();
    return startAllowed ? NodeDirective.Action.RUN : NodeDirective.Action.WAIT;
  }

  synchronized double getBandwidthMbit() {
    return bandwidthMbit;
  }

  synchronized void setBandwidthMbit(double newBandwidthMbit) {
    bandwidthMbit = newBandwidthMbit;
  }

  synchronized void markKilled() {
    killedIncarnation = heartbeat.getIncarnation();
    startAllowed = false;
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
  synchronized boolean hasProcess() {
    return heartbeat.getIncarnation() > killedIncarnation && !heartbeat.getStopped();
  }

  synchronized boolean isReady() {
    return isRunning() && heartbeat.getReady();
  }

  /** A node that was killed while it started also counts as finished. */
  synchronized boolean hasFinishedStarting() {
    return !startAllowed || isReady();
  }

  synchronized boolean isSilentFor(Duration duration) {
    return hasProcess() && System.nanoTime() - heartbeatNanos > duration.toNanos();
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
