package io.wimbrel.raft;

import com.google.common.collect.Lists;
import io.wimbrel.protocol.v1.LogPosition;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Abstract Raft with joint consensus, behind the production fence and suspension rules. */
final class ModelReplica {
  /** Every entry has the configuration. voters differs from oldVoters during a change. */
  record Entry(int term, int value, List<Integer> voters, List<Integer> oldVoters) {
    List<Integer> listMembers() {
      return Stream.concat(voters.stream(), oldVoters.stream()).distinct().sorted().toList();
    }

    boolean isJoint() {
      return !voters.equals(oldVoters);
    }
  }

  record Disk(int term, int votedFor, List<Entry> log, RaftFence fence) {}

  /** A vote request, or an append that carries the leader's whole log. */
  record Request(ModelReplica sender, boolean vote, int term, List<Entry> log) {}

  static final int NO_VOTE = -1;

  final int index;
  final SuspendedVoters suspendedVoters = new SuspendedVoters();
  boolean active;
  boolean leader;
  int committedCount;
  private int term;
  private int votedFor;
  private List<Entry> log;
  private RaftFence fence;
  private RaftFence storedFence;
  private String leaderId = "";

  /** By replica: the entries acknowledged in this term, or 0 for a vote. Empty on a follower. */
  private final Map<Integer, Integer> acknowledgedCounts = new HashMap<>();

  ModelReplica(int index, Disk disk) {
    this.index = index;
    term = disk.term();
    votedFor = disk.votedFor();
    log = disk.log();
    fence = disk.fence();
    storedFence = fence;
  }

  static String formatId(int index) {
    return "node:" + (index + 1) + ":1";
  }

  Disk copyDisk() {
    return new Disk(term, votedFor, log, storedFence);
  }

  List<Entry> getLog() {
    return log;
  }

  void raiseFence(RaftFence newFence, boolean durable) {
    fence = StartupRules.mergeFences(fence, newFence);
    storedFence = durable ? fence : storedFence;
  }

  boolean canRequestVotes() {
    return active
        && log.getLast().listMembers().contains(index)
        && StartupRules.reachesFence(fence, getPosition(log));
  }

  Request startElection(int minimumTerm) {
    enterTerm(Math.max(term + 1, minimumTerm));
    votedFor = index;
    acknowledgedCounts.put(index, 0);
    return new Request(this, true, term, log);
  }

  Request appendEntry(int value, List<Integer> voters, List<Integer> oldVoters) {
    log =
        Stream.concat(log.stream(), Stream.of(new Entry(term, value, voters, oldVoters))).toList();
    acknowledgedCounts.put(index, log.size());
    return new Request(this, false, term, log);
  }

  /** Returns whether this replica grants the vote or stores the entries. */
  boolean handleRequest(Request request) {
    boolean allowed =
        request.vote()
            ? StartupRules.allowsVote(fence, request.term(), getPosition(request.log()))
            : request.term() >= fence.getTerm();
    if (!active
        || !allowed
        || request.term() < term
        || !suspendedVoters.allowsRequest(formatId(request.sender().index), request.term())) {
      return false;
    }
    if (request.term() > term) {
      enterTerm(request.term());
    }
    if (request.vote()) {
      if (votedFor == NO_VOTE
          && ReplicaStatuses.POSITION_ORDER.compare(getPosition(request.log()), getPosition(log))
              >= 0) {
        votedFor = request.sender().index;
      }
      return votedFor == request.sender().index;
    }
    leader = false;
    leaderId = formatId(request.sender().index);
    acknowledgedCounts.clear();
    if (Collections.indexOfSubList(log, request.log()) != 0) {
      log = request.log();
    }
    return true;
  }

  /** Counts the acceptance of request by peerIndex. Returns whether it has a majority. */
  boolean handleAcceptance(Request request, int peerIndex) {
    if (request.term() != term || acknowledgedCounts.isEmpty() || request.vote() == leader) {
      return false;
    }
    int entryCount = request.vote() ? 0 : request.log().size();
    acknowledgedCounts.merge(peerIndex, entryCount, Math::max);
    Entry configuration = request.log().getLast();
    if (!hasMajority(configuration.voters(), entryCount)
        || !hasMajority(configuration.oldVoters(), entryCount)) {
      return false;
    }
    committedCount = Math.max(committedCount, entryCount);
    // A leader steps down once its own removal is committed.
    leader = request.vote() || configuration.listMembers().contains(index);
    if (!leader) {
      acknowledgedCounts.clear();
    }
    return true;
  }

  ReplicaStatus getStatus() {
    return ReplicaStatus.newBuilder()
        .setReplicaId(formatId(index))
        .setPhase(active ? Phase.ACTIVE : Phase.WAITING)
        .setTerm(term)
        .setLeader(leader)
        .setLeaderId(leader ? formatId(index) : leaderId)
        .setLastPosition(getPosition(log))
        .addAllVoterIds(Lists.transform(log.getLast().listMembers(), ModelReplica::formatId))
        .setJointConfiguration(log.getLast().isJoint())
        .addAllOldVoterIds(Lists.transform(log.getLast().oldVoters(), ModelReplica::formatId))
        .addAllNewVoterIds(Lists.transform(log.getLast().voters(), ModelReplica::formatId))
        .setFence(fence)
        .build();
  }

  private boolean hasMajority(List<Integer> voters, int entryCount) {
    return 2
            * voters.stream()
                .filter(voter -> acknowledgedCounts.getOrDefault(voter, -1) >= entryCount)
                .count()
        > voters.size();
  }

  private void enterTerm(int newTerm) {
    term = newTerm;
    votedFor = NO_VOTE;
    leader = false;
    leaderId = "";
    acknowledgedCounts.clear();
  }

  private static LogPosition getPosition(List<Entry> entries) {
    return ReplicaStatuses.createPosition(entries.getLast().term(), entries.size());
  }
}
