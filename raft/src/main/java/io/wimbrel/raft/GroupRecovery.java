package io.wimbrel.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RebuildGroupRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Rebuilds a group that cannot elect a leader from its most advanced reachable replica. */
public final class GroupRecovery {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(30);

  /** What a recovery found or did. */
  public enum Outcome {
    HAS_LEADER,
    /** The result of a dry run that would have rebuilt the group. */
    NEEDS_REBUILD,
    REBUILT,
    /** A replica is still opening its log, and may turn out to be the most advanced. */
    REPLICA_STARTING,
    NO_SURVIVOR
  }

  /**
   * The result for one group.
   *
   * @param replicaId the leader or the chosen survivor; empty if there is neither
   * @param lostVoterIds the voters that did not answer; writes that only they held are lost
   */
  public record Result(
      int groupIndex, Outcome outcome, String replicaId, List<String> lostVoterIds) {}

  private final NodeContext context;
  private final List<Endpoint> nodes;
  private final long electionDeadlineNanos;

  /** Groups have until electionWait from now to elect a leader by themselves. */
  public GroupRecovery(NodeContext context, Duration electionWait) {
    this.context = context;
    nodes = context.metadata().getPlacementCache().refreshPlacement().nodes();
    electionDeadlineNanos = System.nanoTime() + electionWait.toNanos();
  }

  /** Returns once a rebuilt group has a leader. A group that has one is left unchanged. */
  public Result recoverGroup(int groupIndex, boolean dryRun) {
    GroupSurvey survey = awaitLeader(groupIndex, electionDeadlineNanos);
    Optional<ReplicaStatus> leader = survey.findLeader();
    if (leader.isPresent()) {
      return new Result(groupIndex, Outcome.HAS_LEADER, leader.get().getReplicaId(), List.of());
    }
    if (survey.replicas().values().stream()
        .anyMatch(replica -> replica.getPhase() == Phase.STARTING)) {
      return new Result(groupIndex, Outcome.REPLICA_STARTING, "", List.of());
    }
    List<ReplicaStatus> replicas = survey.listOpenReplicas();
    ReplicaStatus survivor = ReplicaStatuses.findMostAdvanced(replicas).orElse(null);
    if (survivor == null) {
      return new Result(groupIndex, Outcome.NO_SURVIVOR, "", List.of());
    }
    String survivorId = survivor.getReplicaId();
    List<String> reachableIds = replicas.stream().map(ReplicaStatus::getReplicaId).toList();
    List<String> lostIds =
        survivor.getVoterIdsList().stream().filter(id -> !reachableIds.contains(id)).toList();
    if (dryRun) {
      return new Result(groupIndex, Outcome.NEEDS_REBUILD, survivorId, lostIds);
    }
    RaftFence fence = StartupRules.computeFence(replicas);
    var request =
        RebuildGroupRequest.newBuilder()
            .setGroupIndex(groupIndex)
            .setReplicaId(survivorId)
            .setRebuild(
                GroupRebuilder.planRebuild(
                    fence.getTerm(), fence.getPosition().getIndex(), reachableIds))
            .build();
    Rpcs.await(
        GroupSurvey.callNode(
            context.transport(),
            ReplicaStatuses.getAddress(survivorId),
            RaftServiceGrpc.getRebuildGroupMethod(),
            request));
    if (awaitLeader(groupIndex, System.nanoTime() + REBUILD_TIMEOUT.toNanos())
        .findLeader()
        .isEmpty()) {
      throw new IllegalStateException(
          "group %d has no leader %d minutes after its rebuild from %s"
              .formatted(groupIndex, REBUILD_TIMEOUT.toMinutes(), survivorId));
    }
    return new Result(groupIndex, Outcome.REBUILT, survivorId, lostIds);
  }

  private GroupSurvey awaitLeader(int groupIndex, long deadlineNanos) {
    while (true) {
      var survey = GroupSurvey.queryNodes(context.transport(), nodes, groupIndex);
      if (survey.findLeader().isPresent() || System.nanoTime() - deadlineNanos >= 0) {
        return survey;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
