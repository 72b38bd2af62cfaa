package io.wimbrel.protocol.rpc;

import io.grpc.CallOptions;
import io.grpc.Status;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.PlacementRequest;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** The newest replica placement that a process has seen. Thread-safe. */
public final class PlacementCache {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_FETCH_INTERVAL = Duration.ofMillis(250);

  private final RpcTransport transport;
  private final List<Endpoint> configuredNodes;
  private final AtomicReference<ReplicaPlacement> placement;
  private final AtomicLong nextFetchNanos = new AtomicLong(System.nanoTime());

  PlacementCache(RpcTransport transport, List<Endpoint> configuredNodes, Sites configuredSites) {
    this.transport = transport;
    this.configuredNodes = List.copyOf(configuredNodes);
    placement =
        new AtomicReference<>(ReplicaPlacement.createInitial(configuredNodes, configuredSites));
  }

  public ReplicaPlacement getPlacement() {
    return Objects.requireNonNull(placement.get());
  }

  /** Keeps candidate if its version is higher. */
  public void offerPlacement(ReplicaPlacement candidate) {
    placement.updateAndGet(
        current -> candidate.version() > current.version() ? candidate : current);
  }

  /** Returns the members, followed by any other entries of metadata_nodes. */
  public List<Endpoint> listKnownNodes() {
    return Stream.concat(getPlacement().nodes().stream(), configuredNodes.stream())
        .distinct()
        .toList();
  }

  /** Asks every known node and blocks for at most 3 s. It needs no leader. */
  public ReplicaPlacement refreshPlacement() {
    listKnownNodes().stream().map(this::fetchPlacement).toList().forEach(Rpcs::await);
    return getPlacement();
  }

  /** Returns every known node, starting with those on which the group is placed. */
  List<Endpoint> listLeaderCandidates(int groupIndex) {
    return Stream.concat(
            getPlacement().getGroupNodes(groupIndex).stream(), listKnownNodes().stream())
        .distinct()
        .toList();
  }

  /** Asks one random node in the background, unless another was asked recently. */
  void requestRefresh() {
    long nowNanos = System.nanoTime();
    long dueNanos = nextFetchNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextFetchNanos.compareAndSet(dueNanos, nowNanos + MIN_FETCH_INTERVAL.toNanos())) {
      List<Endpoint> nodes = listKnownNodes();
      var _ = fetchPlacement(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
    }
  }

  /** Returns a request for any placement that is newer than the cached one. */
  PlacementRequest createRequest() {
    return PlacementRequest.newBuilder().setKnownVersion(getPlacement().version()).build();
  }

  /**
   * Throws if the cluster rejects this build's feature level. Blocks until one known node accepts
   * it or none is left, for at most 3 s.
   */
  public void requireAcceptedFeatureLevel() {
    var accepted = new CompletableFuture<Boolean>();
    var calls =
        listKnownNodes().stream()
            .map(node ->
                fetchPlacement(node).thenApply(answered -> answered && accepted.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    Rpcs.await(CompletableFuture.anyOf(accepted, CompletableFuture.allOf(calls)));
  }

  /** Completes with whether node answered. Fails if node rejects this build's feature level. */
  public CompletableFuture<Boolean> fetchPlacement(Endpoint node) {
    return fetchPlacement(node, CallOptions.DEFAULT);
  }

  public CompletableFuture<Boolean> fetchPlacement(Endpoint node, CallOptions options) {
    return CompletableFuture.completedFuture(node)
        .thenCompose(_ ->
            Rpcs.callUnary(
                transport.getChannel(node, Role.METADATA),
                RaftServiceGrpc.getGetPlacementMethod(),
                createRequest(),
                FETCH_TIMEOUT,
                options))
        .thenAccept(record -> offerPlacement(ReplicaPlacement.fromRecord(record)))
        .handle((_, error) -> {
          if (error != null && Rpcs.getStatus(error).getCode() == Status.Code.FAILED_PRECONDITION) {
            throw Rpcs.getStatus(error).asRuntimeException();
          }
          return error == null;
        });
  }
}
