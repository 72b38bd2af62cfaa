package io.wimbrel.raft;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.RaiseFenceRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.SuspendVoterRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Protects a group from a replica whose disk may be an old copy. It runs on the replica's
 * supervisor thread; {@link StartupRules} has the decisions.
 *
 * <ol>
 *   <li>Get the term and last synced log position of every voter that the most advanced log names.
 *   <li>Install the maxima, called the fence, on all of them; durably unless a peer's disk is full.
 *   <li>From then on, each grants no vote below that position, not even its own, and rejects vote
 *       requests not above that term and appends below it.
 * </ol>
 *
 * <p>A rolled-back replica and lagging ones therefore cannot elect each other.
 */
final class StartupCheck {
  private final RaftReplica<?> replica;
  private final RaftGroup group;
  private final NodeContext context;
  private CompletableFuture<Void> termRequests = CompletableFuture.completedFuture(null);

  StartupCheck(RaftReplica<?> replica) {
    this.replica = replica;
    group = replica.getGroup();
    context = group.context();
  }

  /**
   * Raises the fence of every voter that answers, after suspending any that does not. Describes the
   * answers that are still needed, and returns nothing once the replica may become active.
   *
   * @param surveySource asks the voters again
   */
  Optional<String> raiseFences(GroupSurvey firstSurvey, Supplier<GroupSurvey> surveySource) {
    GroupSurvey survey = firstSurvey;
    Optional<ReplicaStatus> divergentLeader = StartupRules.findDivergentLeader(survey);
    if (divergentLeader.isPresent()) {
      return Optional.of(
          "an operator to empty either the recovered nodes or the voters %s, which went on without that recovery"
              .formatted(divergentLeader.get().getVoterIdsList()));
    }
    Optional<RaftFence> nonVoterFence =
        StartupRules.findNonVoterFence(replica.getFile().getRecord().getReplicaId(), survey);
    if (nonVoterFence.isPresent()) {
      replica.getFile().raiseFence(nonVoterFence.get());
      return Optional.empty();
    }
    List<Endpoint> missingNodes =
        StartupRules.listMissingNodes(
            context.listenAddress(),
            survey,
            group.getPlacement(),
            context.metadata().getPlacementCache().listKnownNodes());
    if (!missingNodes.isEmpty()) {
      Optional<String> voterId = StartupRules.chooseVoterToSuspend(survey, missingNodes);
      if (voterId.isEmpty() || missingNodes.contains(context.listenAddress())) {
        return Optional.of(
            "the voters at " + missingNodes + ", which are unreachable or have lost their data");
      }
      // Suspending a working leader would interrupt the group for one replica that cannot reach it.
      if (survey.listOpenReplicas().stream()
          .anyMatch(peer -> peer.getLeaderId().equals(voterId.get()))) {
        return Optional.of("a connection to the leader at " + missingNodes.getFirst());
      }
      var request =
          SuspendVoterRequest.newBuilder().setGroupIndex(group.index()).setVoterId(voterId.get());
      survey.callOpenReplicas(
          context.transport(),
          RaftServiceGrpc.getSuspendVoterMethod(),
          id -> request.setReplicaId(id).build());
      // The fence must include whatever the voter replicated before its suspension.
      survey = surveySource.get();
      if (!StartupRules.hasSameMembers(firstSurvey, survey)) {
        return Optional.of("the same voters to answer twice");
      }
    }
    if (StartupRules.hasDamagedMajority(survey)) {
      return Optional.of("voters with intact logs, because damaged logs may have lost writes");
    }
    if (!StartupRules.hasLogAtFence(survey)) {
      return Optional.of("a replica whose log reaches the fence");
    }
    RaftFence fence = StartupRules.computeFence(survey.listOpenReplicas());
    replica.getFile().raiseFence(fence);
    var request = RaiseFenceRequest.newBuilder().setGroupIndex(group.index()).setFence(fence);
    survey.callOpenReplicas(
        context.transport(),
        RaftServiceGrpc.getRaiseFenceMethod(),
        id -> request.setReplicaId(id).build());
    return Optional.empty();
  }

  /** Asks suspended voters for their terms, so that they can lead again. Does not block. */
  void limitSuspensions() {
    if (termRequests.isDone()) {
      termRequests =
          CompletableFuture.allOf(
              replica.getSuspendedVoters().listUnlimited().entrySet().stream()
                  .map(entry ->
                      fetchTerm(entry.getKey())
                          .thenAccept(term -> term.ifPresent(entry.getValue()::limitToTerm)))
                  .toArray(CompletableFuture<?>[]::new));
    }
  }

  private CompletableFuture<Optional<Long>> fetchTerm(String voterId) {
    return GroupSurvey.callNode(
            context.transport(),
            ReplicaStatuses.getAddress(voterId),
            RaftServiceGrpc.getGetRaftStatusMethod(),
            RaftStatusRequest.newBuilder().setGroupIndex(group.index()).build())
        .thenApply(status -> {
          // A replica that no longer exists has term 0, and sends no further request.
          ReplicaStatus voter =
              status.getReplicasList().stream()
                  .filter(candidate -> candidate.getReplicaId().equals(voterId))
                  .findFirst()
                  .orElse(null);
          return voter == null
              ? Optional.of(0L)
              : Optional.of(voter).filter(ReplicaStatuses::isLogOpen).map(ReplicaStatus::getTerm);
        });
  }
}
