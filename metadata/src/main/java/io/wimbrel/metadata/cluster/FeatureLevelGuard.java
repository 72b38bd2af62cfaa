package io.wimbrel.metadata.cluster;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.FeatureLevelServiceGrpc;
import io.wimbrel.protocol.v1.FeatureSupport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Rejects calls from builds that do not support the committed feature level, and reports the older
 * builds that still call this node, so that the level does not rise above theirs. Thread-safe.
 */
public final class FeatureLevelGuard extends FeatureLevelServiceGrpc.FeatureLevelServiceImplBase
    implements ServerInterceptor {
  /** Longer than the interval between two polls of the cluster group, which every process sends. */
  private static final Duration CALLER_EXPIRY = ClusterRpcService.POLL_TIMEOUT.multipliedBy(3);

  private final IntSupplier committedLevel;
  private final Cache<String, Integer> olderCallers =
      CacheBuilder.newBuilder().expireAfterWrite(CALLER_EXPIRY).build();

  /** committedLevel returns the highest level that any part of this node knows to be committed. */
  public FeatureLevelGuard(IntSupplier committedLevel) {
    this.committedLevel = committedLevel;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String header = headers.get(RpcTransport.CALLER_FEATURE_LEVEL);
    int callerLevel = header == null ? FeatureLevels.LEVEL_1 : Integer.parseInt(header);
    if (callerLevel < FeatureLevels.getSupportedLevel()) {
      int requiredLevel = committedLevel.getAsInt();
      if (callerLevel < requiredLevel) {
        call.close(
            Status.FAILED_PRECONDITION.withDescription(
                FeatureLevels.describeUnsupportedLevel("the cluster", requiredLevel, callerLevel)),
            new Metadata());
        return new ServerCall.Listener<>() {};
      }
      olderCallers.put(describeCaller(call, headers), callerLevel);
    }
    return next.startCall(call, headers);
  }

  private static String describeCaller(ServerCall<?, ?> call, Metadata headers) {
    var address = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    return "%s at %s"
        .formatted(
            headers.get(RpcTransport.CALLER_ROLE),
            address instanceof InetSocketAddress socket ? socket.getHostString() : address);
  }

  @Override
  public void getFeatureSupport(Empty request, StreamObserver<FeatureSupport> observer) {
    observer.onNext(
        FeatureSupport.newBuilder()
            .setSupportedLevel(FeatureLevels.getSupportedLevel())
            .setCommittedLevel(committedLevel.getAsInt())
            .putAllOlderCallers(olderCallers.asMap())
            .build());
    observer.onCompleted();
  }
}
