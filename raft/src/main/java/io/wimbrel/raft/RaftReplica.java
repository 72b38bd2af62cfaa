package io.wimbrel.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ReplicaRecord;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A replica's entry points, which outlive restarts of its {@link RaftNode}. Thread-safe. */
final class RaftReplica<R> implements ReplicatedLog<R> {
  private static final int MAX_COMMAND_BYTES = RaftNodeOptions.MAX_PENDING_BYTES / 2;
  private static final int MIN_CHARGED_BYTES =
      RaftNodeOptions.MAX_PENDING_BYTES / RaftNodeOptions.MAX_PENDING_COMMANDS;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROPOSAL_TIMEOUT = Duration.ofMinutes(2);

  private final RaftGroup group;
  private final ReplicaFile file;
  private final ReadIndexBatcher readBatcher;
  private final Semaphore pendingBytes = new Semaphore(RaftNodeOptions.MAX_PENDING_BYTES);
  private final SuspendedVoters suspendedVoters = new SuspendedVoters();

  /** Makes a suspension wait for the requests that were admitted before it. */
  private final ReadWriteLock admissionLock = new ReentrantReadWriteLock();

  private volatile @Nullable RaftNode<R> node;
  private volatile boolean failed;

  RaftReplica(RaftGroup group) {
    this.group = group;
    file = new ReplicaFile(group.getPaths(), group.context().listenAddress());
    readBatcher =
        new ReadIndexBatcher(
            () -> callLeader(RaftNode::confirmLeadership, READ_TIMEOUT), group.executor());
  }

  @Override
  public CompletableFuture<R> proposeCommand(byte[] command) {
    if (command.length == 0 || command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "command must have 1 to %d bytes, but had %d"
                  .formatted(MAX_COMMAND_BYTES, command.length)));
    }
    int chargedBytes = Math.max(command.length, MIN_CHARGED_BYTES);
    if (!pendingBytes.tryAcquire(chargedBytes)) {
      return CompletableFuture.failedFuture(
          group.createUnavailableError("too many pending commands"));
    }
    // The copy keeps a caller's cancellation from skipping the release.
    return callLeader(leader -> leader.proposeCommand(command), PROPOSAL_TIMEOUT)
        .whenComplete((_, _) -> pendingBytes.release(chargedBytes))
        .copy();
  }

  @Override
  public CompletableFuture<Void> awaitReadIndex() {
    return isLeader()
        ? readBatcher.awaitNextRound()
        : CompletableFuture.failedFuture(group.createUnavailableError("not the leader"));
  }

  @Override
  public boolean isLeader() {
    RaftNode<R> current = node;
    return current != null && current.isLeader();
  }

  @Override
  public long getPredecessorEndNanos(long term) {
    return getActiveNode().getLeaderActivity().getPredecessorEndNanos(term, System.nanoTime());
  }

  /** Returns what this replica reports with a vote. */
  Duration getAppendSilence() {
    RaftNode<R> current = node;
    return current == null
        ? Duration.ZERO
        : current.getLeaderActivity().getAppendSilence(System.nanoTime());
  }

  RaftGroup getGroup() {
    return group;
  }

  ReplicaFile getFile() {
    return file;
  }

  @Nullable RaftNode<R> getNode() {
    return node;
  }

  RaftNode<R> getActiveNode() {
    RaftNode<R> current = node;
    if (current == null || !current.isActive()) {
      throw group.createUnavailableError("not active");
    }
    return current;
  }

  /** Returns once the status reports any corruption of the applied state. */
  void verifyState() {
    RaftNode<R> current = node;
    if (current == null) {
      throw group.createUnavailableError("its log is not open");
    }
    current.verifyUnappliedEntries();
    current.getVerifier().verifyState(group.getPaths().verification());
  }

  SuspendedVoters getSuspendedVoters() {
    return suspendedVoters;
  }

  /** Returns once no request of voterId can change this replica's term or log. */
  void suspendVoter(String voterId) {
    admissionLock.writeLock().lock();
    try {
      suspendedVoters.suspendVoter(voterId);
    } finally {
      admissionLock.writeLock().unlock();
    }
  }

  /** Answers a peer's request. Every type except an append may block. */
  void handleRequest(Message request, Consumer<Message> responder) {
    Runnable handler = () -> getActiveNode().handleRequest(request, responder);
    switch (request) {
      case AppendEntriesRequest append ->
          admitRequest(append.getServerId(), append.getTerm(), handler);
      case RequestVoteRequest vote -> admitRequest(vote.getServerId(), vote.getTerm(), handler);
      default -> handler.run();
    }
  }

  private void admitRequest(String senderId, long term, Runnable handler) {
    admissionLock.readLock().lock();
    try {
      if (!suspendedVoters.allowsRequest(senderId, term)) {
        throw group.createUnavailableError(senderId + " is suspended in term " + term);
      }
      handler.run();
    } finally {
      admissionLock.readLock().unlock();
    }
  }

  void setNode(@Nullable RaftNode<R> node) {
    this.node = node;
  }

  void setFailed(boolean failed) {
    this.failed = failed;
  }

  ReplicaStatus getStatus(boolean syncLog) {
    ReplicaRecord record = file.getRecord();
    ReplicaStatus closedStatus =
        ReplicaStatus.newBuilder()
            .setGroupIndex(group.index())
            .setGroupName(group.name())
            .setReplicaId(record.getReplicaId())
            .setPhase(getClosedPhase(record))
            .setSeeded(!record.getInitialized() && DurableFiles.exists(group.getPaths().seed()))
            .addAllInitialVoterIds(record.getInitialVoterIdsList())
            .setFence(record.getFence())
            .build();
    RaftNode<R> current = node;
    if (current == null || current.getFailure() != null || record.hasPendingRebuild()) {
      return closedStatus;
    }
    try {
      ReplicaStatus.Builder status =
          closedStatus.toBuilder().setTimerDelayMicros(group.getTimerDelayMicros());
      current.describeNode(status, syncLog);
      return status.build();
    } catch (IllegalStateException nodeStopped) {
      return closedStatus;
    }
  }

  private Phase getClosedPhase(ReplicaRecord record) {
    if (!record.getRetiredGroupName().isEmpty()) {
      return Phase.RETIRED;
    }
    return failed ? Phase.FAILED : record.getInitialized() ? Phase.STARTING : Phase.EMPTY;
  }

  /** The timeout covers requests that the library drops without a callback while it shuts down. */
  private <T> CompletableFuture<T> callLeader(
      Function<RaftNode<R>, CompletableFuture<T>> call, Duration timeout) {
    RaftNode<R> current = node;
    if (current == null || !current.isLeader()) {
      return CompletableFuture.failedFuture(group.createUnavailableError("not the leader"));
    }
    return CompletableFuture.completedFuture(current)
        .thenCompose(call)
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyComposeAsync(
            error ->
                CompletableFuture.failedFuture(
                    Status.UNAVAILABLE
                        .withDescription(Rpcs.getStatus(error).getDescription())
                        .asRuntimeException()),
            group.executor());
  }
}
