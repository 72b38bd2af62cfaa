package io.wimbrel.metadata.cluster;

import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HistoryEntries;
import io.wimbrel.protocol.v1.HistoryRequest;
import io.wimbrel.protocol.v1.HistoryServiceGrpc;
import io.wimbrel.protocol.v1.HostUsage;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves the history and the hosts' usage on the cluster group's leader. */
public final class HistoryRpcService extends HistoryServiceGrpc.HistoryServiceImplBase {
  private final ClusterReplica replica;
  private final Supplier<HostUsage> usageSource;

  public HistoryRpcService(ClusterReplica replica, Supplier<HostUsage> usageSource) {
    this.replica = replica;
    this.usageSource = usageSource;
  }

  @Override
  public void listHistory(HistoryRequest request, StreamObserver<HistoryEntries> observer) {
    replica.respondAsLeader(
        observer,
        () ->
            replica
                .log()
                .awaitReadIndex()
                .thenApplyAsync(_ -> replica.stateMachine().listHistory(request)));
  }

  @Override
  public void putHistory(HistoryEntries request, StreamObserver<Empty> observer) {
    replica.respondAsLeader(
        observer,
        () ->
            replica.stateMachine().getFeatureLevel() < FeatureLevels.LEVEL_2
                ? CompletableFuture.completedFuture(Empty.getDefaultInstance())
                : replica.proposeCommand(
                    ClusterCommand.newBuilder().setPutHistory(request), Empty.class));
  }

  @Override
  public void getHostUsage(Empty request, StreamObserver<HostUsage> observer) {
    replica.respondAsLeader(observer, () -> CompletableFuture.completedFuture(usageSource.get()));
  }
}
