package io.wimbrel.metadata.cluster;

import com.google.protobuf.Message;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.cluster.v1.KeyCommand;
import io.wimbrel.metadata.placement.PlacementBalancer;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.raft.ReplicatedLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** This node's replica of the cluster group. Proposals succeed only on the leader. */
public record ClusterReplica(ClusterStateMachine stateMachine, ReplicatedLog<StatusOr<Message>> log)
    implements PlacementBalancer.PlacementStore {
  @Override
  public boolean isLeader() {
    return log.isLeader();
  }

  @Override
  public int getFeatureLevel() {
    return stateMachine.getFeatureLevel();
  }

  @Override
  public PlacementRecord getPlacement() {
    return stateMachine.getPlacement();
  }

  @Override
  public CompletableFuture<PlacementRecord> replacePlacement(PlacementRecord candidate) {
    return proposeCommand(
        ClusterCommand.newBuilder().setReplacePlacement(candidate), PlacementRecord.class);
  }

  public CompletableFuture<BackupPosition> replaceBackupPosition(BackupPosition candidate) {
    return proposeCommand(
        ClusterCommand.newBuilder().setReplaceBackupPosition(candidate), BackupPosition.class);
  }

  public CompletableFuture<Empty> changeKeys(KeyCommand.Builder command) {
    return proposeCommand(ClusterCommand.newBuilder().setChangeKeys(command), Empty.class);
  }

  <T> CompletableFuture<T> proposeCommand(ClusterCommand.Builder command, Class<T> resultType) {
    return log.proposeCommand(command.build().toByteArray())
        .thenApply(result -> {
          if (!result.hasValue()) {
            throw result.getStatus().asRuntimeException();
          }
          return resultType.cast(result.getValue());
        });
  }

  public <T> void respondAsLeader(
      StreamObserver<T> observer, Supplier<CompletableFuture<T>> handler) {
    if (log.isLeader()) {
      Rpcs.respond(observer, handler);
    } else {
      observer.onError(
          Status.UNAVAILABLE
              .withDescription("not the cluster group's leader")
              .asRuntimeException());
    }
  }
}
