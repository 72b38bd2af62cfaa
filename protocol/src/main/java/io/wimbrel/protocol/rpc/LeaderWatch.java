package io.wimbrel.protocol.rpc;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Notices that a group has a new leader while a call still waits for the old one. Thread-safe. */
final class LeaderWatch {
  /** Longer than a long poll, and shorter than the election timeout. */
  private static final Duration WATCH_DELAY = Duration.ofMillis(1500);

  private static final Duration SEARCH_TIMEOUT = Duration.ofMillis(250);
  private static final int NO_NODE = -1;

  private record Suspect(int groupIndex, int nodeIndex) {}

  private final RpcTransport transport;
  private final List<Endpoint> nodes;
  private final Map<Suspect, CompletableFuture<Integer>> searches = new ConcurrentHashMap<>();

  LeaderWatch(RpcTransport transport, List<Endpoint> nodes) {
    this.transport = transport;
    this.nodes = nodes;
  }

  /** Passes leaderConsumer the index of another node, if it leads before attempt completes. */
  void watchAttempt(
      CompletableFuture<?> attempt, int groupIndex, int nodeIndex, IntConsumer leaderConsumer) {
    var _ =
        attempt
            .copy()
            .orTimeout(WATCH_DELAY.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete((_, _) ->
                continueWatch(attempt, new Suspect(groupIndex, nodeIndex), leaderConsumer));
  }

  /** All slow attempts on one node share one search. */
  private void continueWatch(
      CompletableFuture<?> attempt, Suspect suspect, IntConsumer leaderConsumer) {
    if (attempt.isDone() || transport.isClosed()) {
      return;
    }
    var _ =
        searches
            .compute(
                suspect,
                (_, search) ->
                    search == null || search.isDone() ? findOtherLeader(suspect) : search)
            .thenAccept(leaderIndex -> {
              if (leaderIndex == NO_NODE) {
                continueWatch(attempt, suspect, leaderConsumer);
              } else {
                leaderConsumer.accept(leaderIndex);
              }
            });
  }

  private CompletableFuture<Integer> findOtherLeader(Suspect suspect) {
    var search = new CompletableFuture<Integer>();
    var request = RaftStatusRequest.newBuilder().setGroupIndex(suspect.groupIndex()).build();
    IntStream.range(0, nodes.size())
        .filter(index -> index != suspect.nodeIndex())
        .forEach(index -> {
          var _ =
              Rpcs.callUnary(
                      transport.getChannel(nodes.get(index), Role.METADATA),
                      RaftServiceGrpc.getGetRaftStatusMethod(),
                      request,
                      SEARCH_TIMEOUT)
                  .thenAccept(status -> {
                    if (status.getReplicasList().stream().anyMatch(ReplicaStatus::getLeader)) {
                      search.complete(index);
                    }
                  });
        });
    return search.completeOnTimeout(NO_NODE, SEARCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
