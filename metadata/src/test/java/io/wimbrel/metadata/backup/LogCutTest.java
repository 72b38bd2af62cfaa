package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.ClusterStateMachine;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.cluster.v1.LogCut;
import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.LogBlock;
import io.wimbrel.protocol.v1.LogPosition;
import io.wimbrel.protocol.v1.LogRange;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shipper with a real cluster group, and one shard whose answers the test controls. */
class LogCutTest {
  @AutoClose private LocalNodes nodes;
  @AutoClose private ClusterStateMachine cluster;
  private ClusterReplica replica;
  private LogShipper shipper;
  private Subscriber subscriber;
  private volatile long shardIndex = 10;
  private volatile boolean shardAnswers = true;

  /** Runs once, after the shard has chosen its next answer. */
  private volatile Runnable shardListener = () -> {};

  private final class Leaders extends RaftServiceGrpc.RaftServiceImplBase {
    @Override
    public void confirmLogIndex(LogRange request, StreamObserver<LogPosition> observer) {
      long index = cluster.getAppliedIndex();
      if (request.getGroupIndex() != MetadataGroups.CLUSTER_GROUP_INDEX) {
        if (!shardAnswers) {
          observer.onError(Status.UNAVAILABLE.asRuntimeException());
          return;
        }
        index = shardIndex;
        shardListener.run();
        shardListener = () -> {};
      }
      observer.onNext(LogPosition.newBuilder().setIndex(index).build());
      observer.onCompleted();
    }

    @Override
    public void readLog(LogRange request, StreamObserver<LogBlock> observer) {
      observer.onNext(LogBlock.newBuilder().setRange(request).build());
      observer.onCompleted();
    }
  }

  @BeforeEach
  void startChain(@TempDir Path directory) throws IOException {
    nodes = new LocalNodes(directory, 1, Map.of("backup_lag_s", 1));
    NodeContext client = nodes.getClient();
    cluster = new ClusterStateMachine(directory.resolve("cluster"), 1, issued -> issued);
    replica = new ClusterReplica(cluster, new UnreplicatedLog<>(cluster));
    client
        .transport()
        .startServer(client.config().metadataNodes().getFirst(), List.of(new Leaders()));
    BackupTarget target = BackupTarget.openTarget(client);
    new TargetGuard(target, replica).recordTarget(target.createIdentity());
    subscriber = createSubscriber("acme");
    shipper = new LogShipper(client, replica, target);
    shipSegment();
  }

  @Test
  void cutWithDeletedSubscriberHasTheDeletionOfItsFiles() throws InterruptedException {
    // The next step then ships its cut at once.
    Thread.sleep(shipper.getCutInterval().multipliedBy(4));
    shardListener =
        () -> {
          shardIndex = 11;
          commitCommand(ClusterCommand.newBuilder().setDeleteSubscriber(subscriber));
        };

    assertThat(shipSegment().getLogIndexes(1)).isEqualTo(11);
  }

  @Test
  void shardWithoutLeaderStopsOnlyTheCompleteTime() {
    LogCut before = cluster.getBackupPosition().getLastCut();
    shardAnswers = false;
    Subscriber created = createSubscriber("later");

    LogCut after = shipSegment();

    assertThat(after.getLogIndexesList()).containsExactly(created.getVersion(), shardIndex);
    assertThat(after.getCompleteAtMs()).isEqualTo(before.getCompleteAtMs());
  }

  private LogCut shipSegment() {
    long version = cluster.getBackupPosition().getVersion();
    await()
        .atMost(BackupFixture.TIMEOUT)
        .ignoreException(StatusRuntimeException.class)
        .until(() -> {
          shipper.runStep();
          return cluster.getBackupPosition().getVersion() > version;
        });
    return cluster.getBackupPosition().getLastCut();
  }

  private Subscriber createSubscriber(String name) {
    return commitCommand(
        ClusterCommand.newBuilder()
            .setCreateSubscriberRoundRobin(Secrets.generateSubscriber(name)));
  }

  private Subscriber commitCommand(ClusterCommand.Builder command) {
    return (Subscriber)
        replica.log().proposeCommand(command.build().toByteArray()).join().getValue();
  }
}
