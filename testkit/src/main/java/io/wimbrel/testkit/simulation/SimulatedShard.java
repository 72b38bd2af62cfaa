package io.wimbrel.testkit.simulation;

import io.grpc.Status;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.metadata.repair.RepairCoordinator;
import io.wimbrel.metadata.shard.ShardReplica;
import io.wimbrel.metadata.shard.ShardResult;
import io.wimbrel.metadata.shard.ShardStateMachine;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.rpc.Rpcs;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs the production shard state machine and repair coordinator. The replicated group is one
 * durable process: a crash loses the leader's state and uncommitted entries, and starts a new term.
 */
final class SimulatedShard extends SimulatedProcess implements AutoCloseable {
  private static final int MAX_COMMIT_DELAY_MS = 20;

  private record Proposal(Supplier<ShardResult> applier, CompletableFuture<ShardResult> result) {}

  final ShardReplica replica;
  final RepairCoordinator coordinator;
  private final ShardStateMachine stateMachine;
  private final SimulatedHosts hosts;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();

  SimulatedShard(SimulatedCluster cluster, int shardId, Path directory) {
    super(cluster.time);
    hosts = cluster.hosts;
    stateMachine = new ShardStateMachine(shardId, cluster.config, directory, cluster.checker);
    // Hosts that the shard does not know yet stay unknown, so pieces stored on them are rejected.
    replica =
        new ShardReplica(
            stateMachine,
            new UnreplicatedLog<>(stateMachine, (_, applier) -> commitCommand(applier)),
            _ -> CompletableFuture.completedFuture(ClusterSnapshot.EMPTY),
            () -> Instant.EPOCH.plusNanos(time.getTimeNanos()));
    coordinator =
        new RepairCoordinator(
            replica, cluster.config, this::getClockNanos, new AlertRegistry(), (_, _, _) -> {});
  }

  @Override
  void resetState() {
    stateMachine.stopLeading();
    stateMachine.startLeading(getIncarnation());
    while (!proposals.isEmpty()) {
      proposals.remove().result().completeExceptionally(Status.UNAVAILABLE.asRuntimeException());
    }
  }

  @Override
  void updateView(SimulatedClusterGroup.View view) {
    long appliedSequence = replica.getHostTable().getEventSequence();
    if (view.hostEventSequence() > appliedSequence) {
      observeFailure(
          replica.proposeHostStatuses(
              view.hostEventSequence(),
              hosts.listChanges(appliedSequence, view.hostEventSequence())));
    }
  }

  /** Fails the run if operation fails for any reason but a change of leader. */
  void observeFailure(CompletableFuture<?> operation) {
    var _ =
        operation.whenComplete((_, error) -> {
          if (error != null && Rpcs.getStatus(error).getCode() != Status.Code.UNAVAILABLE) {
            time.scheduleAction(
                0,
                () -> {
                  throw new IllegalStateException("a shard operation failed: " + error, error);
                });
          }
        });
  }

  private CompletableFuture<ShardResult> commitCommand(Supplier<ShardResult> applier) {
    var proposal = new Proposal(applier, new CompletableFuture<>());
    proposals.add(proposal);
    submitInput(
        getIncarnation(), time.drawDelayNanos(MAX_COMMIT_DELAY_MS), this::applyOldestProposal);
    return proposal.result();
  }

  private void applyOldestProposal() {
    Proposal proposal = proposals.poll();
    if (proposal != null) {
      proposal.result().complete(proposal.applier().get());
      boolean stale = true;
      while (stale) {
        stale = replica.recountProviders();
      }
    }
  }

  @Override
  public void close() {
    stateMachine.close();
  }
}
