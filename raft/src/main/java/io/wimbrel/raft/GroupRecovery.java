package io.wimbrel.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.GroupRebuild;
import io.wimbrel.protocol.v1.LogPosition;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.RaiseFenceRequest;
import io.wimbrel.protocol.v1.RebuildGroupRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import io.wimbrel.protocol.v1.VerifyStateRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Rebuilds a group that cannot elect a leader from its most advanced reachable replica. */
public final class GroupRecovery {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration STEP_DOWN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(30);

  /** What a recovery found or did. */
  public enum Outcome {
    HAS_LEADER,
    /** The result of a dry run that would have rebuilt the group. */
    NEEDS_REBUILD,
    REBUILT,
    /** A replica is still opening its log, and may turn out to be the most advanced. */
    REPLICA_STARTING,
    /** Some node's log is unknown, and the caller has not accepted the loss of its writes. */
    DATA_LOSS_NOT_ACCEPTED,
    /** The most advanced replica is corrupt, and would overwrite an intact one that is behind. */
    SURVIVOR_CORRUPT,
    NO_SURVIVOR
  }

  /**
   * The result for one group.
   *
   * @param replicaId the leader or the chosen survivor; empty if there is neither
   * @param lostVoterIds the voters that did not answer or have a damaged log; writes that only they
   *     held are lost
   * @param unreadableNodes the nodes that may hold such writes: they did not answer, or their
   *     replica has failed
   */
  public record Result(
      int groupIndex,
      Outcome outcome,
      String replicaId,
      List<String> lostVoterIds,
      List<Endpoint> unreadableNodes) {
    Result(int groupIndex, Outcome outcome, String replicaId) {
      this(groupIndex, outcome, replicaId, List.of(), List.of());
    }

    Result withOutcome(Outcome newOutcome) {
      return new Result(groupIndex, newOutcome, replicaId, lostVoterIds, unreadableNodes);
    }
  }

  private final NodeContext context;
  private final List<Endpoint> nodes;
  private final boolean acceptDataLoss;
  private final long indexFloor;
  private final long electionDeadlineNanos;

  /**
   * Groups have until electionWait from now to elect a leader by themselves.
   *
   * @param acceptDataLoss whether to rebuild a group that has unreadable nodes
   * @param indexFloor a log index that an earlier restore or recovery issued, or 0
   */
  public GroupRecovery(
      NodeContext context, Duration electionWait, boolean acceptDataLoss, long indexFloor) {
    this.context = context;
    this.acceptDataLoss = acceptDataLoss;
    nodes = context.metadata().getPlacementCache().refreshPlacement().nodes();
    this.indexFloor = Math.max(indexFloor, queryHighestIndex());
    electionDeadlineNanos = System.nanoTime() + electionWait.toNanos();
  }

  /** A survivor may have missed an earlier rebuild, whose time other groups still show. */
  private long queryHighestIndex() {
    RaftFence fence =
        StartupRules.computeFence(
            NodeStatuses.queryNodes(
                    context.transport(), nodes, RaftStatusRequest.getDefaultInstance())
                .statuses()
                .values()
                .stream()
                .flatMap(status -> status.getReplicasList().stream())
                .toList());
    return Math.max(fence.getPosition().getIndex(), context.metadata().getPlacement().version());
  }

  /** Returns once a rebuilt group has a leader. A group that has one is left unchanged. */
  public Result recoverGroup(int groupIndex, boolean dryRun) {
    GroupSurvey survey = awaitSurvey(groupIndex, GroupRecovery::hasLeader, electionDeadlineNanos);
    Result plan = planRecovery(groupIndex, survey);
    List<String> verifiedIds = List.of();
    while (EnumSet.of(Outcome.NEEDS_REBUILD, Outcome.SURVIVOR_CORRUPT).contains(plan.outcome())
        && !verifiedIds.containsAll(listReplicaIds(survey))) {
      verifyCandidates(groupIndex, survey);
      verifiedIds = listReplicaIds(survey);
      survey = GroupSurvey.queryNodesAndVoters(context.transport(), nodes, groupIndex);
      plan = planRecovery(groupIndex, survey);
    }
    return dryRun || plan.outcome() != Outcome.NEEDS_REBUILD
        ? plan
        : rebuildGroup(groupIndex, survey);
  }

  /** Finds corruption that no read has reached. A sole candidate is used in any case. */
  private void verifyCandidates(int groupIndex, GroupSurvey survey) {
    List<ReplicaStatus> candidates = listCandidates(survey);
    if (candidates.size() < 2) {
      return;
    }
    var request = VerifyStateRequest.newBuilder().setGroupIndex(groupIndex);
    candidates.stream()
        .map(candidate -> startVerification(request.setReplicaId(candidate.getReplicaId()).build()))
        .toList()
        .forEach(Rpcs::await);
  }

  private CompletableFuture<Empty> startVerification(VerifyStateRequest request) {
    Endpoint node = ReplicaStatuses.getAddress(request.getReplicaId());
    return GroupSurvey.callNode(
            context.transport(),
            node,
            RaftServiceGrpc.getVerifyStateMethod(),
            request,
            REBUILD_TIMEOUT)
        .exceptionally(error -> {
          Status status = Rpcs.getStatus(error);
          // During a rolling upgrade, a node may lack this method.
          if (status.getCode() != Status.Code.UNIMPLEMENTED) {
            throw status
                .augmentDescription(
                    "%s cannot verify its replica of group %d; repair that node, or stop it and pass --accept-data-loss"
                        .formatted(node, request.getGroupIndex()))
                .asRuntimeException();
          }
          return Empty.getDefaultInstance();
        });
  }

  /** Returns the open replicas that have data, intact ones first. */
  private static List<ReplicaStatus> listCandidates(GroupSurvey survey) {
    return survey.listOpenReplicas().stream()
        .filter(replica -> replica.getVoterIdsCount() > 0)
        .sorted(Comparator.comparing(ReplicaStatus::getStateCorrupt))
        .toList();
  }

  /** Decides from survey, which covers every member and every voter. */
  private Result planRecovery(int groupIndex, GroupSurvey survey) {
    List<ReplicaStatus> replicas = survey.listOpenReplicas();
    // A follower may hear from a leader, and a majority, that this process cannot reach.
    Optional<String> leaderId =
        replicas.stream()
            .filter(ReplicaStatuses::followsLeader)
            .max(Comparator.comparingLong(ReplicaStatus::getTerm))
            .map(ReplicaStatus::getLeaderId);
    if (leaderId.isPresent()) {
      return new Result(groupIndex, Outcome.HAS_LEADER, leaderId.get());
    }
    if (survey.replicas().values().stream()
        .anyMatch(replica -> replica.getPhase() == Phase.STARTING)) {
      return new Result(groupIndex, Outcome.REPLICA_STARTING, "");
    }
    List<ReplicaStatus> candidates = listCandidates(survey);
    ReplicaStatus survivor = ReplicaStatuses.findMostAdvanced(candidates).orElse(null);
    if (survivor == null) {
      return new Result(groupIndex, Outcome.NO_SURVIVOR, "");
    }
    List<String> keptIds = chooseVoters(survey, survivor.getReplicaId());
    List<Endpoint> unreadableNodes =
        listNodes(survey).stream()
            .filter(
                node -> !survey.respondents().contains(node) || survey.hasPhase(node, Phase.FAILED))
            .toList();
    Outcome outcome = Outcome.NEEDS_REBUILD;
    if (!unreadableNodes.isEmpty() && !acceptDataLoss) {
      outcome = Outcome.DATA_LOSS_NOT_ACCEPTED;
    } else if (survivor.getStateCorrupt() && !candidates.getFirst().getStateCorrupt()) {
      outcome = Outcome.SURVIVOR_CORRUPT;
    }
    return new Result(
        groupIndex,
        outcome,
        survivor.getReplicaId(),
        survivor.getVoterIdsList().stream().filter(id -> !keptIds.contains(id)).toList(),
        unreadableNodes);
  }

  /**
   * Fences the reachable replicas at the new position first. Otherwise they could still elect a
   * leader, and acknowledge writes that the survivor lacks. After a failure they stay fenced until
   * another recovery.
   */
  private Result rebuildGroup(int groupIndex, GroupSurvey firstSurvey) {
    RaftFence known = StartupRules.computeFence(firstSurvey.replicas().values());
    LogPosition position =
        GroupRebuilder.choosePosition(
            known.getTerm(),
            Math.max(indexFloor, known.getPosition().getIndex()),
            System.currentTimeMillis());
    var fenceRequest =
        RaiseFenceRequest.newBuilder()
            .setGroupIndex(groupIndex)
            .setFence(RaftFence.newBuilder().setTerm(position.getTerm()).setPosition(position));
    firstSurvey.callOpenReplicas(
        context.transport(),
        RaftServiceGrpc.getRaiseFenceMethod(),
        id -> fenceRequest.setReplicaId(id).build());
    GroupSurvey survey =
        awaitSurvey(
            groupIndex,
            answers ->
                answers.listOpenReplicas().stream().noneMatch(ReplicaStatuses::followsLeader),
            System.nanoTime() + STEP_DOWN_TIMEOUT.toNanos());
    Result plan = planRecovery(groupIndex, survey);
    if (plan.outcome() != Outcome.NEEDS_REBUILD
        || !listReplicaIds(survey).equals(listReplicaIds(firstSurvey))) {
      throw new IllegalStateException(
          "the replicas of group %d changed from %s to %s during its recovery; run the command again"
              .formatted(groupIndex, listReplicaIds(firstSurvey), listReplicaIds(survey)));
    }
    Endpoint survivorNode = ReplicaStatuses.getAddress(plan.replicaId());
    var request =
        RebuildGroupRequest.newBuilder()
            .setGroupIndex(groupIndex)
            .setReplicaId(plan.replicaId())
            .setRebuild(
                GroupRebuild.newBuilder()
                    .setPosition(position)
                    .setLastIndex(
                        Objects.requireNonNull(survey.replicas().get(survivorNode))
                            .getLastPosition()
                            .getIndex())
                    .addAllVoterIds(chooseVoters(survey, plan.replicaId())))
            .build();
    Rpcs.await(
        GroupSurvey.callNode(
            context.transport(), survivorNode, RaftServiceGrpc.getRebuildGroupMethod(), request));
    GroupSurvey result =
        awaitSurvey(
            groupIndex,
            answers -> hasLeader(answers) || answers.hasPhase(survivorNode, Phase.FAILED),
            System.nanoTime() + REBUILD_TIMEOUT.toNanos());
    if (result.hasPhase(survivorNode, Phase.FAILED)) {
      throw new IllegalStateException(
          "the rebuild of group %d failed on %s, which will retry; if its log shows a permanent error, stop that node and run the command again"
              .formatted(groupIndex, survivorNode));
    }
    if (!hasLeader(result)) {
      throw new IllegalStateException(
          "group %d has no leader %d minutes after its rebuild from %s"
              .formatted(groupIndex, REBUILD_TIMEOUT.toMinutes(), plan.replicaId()));
    }
    return plan.withOutcome(Outcome.REBUILT);
  }

  /** A damaged log would fail the new group's startup check, so its replica joins afterwards. */
  private static List<String> chooseVoters(GroupSurvey survey, String survivorId) {
    return survey.listOpenReplicas().stream()
        .filter(replica -> !replica.getLogDamaged() || replica.getReplicaId().equals(survivorId))
        .map(ReplicaStatus::getReplicaId)
        .toList();
  }

  private static boolean hasLeader(GroupSurvey survey) {
    return survey.findLeader().isPresent();
  }

  private static List<String> listReplicaIds(GroupSurvey survey) {
    return survey.listOpenReplicas().stream().map(ReplicaStatus::getReplicaId).toList();
  }

  /** Returns the members, and the nodes of the voters that the most advanced log names. */
  private List<Endpoint> listNodes(GroupSurvey survey) {
    return Stream.concat(nodes.stream(), survey.listVoterNodes().stream()).distinct().toList();
  }

  private GroupSurvey awaitSurvey(
      int groupIndex, Predicate<GroupSurvey> condition, long deadlineNanos) {
    while (true) {
      var survey = GroupSurvey.queryNodesAndVoters(context.transport(), nodes, groupIndex);
      if (condition.test(survey) || System.nanoTime() - deadlineNanos >= 0) {
        return survey;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
