package io.wimbrel.raft;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * One node's view of a group.
 *
 * @param executor an unbounded pool for callbacks and blocking requests
 * @param timerDelay this node's mean, from a {@link TimerDelayMeter}
 */
record RaftGroup(
    String name,
    int index,
    NodeContext context,
    RaftSettings settings,
    Executor executor,
    Supplier<Duration> timerDelay) {
  /** Returns the nodes that should hold the replicas; the first is the preferred leader. */
  List<Endpoint> getPlacement() {
    return context.metadata().getPlacement().getGroupNodes(index);
  }

  /** Asks placedNodes. The result is empty if this node or any of them knows another placement. */
  Optional<GroupSurvey> queryPlacedNodes(List<Endpoint> placedNodes) {
    var survey = GroupSurvey.queryNodes(context.transport(), placedNodes, index);
    ReplicaPlacement placement = context.metadata().getPlacement();
    return survey.placementVersion() <= placement.version()
            && placement.getGroupNodes(index).equals(placedNodes)
        ? Optional.of(survey)
        : Optional.empty();
  }

  long getTimerDelayMicros() {
    return TimeUnit.MICROSECONDS.convert(timerDelay.get());
  }

  ReplicaPaths getPaths() {
    return ReplicaPaths.resolvePaths(context.dataDirectory(), index);
  }

  StatusRuntimeException createUnavailableError(String reason) {
    return Status.UNAVAILABLE
        .withDescription("replica of %s on %s: %s".formatted(name, context.name(), reason))
        .asRuntimeException();
  }
}
