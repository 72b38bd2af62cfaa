package io.wimbrel.protocol.rpc;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.protocol.v1.NodeAccessServiceGrpc;
import io.wimbrel.protocol.v1.RevocationDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Fetches revocations from the metadata nodes. It asks them in turn instead of a leader, because
 * the revoked node may be the leader.
 */
public final class RevocationPoller {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final RpcTransport transport;
  private final PlacementCache placementCache;
  private final Endpoint ownAddress;
  private final List<Endpoint> remainingNodes = new ArrayList<>();

  public RevocationPoller(
      RpcTransport transport, PlacementCache placementCache, Endpoint ownAddress) {
    this.ownAddress = ownAddress;
    this.transport = transport;
    this.placementCache = placementCache;
  }

  /** Blocks until a majority of the nodes has answered or every call has ended, for at most 2 s. */
  public void fetchFromMajority() {
    List<Endpoint> nodes = placementCache.listKnownNodes();
    var answerCount = new AtomicInteger();
    var majority = new CompletableFuture<Boolean>();
    var calls =
        nodes.stream()
            .map(node ->
                fetchRevocations(node)
                    .thenApply(answered ->
                        answered
                            && answerCount.incrementAndGet() > nodes.size() / 2
                            && majority.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    Rpcs.await(CompletableFuture.anyOf(majority, CompletableFuture.allOf(calls)));
  }

  /** Asks one node per interval, because a cluster may have thousands of workers. */
  public PeriodicTask startPolling() {
    return PeriodicTask.start("revocation-poll", POLL_INTERVAL, this::pollNextNode);
  }

  private void pollNextNode() {
    if (remainingNodes.isEmpty()) {
      remainingNodes.addAll(placementCache.listKnownNodes());
      Collections.shuffle(remainingNodes);
    }
    var _ = fetchRevocations(remainingNodes.removeLast());
  }

  /** Completes with whether node answered. A metadata node counts as an answer for itself. */
  private CompletableFuture<Boolean> fetchRevocations(Endpoint node) {
    if (node.equals(ownAddress)) {
      return CompletableFuture.completedFuture(true);
    }
    return CompletableFuture.completedFuture(node)
        .thenCompose(_ -> mergeRevocations(transport, node, TIMEOUT))
        .handle((_, error) -> error == null);
  }

  /**
   * Calls a metadata node, and completes only after transport has that node's revocations and is
   * closing their connections. A process that was paused or partitioned during a revocation could
   * otherwise pass a secret of the following rotation to the revoked node.
   */
  public static <Q, R> CompletableFuture<R> callAndMergeRevocations(
      RpcTransport transport,
      Endpoint node,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout) {
    return Rpcs.callUnary(transport.getChannel(node, Role.METADATA), method, request, timeout)
        .thenCompose(response ->
            mergeRevocations(transport, node, timeout)
                .handle((_, error) -> {
                  // A build below feature level 4 has no revocations.
                  if (error != null
                      && Rpcs.getStatus(error).getCode() != Status.Code.UNIMPLEMENTED) {
                    throw Rpcs.getStatus(error).asRuntimeException();
                  }
                  return response;
                }));
  }

  private static CompletableFuture<Void> mergeRevocations(
      RpcTransport transport, Endpoint node, Duration timeout) {
    RevocationSet revocations = transport.getRevocations();
    return Rpcs.callUnary(
            transport.getChannel(node, Role.METADATA),
            NodeAccessServiceGrpc.getGetRevocationsMethod(),
            RevocationDigest.newBuilder().setDigest(revocations.getDigest()).build(),
            timeout)
        .thenAccept(revocations::addRevocations);
  }
}
