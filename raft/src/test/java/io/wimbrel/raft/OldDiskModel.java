package io.wimbrel.raft;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One random run of a group under lost, delayed and repeated requests, restarts, changes of voters
 * and disk rollbacks. One rollback is in progress at a time.
 */
final class OldDiskModel {
  /** The startup checks that the model compares. */
  enum Check {
    NONE,
    /** Proceeds without one voter, and does not suspend it. */
    NO_SUSPENSION,
    /** Computes the fence from the answers before the suspension. */
    NO_SECOND_SURVEY,
    /** Suspends one voter of any configuration. */
    ANY_GROUP_SIZE,
    PRODUCTION
  }

  private static final int STEP_COUNT = 60;
  private static final int SPARE_NODE_COUNT = 2;
  private static final int MAX_DELAYED_REQUESTS = 3;

  /** This replica keeps the fences of its peers only in memory. */
  private static final int FULL_DISK_INDEX = 0;

  boolean dataLost;
  int startCountWithoutVoter;
  int startCountDuringChange;
  private final Check check;
  private final Random random;
  private final List<ModelReplica> replicas = new ArrayList<>();
  private final List<ModelReplica.Disk> oldDisks = new ArrayList<>();
  private final List<ModelReplica.Request> requests = new ArrayList<>();
  private List<ModelReplica.Entry> committedLog;
  private int nextSpareIndex;
  private int rolledBackIndex;
  private int lastValue;

  // Faults prefer the two ends of the last accepted request; uniform choices rarely lose an entry.
  private int lastSenderIndex;
  private int lastAcceptorIndex;

  OldDiskModel(Check check, int voterCount, long seed) {
    this.check = check;
    random = new Random(seed);
    nextSpareIndex = voterCount;
    List<Integer> voters = IntStream.range(0, voterCount).boxed().toList();
    committedLog = List.of(new ModelReplica.Entry(0, 0, voters, voters));
    for (int index = 0; index < voterCount + SPARE_NODE_COUNT; index++) {
      oldDisks.add(
          new ModelReplica.Disk(
              0, ModelReplica.NO_VOTE, committedLog, RaftFence.getDefaultInstance()));
      replicas.add(new ModelReplica(index, oldDisks.getLast()));
      replicas.getLast().active = true;
    }
  }

  OldDiskModel runSteps() {
    for (int step = 0; step < STEP_COUNT && !dataLost; step++) {
      int index = random.nextInt(nextSpareIndex);
      switch (random.nextInt(8)) {
        case 0 -> oldDisks.set(index, replicas.get(index).copyDisk());
        case 1 -> restartReplica(index);
        case 2 -> restartReplica(lastAcceptorIndex);
        default -> runRaftStep();
      }
      for (ModelReplica replica : replicas) {
        replica.active = replica.active || check == Check.NONE || runStartupCheck(replica);
      }
      limitSuspensions(replicas.get(index));
    }
    return this;
  }

  List<ModelReplica.Entry> getCommittedLog() {
    return committedLog;
  }

  private void restartReplica(int index) {
    ModelReplica.Disk disk = replicas.get(index).copyDisk();
    if (replicas.get(rolledBackIndex).active && random.nextInt(4) > 0) {
      rolledBackIndex = index;
      disk = oldDisks.get(index);
    }
    replicas.set(index, new ModelReplica(index, disk)).active = false;
  }

  private void runRaftStep() {
    List<ModelReplica> leaders = replicas.stream().filter(replica -> replica.leader).toList();
    int choice = random.nextInt(3);
    if (choice == 0 && !requests.isEmpty()) {
      deliverRequest(chooseElement(requests));
    } else if (choice == 1 && !leaders.isEmpty()) {
      appendEntry(chooseElement(leaders));
    } else {
      ModelReplica candidate = replicas.get(random.nextInt(nextSpareIndex));
      // A rejection by any peer tells the candidate that peer's term.
      long peerTerm = replicas.get(random.nextInt(nextSpareIndex)).getStatus().getTerm();
      if (candidate.canRequestVotes()) {
        sendRequest(candidate.startElection((int) peerTerm + 1));
      }
    }
  }

  private void appendEntry(ModelReplica leader) {
    ModelReplica.Entry last = leader.getLog().getLast();
    List<Integer> voters = new ArrayList<>(last.voters());
    boolean committed =
        leader.committedCount == leader.getLog().size()
            && last.term() == leader.getStatus().getTerm();
    // A leader that is being removed accepts no command, and only completes the change.
    if (!voters.contains(leader.index)
        && !(committed && last.isJoint())
        && last.term() == leader.getStatus().getTerm()) {
      return;
    }
    if (committed && !last.isJoint() && nextSpareIndex < replicas.size() && random.nextBoolean()) {
      voters.set(random.nextInt(voters.size()), nextSpareIndex++);
    } else if (committed && !last.isJoint() && random.nextBoolean()) {
      // Removes a voter of three or five, or adds a voter to two or four.
      Integer peerIndex = random.nextInt(nextSpareIndex);
      if (voters.size() % 2 == 1 && peerIndex != leader.index) {
        voters.remove(peerIndex);
      } else if (voters.size() % 2 == 0 && !voters.contains(peerIndex)) {
        voters.add(peerIndex);
      }
    }
    sendRequest(
        leader.appendEntry(++lastValue, voters, committed ? last.voters() : last.oldVoters()));
  }

  private void sendRequest(ModelReplica.Request request) {
    requests.add(request);
    if (requests.size() > MAX_DELAYED_REQUESTS) {
      requests.removeFirst();
    }
    deliverRequest(request);
  }

  private void deliverRequest(ModelReplica.Request request) {
    ModelReplica sender = request.sender();
    for (int index : request.log().getLast().listMembers()) {
      boolean accepted =
          index != sender.index
              && random.nextBoolean()
              && replicas.get(index).handleRequest(request);
      if (accepted) {
        lastSenderIndex = sender.index;
        lastAcceptorIndex = index;
      }
      if (accepted && sender.active && sender.handleAcceptance(request, index)) {
        if (request.vote()) {
          appendEntry(sender);
        } else {
          recordCommit(request.log());
        }
      }
    }
  }

  private void recordCommit(List<ModelReplica.Entry> log) {
    int commonCount = Math.min(log.size(), committedLog.size());
    dataLost |= !log.subList(0, commonCount).equals(committedLog.subList(0, commonCount));
    if (log.size() > commonCount) {
      committedLog = log;
    }
  }

  /** Follows {@link StartupCheck}, with Raft steps between its calls. */
  private boolean runStartupCheck(ModelReplica replica) {
    List<ModelReplica> reachable =
        replicas.stream()
            .limit(nextSpareIndex)
            .filter(peer ->
                peer.index == replica.index
                    || random.nextInt(8) > (peer.index == lastSenderIndex ? 4 : 0))
            .toList();
    GroupSurvey survey = queryReplicas(reachable);
    Optional<RaftFence> nonVoterFence =
        StartupRules.findNonVoterFence(ModelReplica.formatId(replica.index), survey);
    if (nonVoterFence.isPresent()) {
      replica.raiseFence(nonVoterFence.get(), true);
      return true;
    }
    List<Endpoint> missingNodes =
        StartupRules.listMissingNodes(getAddress(replica), survey, List.of(), List.of());
    if (!missingNodes.isEmpty()) {
      Optional<String> voterId =
          check == Check.ANY_GROUP_SIZE && missingNodes.size() == 1
              ? Optional.of(missingNodes.getFirst() + ":1")
              : StartupRules.chooseVoterToSuspend(survey, missingNodes);
      if (voterId.isEmpty()) {
        return false;
      }
      if (check != Check.NO_SUSPENSION) {
        callReplicas(reachable, peer -> peer.suspendedVoters.suspendVoter(voterId.get()));
      }
      GroupSurvey firstSurvey = survey;
      survey = check == Check.NO_SECOND_SURVEY ? survey : queryReplicas(reachable);
      if (!StartupRules.hasSameMembers(firstSurvey, survey)) {
        return false;
      }
      startCountWithoutVoter++;
      if (ReplicaStatuses.findMostAdvanced(survey.listOpenReplicas())
          .orElseThrow()
          .getJointConfiguration()) {
        startCountDuringChange++;
      }
    }
    if (!StartupRules.hasLogAtFence(survey)) {
      return false;
    }
    RaftFence fence = StartupRules.computeFence(survey.listOpenReplicas());
    callReplicas(
        reachable,
        peer ->
            peer.raiseFence(fence, peer.index == replica.index || peer.index != FULL_DISK_INDEX));
    return true;
  }

  private GroupSurvey queryReplicas(List<ModelReplica> reachable) {
    Map<Endpoint, ReplicaStatus> statuses = new LinkedHashMap<>();
    callReplicas(reachable, peer -> statuses.put(getAddress(peer), peer.getStatus()));
    return new GroupSurvey(statuses.keySet(), Set.of(), Set.of(), statuses, 0);
  }

  private void callReplicas(List<ModelReplica> targets, Consumer<ModelReplica> call) {
    for (ModelReplica target : targets) {
      call.accept(target);
      if (random.nextInt(16) == 0) {
        runRaftStep();
      }
    }
  }

  private void limitSuspensions(ModelReplica replica) {
    replica
        .suspendedVoters
        .listUnlimited()
        .forEach((voterId, suspension) ->
            suspension.limitToTerm(
                replicas
                    .get(ReplicaStatuses.getAddress(voterId).port() - 1)
                    .getStatus()
                    .getTerm()));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static Endpoint getAddress(ModelReplica replica) {
    return ReplicaStatuses.getAddress(ModelReplica.formatId(replica.index));
  }
}
