package io.wimbrel.protocol.rpc;

import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.channel.ConnectTimeoutException;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The responses of metadata nodes to one request.
 *
 * @param responses in the order in which the nodes were listed
 * @param timedOutNodes the nodes that neither answered nor refused the connection
 * @param refusingNodes the nodes whose machine refused the connection, because no process listens
 * @param failedNodes the nodes that answered with an error other than UNAVAILABLE
 */
public record NodeResponses<R>(
    Map<Endpoint, R> responses,
    Set<Endpoint> timedOutNodes,
    Set<Endpoint> refusingNodes,
    Map<Endpoint, Status> failedNodes) {
  /** Calls the nodes in parallel, and blocks until every call has ended. */
  public static <Q, R> NodeResponses<R> callNodes(
      RpcTransport transport,
      Collection<Endpoint> nodes,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout) {
    return callNodes(transport, nodes, method, request, timeout, CallOptions.DEFAULT);
  }

  public static <Q, R> NodeResponses<R> callNodes(
      RpcTransport transport,
      Collection<Endpoint> nodes,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout,
      CallOptions options) {
    Map<Endpoint, CompletableFuture<R>> calls = new LinkedHashMap<>();
    for (Endpoint node : nodes) {
      calls.put(
          node,
          Rpcs.callUnary(
              transport.getChannel(node, Role.METADATA), method, request, timeout, options));
    }
    var result =
        new NodeResponses<R>(
            new LinkedHashMap<>(), new HashSet<>(), new HashSet<>(), new LinkedHashMap<>());
    calls.forEach((node, call) -> {
      try {
        result.responses.put(node, Rpcs.await(call));
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
          result.timedOutNodes.add(node);
        } else if (e.getStatus().getCause() instanceof ConnectException cause
            && !(cause instanceof ConnectTimeoutException)) {
          result.refusingNodes.add(node);
        } else if (e.getStatus().getCode() != Status.Code.UNAVAILABLE) {
          result.failedNodes.put(node, e.getStatus());
        }
      }
    });
    return result;
  }
}
