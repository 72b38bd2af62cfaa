package io.wimbrel.metadata.detection;

import io.grpc.MethodDescriptor;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ConfirmationRequest;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The other metadata nodes, as a failure detector uses them. A node that fails a request moves to
 * the end of the order, so any working node is eventually used. Thread-safe.
 */
final class PeerObservers {
  private static final int CONFIRMER_COUNT = 2;
  private static final Duration ANSWER_TIMEOUT_MARGIN = Duration.ofMillis(150);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private final NodeContext context;
  private final Map<Endpoint, Long> failureSequences = new HashMap<>();
  private long failureSequence;
  private long nextRenewalNanos = System.nanoTime();

  PeerObservers(NodeContext context) {
    this.context = context;
  }

  /**
   * Returns the hosts that every answering node finds silent, and fails if no node can tell. It
   * asks two nodes at once, so that a failed node adds at most ANSWER_TIMEOUT_MARGIN.
   */
  CompletableFuture<Set<Integer>> confirmSilence(ConfirmationRequest request) {
    Set<Integer> silentIds = ConcurrentHashMap.newKeySet();
    silentIds.addAll(request.getHostIdsList());
    var firstAnswer = new CompletableFuture<Boolean>();
    Duration timeout =
        Duration.ofMillis(request.getControlTimeoutMs()).plusNanos(ProbeTracker.MAX_GAP_NANOS);
    CompletableFuture<?>[] calls =
        selectNodes(CONFIRMER_COUNT).stream()
            .map(node ->
                callNode(
                        node,
                        MetadataNodeServiceGrpc.getConfirmSilentHostsMethod(),
                        request,
                        timeout)
                    .thenAccept(silent -> {
                      silentIds.retainAll(Set.copyOf(silent.getHostIdsList()));
                      firstAnswer.complete(true);
                    }))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls)
        .handle((_, error) -> error != null && firstAnswer.completeExceptionally(error))
        .completeOnTimeout(
            false,
            SilenceConfirmer.PROBE_TIMEOUT.plus(ANSWER_TIMEOUT_MARGIN).toMillis(),
            TimeUnit.MILLISECONDS)
        .thenCombine(firstAnswer, (_, _) -> Set.copyOf(silentIds));
  }

  /** Asks one node to detect failures in place of this one, at most once per RENEWAL_INTERVAL. */
  synchronized void renewDelegation(long nowNanos) {
    if (nowNanos - nextRenewalNanos >= 0) {
      nextRenewalNanos = nowNanos + RENEWAL_INTERVAL.toNanos();
      var _ =
          callNode(
              selectNodes(1).getFirst(),
              MetadataNodeServiceGrpc.getDelegateDetectionMethod(),
              Empty.getDefaultInstance(),
              RENEWAL_INTERVAL);
    }
  }

  /**
   * Prefers nodes in different sites, which do not fail together. The only node of a cluster is its
   * own second observer.
   */
  private synchronized List<Endpoint> selectNodes(int count) {
    ReplicaPlacement placement = context.metadata().getPlacement();
    List<Endpoint> peers =
        placement.nodes().stream()
            .filter(node -> placement.nodes().size() == 1 || !node.equals(context.listenAddress()))
            .toList();
    return placement.sites().interleaveNodes(peers).stream()
        .sorted(Comparator.comparingLong(node -> failureSequences.getOrDefault(node, 0L)))
        .limit(count)
        .toList();
  }

  private <Q, R> CompletableFuture<R> callNode(
      Endpoint node, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return Rpcs.callUnary(
            context.transport().getChannel(node, Role.METADATA), method, request, timeout)
        .whenComplete((_, error) -> {
          if (error != null) {
            recordFailure(node);
          }
        });
  }

  private synchronized void recordFailure(Endpoint node) {
    failureSequences.put(node, ++failureSequence);
  }
}
