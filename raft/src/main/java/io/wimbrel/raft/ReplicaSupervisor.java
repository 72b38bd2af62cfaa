package io.wimbrel.raft;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.v1.ReplicaRecord;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one replica through its phases, on its own thread: EMPTY until it knows whether the group
 * exists, STARTING while it opens its log, WAITING until it has passed its startup check, and then
 * ACTIVE. An error makes it FAILED; a rebuild or a retry makes it STARTING again. A retry that
 * needs a new state machine ends this supervisor, and is left to the owner of the {@link
 * RaftRuntime}.
 */
final class ReplicaSupervisor<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSupervisor.class);
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final int ALERT_DELAY_ELECTION_TIMEOUTS = 5;
  private static final String FAILED_ALERT = "metadata_replica_failed";
  private static final String WAITING_ALERT = "metadata_replica_waiting";

  private final RaftReplica<R> replica;
  private final RaftGroup group;
  private final NodeContext context;
  private final ReplicaFile file;
  private final ReplicatedStateMachine<R> stateMachine;
  private final AlertRegistry alerts;
  private final MembershipManager membership;
  private final StartupCheck startupCheck;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Thread thread;
  private CompletableFuture<Void> snapshotResult = CompletableFuture.completedFuture(null);
  private long lastLeaderNanos = System.nanoTime();
  private EarlyElection earlyElection;
  private boolean stateMachineFailed;

  /** The last status of a sole voter whose log turned out to be outdated. */
  private @Nullable ReplicaStatus outdatedStatus;

  /** The pending rebuild dates from an earlier start, so the group may have gone on without it. */
  private boolean rebuildResumed;

  private volatile boolean reopeningDue;

  ReplicaSupervisor(
      RaftReplica<R> replica, ReplicatedStateMachine<R> stateMachine, AlertRegistry alerts) {
    this.replica = replica;
    this.stateMachine = stateMachine;
    this.alerts = alerts;
    group = replica.getGroup();
    context = group.context();
    file = replica.getFile();
    membership = new MembershipManager(group);
    startupCheck = new StartupCheck(replica);
    earlyElection = new EarlyElection(group, file.getRecord().getReplicaId());
    rebuildResumed = file.getRecord().hasPendingRebuild();
    thread = Thread.ofPlatform().name("raft-" + group.name()).daemon().start(this::runLoop);
  }

  void requestStop() {
    stopSignal.countDown();
  }

  void awaitStop() {
    Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(30));
  }

  /** Returns whether the replica has failed, and the time to open its group anew has come. */
  boolean isReopeningDue() {
    return reopeningDue;
  }

  private void runLoop() {
    Duration delay = Duration.ZERO;
    while (!Uninterruptibles.awaitUninterruptibly(stopSignal, delay)) {
      try {
        delay = runStep();
      } catch (IOException | RuntimeException e) {
        if (replica.getNode() != null) {
          // A peer or the leadership was lost during the step; the next step starts over.
          LOGGER.info("Supervision of {} will be retried: {}", group.name(), e.toString());
          reportWaiting("a retry after " + e);
          delay = STEP_INTERVAL;
          continue;
        }
        LOGGER.error("Replica of {} cannot start", group.name(), e);
        reportFailure(new StateMachineDriver.Failure(e.toString(), true));
        delay = group.settings().restartDelay();
      }
    }
    stopNode();
  }

  /** Returns the delay before the next step. */
  private Duration runStep() throws IOException {
    RaftNode<R> node = replica.getNode();
    StateMachineDriver.Failure failure = node == null ? null : node.getFailure();
    if (node != null && failure != null) {
      reportFailure(failure);
      stopNode();
      // The state machine can also fail while the node stops.
      reportFailure(Objects.requireNonNull(node.getFailure()));
      return group.settings().restartDelay();
    } else if (outdatedStatus != null) {
      // It must not start again: each start extends its log, until that would seem current.
      if (StartupRules.isOutdatedSoleVoter(
          outdatedStatus, StartupRules.listSuccessors(queryNodes(listKnownNodes())))) {
        retireReplica("is an outdated copy");
      }
      return group.settings().restartDelay();
    } else if ((node == null || !node.hasLeader()) && hasGroupMoved()) {
      retireReplica("has moved to " + group.getPlacement());
      return group.settings().restartDelay();
    } else if (stopCorruptReplica(node)) {
      return group.settings().electionTimeout();
    } else if (node == null) {
      if (replica.getStatus(false).getPhase() == Phase.FAILED
          && !DiskUsages.hasRestartSpace(context.dataDirectory())) {
        return STEP_INTERVAL;
      } else if (stateMachineFailed) {
        reopeningDue = true;
        requestStop();
      } else {
        startNode();
      }
    } else if (file.getRecord().hasPendingRebuild()) {
      stopNode();
    } else if (node.isActive()) {
      maintainNode(node);
      return computeActiveDelay(node);
    } else {
      runStartupCheck(node);
    }
    return STEP_INTERVAL;
  }

  /**
   * Reports corrupt state, and returns whether the replica is stopped for it. It runs while its
   * group needs its vote, because most of its records are still readable.
   */
  private boolean stopCorruptReplica(@Nullable RaftNode<R> node) {
    Optional<String> corruption = stateMachine.findCorruption();
    if (corruption.isEmpty()) {
      return false;
    }
    alerts.raiseAlert(
        FAILED_ALERT,
        group.name(),
        "The replica of %s on %s has a damaged file: %s."
            .formatted(group.name(), context.name(), corruption.get()));
    GroupSurvey survey = queryNodes(listKnownNodes());
    if (!survey.hasIntactMajority()) {
      if (node != null) {
        node.transferToIntactVoter(survey.listIntactVoters());
      }
      return false;
    }
    replica.setFailed(true);
    stopNode();
    return true;
  }

  private void startNode() throws IOException {
    if (!file.getRecord().getInitialized() && !initializeReplica()) {
      return;
    }
    ReplicaRecord record = file.getRecord();
    if (record.hasPendingRebuild()) {
      GroupRebuilder.rebuildGroup(group, record.getPendingRebuild(), stateMachine);
      file.updateRecord(ReplicaRecord.Builder::clearPendingRebuild);
    }
    DurableFiles.deleteTree(group.getPaths().seed());
    Files.deleteIfExists(group.getPaths().seedIndexFloor());
    DurableFiles.deleteTree(group.getPaths().verification());
    var node = new RaftNode<>(group, file, new StateMachineDriver<>(group, stateMachine));
    earlyElection = new EarlyElection(group, record.getReplicaId());
    replica.setNode(node);
    replica.setFailed(false);
    boolean rebuiltNow = record.hasPendingRebuild() && !rebuildResumed;
    rebuildResumed = false;
    // A sole voter has nobody to ask if it was rebuilt just now, or is the only metadata node.
    if (node.listVoterIds().equals(List.of(record.getReplicaId()))
        && (rebuiltNow || (listKnownNodes().size() == 1 && !node.isLogDamaged()))) {
      node.activateNode();
    }
  }

  /** Decides whether this empty replica creates the group or joins it. Returns false if unknown. */
  private boolean initializeReplica() throws IOException {
    boolean seeded = DurableFiles.exists(group.getPaths().seed());
    String replicaId = file.getRecord().getReplicaId();
    ReplicaPlacement placement = context.metadata().getPlacement();
    List<Endpoint> placedNodes = placement.getGroupNodes(group.index());
    long startIndex = placement.getStartIndex(group.index());
    boolean pending = placement.hasPendingGroups() && startIndex > 0;
    List<Endpoint> nodes = listKnownNodes();
    // A pending group has no data, and stays on its placed nodes until it has a leader.
    List<Endpoint> requiredNodes = pending ? placedNodes : nodes;
    Optional<List<String>> voterIds =
        nodes.equals(List.of(context.listenAddress()))
            ? Optional.of(List.of(replicaId))
            : StartupRules.chooseInitialVoters(
                replicaId,
                queryNodes(nodes),
                requiredNodes,
                placedNodes,
                pending ? placement.version() : 0);
    if (voterIds.isEmpty()) {
      reportWaiting("answers from all of " + requiredNodes + ", because its disk is empty");
      return false;
    }
    var update =
        ReplicaRecord.newBuilder().setInitialized(true).addAllInitialVoterIds(voterIds.get());
    if (seeded && voterIds.get().isEmpty()) {
      throw new IOException(
          "a backup was restored to this node, but another node still has data for "
              + group.name());
    } else if (seeded) {
      stateMachine.loadSnapshot(group.getPaths().seed());
      long knownIndex =
          Math.max(stateMachine.getAppliedIndex(), GroupRebuilder.readIndexFloor(group.getPaths()));
      update
          .getPendingRebuildBuilder()
          .setPosition(GroupRebuilder.choosePosition(0, knownIndex, System.currentTimeMillis()))
          .addAllVoterIds(voterIds.get());
    } else if (pending && !voterIds.get().isEmpty()) {
      // Every initial voter builds the same empty snapshot.
      update
          .getPendingRebuildBuilder()
          .setPosition(
              ReplicaStatuses.createPosition(
                  TimeUnit.MICROSECONDS.toMillis(startIndex), startIndex))
          .addAllVoterIds(voterIds.get());
    }
    LOGGER.info(
        "Replica {} {} {}",
        replicaId,
        voterIds.get().isEmpty() ? "joins" : "creates",
        group.name());
    file.updateRecord(record -> record.mergeFrom(update.build()));
    return true;
  }

  private void runStartupCheck(RaftNode<R> node) {
    Supplier<GroupSurvey> surveySource = () -> requireUndivergedLog(queryVoters(node));
    GroupSurvey survey = surveySource.get();
    Optional<String> lostId = StartupRules.findIdToInherit(replica.getStatus(false), survey);
    if (lostId.isPresent()) {
      LOGGER.info("The empty replica of {} inherits the id {}", group.name(), lostId.get());
      stopNode();
      // The library answers a pre-vote only for a candidate among its own voters.
      file.updateRecord(
          record -> record.setReplicaId(lostId.get()).addAllInitialVoterIds(survey.listVoterIds()));
    } else {
      startupCheck
          .raiseFences(survey, surveySource)
          .ifPresentOrElse(this::reportWaiting, node::activateNode);
    }
  }

  /** Returns survey, or stops an outdated sole voter, which has already elected itself. */
  private GroupSurvey requireUndivergedLog(GroupSurvey survey) {
    ReplicaStatus status = replica.getStatus(false);
    if (StartupRules.isOutdatedSoleVoter(status, survey.listOpenReplicas())) {
      stopNode();
      outdatedStatus = status;
      throw new IllegalStateException(
          "its log is an outdated copy, which is replaced once the group has a leader");
    }
    return survey;
  }

  /**
   * Returns whether the placed replicas supersede this one. A log or fence of a later term than
   * theirs comes from a rebuild without them, so a starting replica opens its log first.
   */
  private boolean hasGroupMoved() {
    List<Endpoint> placement = group.getPlacement();
    if (placement.contains(context.listenAddress())) {
      return false;
    }
    ReplicaStatus status = replica.getStatus(false);
    return status.getPhase() != Phase.STARTING
        && group
            .queryPlacedNodes(placement)
            .filter(survey -> StartupRules.isPlacementComplete(survey, placement))
            .flatMap(GroupSurvey::findLeader)
            .filter(leader ->
                leader.getTerm()
                    >= StartupRules.computeFence(List.of(status)).getPosition().getTerm())
            .isPresent();
  }

  /** Ends the supervision, unless the record cannot be written. */
  private void retireReplica(String reason) {
    LOGGER.info("Retiring the replica of {}, which {}", group.name(), reason);
    stopNode();
    try {
      // A full disk needs this space for the record. No group depends on the log any longer.
      DurableFiles.deleteTree(group.getPaths().log());
      file.updateRecord(record -> record.setRetiredGroupName(group.name()));
      clearAlerts();
      requestStop();
    } catch (IOException | UncheckedIOException e) {
      reportFailure(new StateMachineDriver.Failure(e.toString(), true));
    }
  }

  private List<Endpoint> listKnownNodes() {
    return context.metadata().getPlacementCache().listKnownNodes();
  }

  private void maintainNode(RaftNode<R> node) {
    if (node.hasLeader()) {
      clearAlerts();
    } else {
      reportWaiting("a leader among " + node.listVoterIds());
    }
    if (snapshotResult.isDone() && node.needsSnapshot()) {
      snapshotResult = node.saveSnapshot();
    }
    startupCheck.limitSuspensions();
    earlyElection.startElectionIfDue(node);
    node.restartStalledReplicators();
    membership.maintainGroup(node);
  }

  /**
   * Sleeps until an early election could be due, because wake-ups dominate an idle node's CPU time.
   */
  private Duration computeActiveDelay(RaftNode<R> node) {
    return membership.isChangingVoters()
        ? STEP_INTERVAL
        : Comparators.max(STEP_INTERVAL, earlyElection.computeIdleTime(node));
  }

  private void clearAlerts() {
    lastLeaderNanos = System.nanoTime();
    alerts.clearAlert(WAITING_ALERT, group.name());
    if (stateMachine.findCorruption().isEmpty()
        || replica.getStatus(false).getPhase() == Phase.RETIRED) {
      alerts.clearAlert(FAILED_ALERT, group.name());
    }
  }

  /** Asks the placed nodes, this replica's voters, and any voters that their answers add. */
  private GroupSurvey queryVoters(RaftNode<R> node) {
    Set<Endpoint> nodes = new LinkedHashSet<>(group.getPlacement());
    nodes.add(context.listenAddress());
    List<String> voterIds = node.listVoterIds();
    if (voterIds.size() <= 1) {
      nodes.addAll(listKnownNodes());
    }
    return GroupSurvey.queryNodesAndVoters(context.transport(), nodes, group.index());
  }

  private GroupSurvey queryNodes(Collection<Endpoint> nodes) {
    return GroupSurvey.queryNodes(context.transport(), nodes, group.index());
  }

  private void stopNode() {
    RaftNode<R> node = replica.getNode();
    replica.setNode(null);
    if (node != null) {
      node.stopNode();
    }
  }

  private void reportFailure(StateMachineDriver.Failure failure) {
    replica.setFailed(true);
    stateMachineFailed |= failure.reopenRequired();
    alerts.raiseAlert(
        FAILED_ALERT,
        group.name(),
        "The replica of %s on %s stopped: %s. It will retry."
            .formatted(group.name(), context.name(), failure.message()));
  }

  private void reportWaiting(String condition) {
    long delayNanos = group.settings().electionTimeout().toNanos() * ALERT_DELAY_ELECTION_TIMEOUTS;
    if (System.nanoTime() - lastLeaderNanos > delayNanos) {
      alerts.raiseAlert(
          WAITING_ALERT,
          group.name(),
          "The replica of %s on %s waits for %s. Only if replicas are lost for good, run 'wimbrel metadata recover'."
              .formatted(group.name(), context.name(), condition));
    }
  }
}
