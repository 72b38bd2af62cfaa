package io.wimbrel.protocol.rpc;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Notices that a group has a new leader, or its leader a new relay, while a call still waits.
 * Thread-safe.
 */
final class LeaderWatch {
  /** Longer than a long poll, and shorter than the election timeout. */
  private static final Duration MAX_WATCH_DELAY = Duration.ofMillis(1500);

  private static final Duration SEARCH_TIMEOUT = Duration.ofMillis(250);

  private record Suspect(int groupIndex, Endpoint node, Endpoint nextHop) {}

  private final RpcTransport transport;
  private final PlacementCache placementCache;
  private final NodeRoutes routes;
  private final Map<Suspect, CompletableFuture<Optional<Endpoint>>> searches =
      new ConcurrentHashMap<>();

  LeaderWatch(RpcTransport transport, PlacementCache placementCache, NodeRoutes routes) {
    this.routes = routes;
    this.transport = transport;
    this.placementCache = placementCache;
  }

  /**
   * Until attempt completes, passes leaderConsumer another node that leads, or node itself if it
   * needs another relay than nextHop. The watch starts within a third of callTimeout.
   */
  void watchAttempt(
      CompletableFuture<?> attempt,
      Duration callTimeout,
      int groupIndex,
      Endpoint node,
      Endpoint nextHop,
      Consumer<Endpoint> leaderConsumer) {
    var _ =
        attempt
            .copy()
            .orTimeout(
                Math.min(MAX_WATCH_DELAY.toMillis(), callTimeout.toMillis() / 3),
                TimeUnit.MILLISECONDS)
            .whenComplete((_, _) ->
                continueWatch(attempt, new Suspect(groupIndex, node, nextHop), leaderConsumer));
  }

  /** All slow attempts on one node share one search. */
  private void continueWatch(
      CompletableFuture<?> attempt, Suspect suspect, Consumer<Endpoint> leaderConsumer) {
    if (attempt.isDone() || transport.isClosed()) {
      return;
    }
    Endpoint nextHop = routes.getNextHop(suspect.node());
    if (!nextHop.equals(suspect.nextHop()) && !nextHop.equals(suspect.node())) {
      leaderConsumer.accept(suspect.node());
      return;
    }
    routes.requestProbe(suspect.node());
    var _ =
        searches
            .compute(
                suspect,
                (_, search) ->
                    search == null || search.isDone() ? findOtherLeader(suspect) : search)
            .thenAccept(leader ->
                leader.ifPresentOrElse(
                    leaderConsumer, () -> continueWatch(attempt, suspect, leaderConsumer)));
  }

  private CompletableFuture<Optional<Endpoint>> findOtherLeader(Suspect suspect) {
    var search = new CompletableFuture<Optional<Endpoint>>();
    var request = RaftStatusRequest.newBuilder().setGroupIndex(suspect.groupIndex()).build();
    placementCache.listKnownNodes().stream()
        .filter(node -> !node.equals(suspect.node()))
        .forEach(node -> {
          var _ =
              Rpcs.callUnary(
                      transport.getChannel(node, Role.METADATA),
                      RaftServiceGrpc.getGetRaftStatusMethod(),
                      request,
                      SEARCH_TIMEOUT)
                  .thenAccept(status -> {
                    if (status.getReplicasList().stream().anyMatch(ReplicaStatus::getLeader)) {
                      search.complete(Optional.of(node));
                    }
                  });
        });
    return search.completeOnTimeout(
        Optional.empty(), SEARCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
