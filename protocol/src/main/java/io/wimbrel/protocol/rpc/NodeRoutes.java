package io.wimbrel.protocol.rpc;

import com.google.protobuf.MessageLite;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.CallRelayServiceGrpc;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RelayedRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Calls a metadata node directly or, while only other metadata nodes reach it, through the {@link
 * RelayService} of one of them. A leader that reaches its peers is not replaced, so a partition
 * between it and this process would otherwise make its groups unavailable here. Thread-safe.
 */
final class NodeRoutes {
  private static final Duration DIRECT_PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** Shorter than DIRECT_PROBE_TIMEOUT, so that a node that is only slow gets no relay. */
  private static final Duration RELAYED_PROBE_TIMEOUT = Duration.ofMillis(750);

  private static final int PROBED_RELAY_COUNT = 2;

  private final RpcTransport transport;
  private final PlacementCache placementCache;
  private final Map<Endpoint, Endpoint> relaysByNode = new ConcurrentHashMap<>();
  private final Set<Endpoint> probedNodes = ConcurrentHashMap.newKeySet();

  NodeRoutes(RpcTransport transport, PlacementCache placementCache) {
    this.transport = transport;
    this.placementCache = placementCache;
  }

  /** Returns the relay for node, or node itself. */
  Endpoint getNextHop(Endpoint node) {
    return relaysByNode.getOrDefault(node, node);
  }

  /** Calls method on node once, through nextHop. */
  <Q, R> CompletableFuture<R> callNode(
      Endpoint node,
      Endpoint nextHop,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout,
      CallOptions options) {
    return CompletableFuture.completedFuture(nextHop)
        .thenApply(_ -> transport.getChannel(nextHop, Role.METADATA))
        .thenCompose(channel ->
            nextHop.equals(node)
                ? Rpcs.callUnary(channel, method, request, timeout, options)
                : Rpcs.callUnary(
                        channel,
                        CallRelayServiceGrpc.getRelayCallMethod(),
                        wrapRequest(node, method, request),
                        timeout,
                        options)
                    .thenApply(
                        response -> method.parseResponse(response.getResponse().newInput())));
  }

  /** Selects the next hop for node again in the background, at most once per second. */
  void requestProbe(Endpoint node) {
    if (!probedNodes.add(node)) {
      return;
    }
    var answersByHop = new LinkedHashMap<Endpoint, CompletableFuture<Boolean>>();
    answersByHop.put(node, probeNode(node, node, DIRECT_PROBE_TIMEOUT));
    selectRelays(node)
        .forEach(relay -> answersByHop.put(relay, probeNode(node, relay, RELAYED_PROBE_TIMEOUT)));
    CompletableFuture.delayedExecutor(DIRECT_PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          answersByHop.entrySet().stream()
              .filter(answer -> answer.getValue().getNow(false))
              .map(Map.Entry::getKey)
              .findFirst()
              .filter(nextHop -> !nextHop.equals(node))
              .ifPresentOrElse(relay -> setRelay(node, relay), () -> relaysByNode.remove(node));
          probedNodes.remove(node);
        });
  }

  private void setRelay(Endpoint node, Endpoint relay) {
    if (relaysByNode.put(node, relay) == null) {
      LoggerFactory.getLogger(NodeRoutes.class)
          .warn("Metadata node {} answers only through {}; relaying its calls", node, relay);
    }
  }

  /** Returns the current relay, if any, followed by random other nodes. */
  private List<Endpoint> selectRelays(Endpoint node) {
    var candidates = new ArrayList<>(placementCache.listKnownNodes());
    Collections.shuffle(candidates);
    candidates.addFirst(getNextHop(node));
    return candidates.stream()
        .filter(candidate -> !candidate.equals(node))
        .distinct()
        .limit(PROBED_RELAY_COUNT)
        .toList();
  }

  private CompletableFuture<Boolean> probeNode(Endpoint node, Endpoint nextHop, Duration timeout) {
    return callNode(
            node,
            nextHop,
            RaftServiceGrpc.getGetPlacementMethod(),
            placementCache.createRequest(),
            timeout,
            CallOptions.DEFAULT)
        .handle((_, error) -> error == null);
  }

  private static <Q> RelayedRequest wrapRequest(
      Endpoint node, MethodDescriptor<Q, ?> method, Q request) {
    return RelayedRequest.newBuilder()
        .setTargetAddress(node.toString())
        .setFullMethodName(method.getFullMethodName())
        .setRequest(((MessageLite) request).toByteString())
        .build();
  }
}
