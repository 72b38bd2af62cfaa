package io.wimbrel.protocol.rpc;

import io.grpc.Attributes;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.wimbrel.protocol.security.NodeIdentity;
import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.protocol.v1.NodeAccessServiceGrpc;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Denies the calls of revoked nodes, and those that the caller's role does not permit. A
 * certificate is parsed once per connection, so a call costs only table look-ups.
 */
final class CallAuthorizer extends ServerTransportFilter implements ServerInterceptor {
  private static final Attributes.Key<NodeIdentity> CALLER = Attributes.Key.create("caller");

  /** A revoked node may call it, so that one which still runs Wimbrel's code stops. */
  private static final String REVOCATIONS_METHOD =
      NodeAccessServiceGrpc.getGetRevocationsMethod().getFullMethodName();

  /** Decides which methods of a server a caller may use. */
  interface MethodPolicy {
    /** Returns why caller must not call method, or null. */
    @Nullable String findDenial(NodeIdentity caller, String method);
  }

  private final RevocationSet revocations;
  private final MethodPolicy policy;

  CallAuthorizer(RevocationSet revocations, MethodPolicy policy) {
    this.revocations = revocations;
    this.policy = policy;
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    return attributes.toBuilder().set(CALLER, PeerConnections.identifyPeer(attributes)).build();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    NodeIdentity caller = Objects.requireNonNull(call.getAttributes().get(CALLER));
    String method = call.getMethodDescriptor().getFullMethodName();
    String denial =
        revocations.isRevoked(caller.name()) && !method.equals(REVOCATIONS_METHOD)
            ? caller + " is revoked"
            : policy.findDenial(caller, method);
    if (denial != null) {
      return denyCall(call, denial);
    }
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    return RpcPermissions.restrictsRequests(method)
        ? new RequestFilter<>(call, caller, listener)
        : listener;
  }

  private static <Q> ServerCall.Listener<Q> denyCall(ServerCall<Q, ?> call, String denial) {
    call.close(Status.PERMISSION_DENIED.withDescription(denial), new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private static final class RequestFilter<Q> extends ForwardingServerCallListener<Q> {
    private final ServerCall<Q, ?> call;
    private final NodeIdentity caller;
    private ServerCall.Listener<Q> listener;

    RequestFilter(ServerCall<Q, ?> call, NodeIdentity caller, ServerCall.Listener<Q> listener) {
      this.call = call;
      this.caller = caller;
      this.listener = listener;
    }

    @Override
    protected ServerCall.Listener<Q> delegate() {
      return listener;
    }

    @Override
    public void onMessage(Q request) {
      String denial = RpcPermissions.findRequestDenial(caller, request);
      if (denial != null) {
        listener = denyCall(call, denial);
      }
      listener.onMessage(request);
    }
  }
}
