package io.wimbrel.metadata.raft;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.NodeContext;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * One node's view of a group.
 *
 * @param executor an unbounded pool for callbacks and blocking requests
 */
record RaftGroup(
    String name, int index, NodeContext context, RaftSettings settings, Executor executor) {
  private static final int REPLICA_COUNT = 3;

  /** Returns the nodes that should hold a group's replicas; the first is the preferred leader. */
  static List<Endpoint> computePlacement(List<Endpoint> nodes, int groupIndex) {
    return IntStream.range(0, Math.min(REPLICA_COUNT, nodes.size()))
        .mapToObj(offset -> nodes.get((groupIndex + offset) % nodes.size()))
        .toList();
  }

  List<Endpoint> getPlacement() {
    return computePlacement(context.config().metadataNodes(), index);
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
