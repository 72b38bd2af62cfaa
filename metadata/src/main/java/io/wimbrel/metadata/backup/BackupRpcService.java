package io.wimbrel.metadata.backup;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.backup.v1.BackupServiceGrpc;
import io.wimbrel.metadata.backup.v1.RestoreWindow;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** The requests that use the backup target on the cluster group's leader. Thread-safe. */
public final class BackupRpcService extends BackupServiceGrpc.BackupServiceImplBase {
  /** Shorter than the second attempt of a caller's RPC. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The first use of a target also loads the client, and writes several objects. */
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(90);

  private final NodeContext context;
  private final ClusterReplica replica;
  private final BackupTarget target;
  private final TargetGuard guard;
  private final EarliestRestorableTime earliestTime;

  BackupRpcService(
      NodeContext context,
      ClusterReplica replica,
      BackupTarget target,
      TargetGuard guard,
      EarliestRestorableTime earliestTime) {
    this.context = context;
    this.replica = replica;
    this.target = target;
    this.guard = guard;
    this.earliestTime = earliestTime;
  }

  /** Called before the first host registers. Throws if the target is unusable or has backups. */
  public void prepareTarget() {
    TargetCalls.callForRpc(ADOPTION_TIMEOUT, guard::verifyTarget);
  }

  /** Blocks until subscriber is durable in the verified target. */
  public void writeSubscriber(Subscriber subscriber) throws IOException {
    TargetCalls.callWithTimeout(
        TIMEOUT,
        () -> {
          guard.verifyTarget();
          new KeyDirectory(target).writeSubscriber(subscriber);
          return guard.verifyTarget();
        });
  }

  /** As {@link #writeSubscriber}, for a subscriber whose previous key is revoked. */
  public void recordRevocation(Subscriber subscriber) {
    try {
      writeSubscriber(subscriber);
    } catch (IOException e) {
      String cause = TargetCalls.describeFailure(e);
      throw Status.FAILED_PRECONDITION
          .withDescription(
              subscriber.getDeleted()
                  ? "subscriber '%s' is deleted, but a restore would revive its key: %s. The deletion is stored without another command once the target is usable"
                      .formatted(subscriber.getName(), cause)
                  : "the key of subscriber '%s' is revoked, but a restore would revert that: %s. Then repeat a rotation to obtain a key"
                      .formatted(subscriber.getName(), cause))
          .asRuntimeException();
    }
  }

  @Override
  public void getBackupPosition(Empty request, StreamObserver<BackupPosition> observer) {
    replica.respondAsLeader(
        observer,
        () ->
            replica
                .log()
                .awaitReadIndex()
                .thenApply(_ -> replica.stateMachine().getBackupPosition()));
  }

  @Override
  public void replaceTarget(Empty request, StreamObserver<Empty> observer) {
    respondAsLeader(
        observer,
        ADOPTION_TIMEOUT,
        () -> {
          // The keys come first, because a restore trusts a target that has an identity.
          Optional<IssuedRecords> issued = replica.stateMachine().findIssuedRecords();
          if (issued.isEmpty()) {
            TargetGuard.requireNoBackups(target);
          } else {
            new KeyWriter(target, context.listenAddress()).writeChanges(issued.get());
          }
          guard.recordTarget(target.createIdentity());
          return request;
        });
  }

  @Override
  public void limitRestoreWindow(RestoreWindow request, StreamObserver<RestoreWindow> observer) {
    Instant arrivalTime = Instant.now();
    respondAsLeader(
        observer,
        request.hasLengthMs() ? TIMEOUT.plusSeconds(context.config().backupLagS()) : TIMEOUT,
        () -> {
          if (request.hasLengthMs()) {
            earliestTime.advanceTime(
                Instant.ofEpochMilli(arrivalTime.toEpochMilli() + 1 - request.getLengthMs()));
          }
          Instant time = earliestTime.readTime();
          // The absolute value protects a backup from a clock that was ahead.
          return RestoreWindow.newBuilder()
              .setLengthMs(Duration.between(time, Instant.now()).abs().toMillis() + 1)
              .build();
        });
  }

  private <T> void respondAsLeader(StreamObserver<T> observer, Duration timeout, Callable<T> call) {
    replica.respondAsLeader(
        observer,
        () -> {
          Rpcs.await(replica.log().awaitReadIndex());
          if (replica.stateMachine().getFeatureLevel() < FeatureLevels.LEVEL_4) {
            throw Status.FAILED_PRECONDITION
                .withDescription("a verified backup target needs feature level 4")
                .asRuntimeException();
          }
          return CompletableFuture.completedFuture(TargetCalls.callForRpc(timeout, call));
        });
  }
}
