package io.wimbrel.protocol.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.CallRelayServiceGrpc;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.RelayedRequest;
import io.wimbrel.protocol.v1.RelayedResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Forwards a unary call to another metadata node, for a caller that cannot reach that node. */
public final class RelayService extends CallRelayServiceGrpc.CallRelayServiceImplBase {
  /** Protobuf preserves unknown fields, so Empty carries a message of any type. */
  private static final MethodDescriptor.Marshaller<Empty> MARSHALLER =
      ProtoUtils.marshaller(Empty.getDefaultInstance());

  private final RpcTransport transport;
  private final PlacementCache placementCache;

  public RelayService(RpcTransport transport, PlacementCache placementCache) {
    this.transport = transport;
    this.placementCache = placementCache;
  }

  @Override
  public void relayCall(RelayedRequest request, StreamObserver<RelayedResponse> observer) {
    Rpcs.respond(
        observer,
        () ->
            forwardRequest(request, Context.current().getDeadline())
                .thenApply(response ->
                    RelayedResponse.newBuilder().setResponse(response.toByteString()).build()));
  }

  private CompletableFuture<Empty> forwardRequest(
      RelayedRequest request, @Nullable Deadline deadline) {
    Endpoint target = Endpoint.parse(request.getTargetAddress());
    if (!placementCache.listKnownNodes().contains(target)) {
      throw Status.UNAVAILABLE
          .withDescription("target_address " + target + " is not a known metadata node")
          .asRuntimeException();
    }
    var method =
        MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(request.getFullMethodName())
            .build();
    Duration timeout =
        deadline == null
            ? MetadataClient.DEFAULT_TIMEOUT
            : Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS));
    try {
      return RevocationPoller.callAndMergeRevocations(
              transport, target, method, Empty.parseFrom(request.getRequest()), timeout)
          .exceptionally(error -> {
            // The cause that marks a transport failure as retryable is not sent to the caller.
            Status status = Rpcs.getStatus(error);
            throw (status.getCause() == null
                    ? status
                    : Status.UNAVAILABLE.withDescription(status.getDescription()))
                .asRuntimeException();
          });
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("request is not a protobuf message", e);
    }
  }
}
