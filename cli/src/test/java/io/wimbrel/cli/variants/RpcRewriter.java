package io.wimbrel.cli.variants;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.ForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Rewrites the requests that a node sends, and the responses that it receives. */
final class RpcRewriter implements ClientInterceptor, NetworkInterceptors {
  private final Map<String, UnaryOperator<Object>> requestRules = new HashMap<>();
  private final Map<String, BinaryOperator<Object>> responseRules = new HashMap<>();

  @SuppressWarnings("unchecked")
  <Q, R> RpcRewriter rewriteRequests(MethodDescriptor<Q, R> method, UnaryOperator<Q> rule) {
    requestRules.put(method.getFullMethodName(), request -> rule.apply((Q) request));
    return this;
  }

  /** The rule receives the request and its response. */
  @SuppressWarnings("unchecked")
  <Q, R> RpcRewriter rewriteResponses(MethodDescriptor<Q, R> method, BiFunction<Q, R, R> rule) {
    responseRules.put(
        method.getFullMethodName(), (request, response) -> rule.apply((Q) request, (R) response));
    return this;
  }

  /** Returns a context like original whose calls follow the rules. It ignores partitions. */
  NodeContext openContext(NodeContext original) {
    return NodeContext.open(
        original.role(),
        original.name(),
        original.config(),
        original.listenAddress(),
        original.dataDirectory(),
        original.events(),
        this);
  }

  @Override
  public List<ClientInterceptor> getClientInterceptors(Role targetRole) {
    return List.of(this);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel channel) {
    UnaryOperator<Object> requestRule =
        requestRules.getOrDefault(method.getFullMethodName(), request -> request);
    BinaryOperator<Object> responseRule =
        responseRules.getOrDefault(method.getFullMethodName(), (_, response) -> response);
    var sentRequest = new AtomicReference<Q>();
    return new ForwardingClientCall.SimpleForwardingClientCall<>(channel.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(
            new ForwardingClientCallListener.SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onMessage(R response) {
                super.onMessage(
                    (R) responseRule.apply(requireNonNull(sentRequest.get()), response));
              }
            },
            headers);
      }

      @Override
      public void sendMessage(Q request) {
        sentRequest.set(request);
        super.sendMessage((Q) requestRule.apply(request));
      }
    };
  }
}
