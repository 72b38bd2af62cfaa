package io.wimbrel.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.ReplicaStatus.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running SOFAJRaft node. It exchanges no messages until it is activated. Thread-safe. */
final class RaftNode<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftNode.class);

  private final RaftGroup group;
  private final ReplicaFile replicaFile;
  private final StateMachineDriver<R> driver;
  private final PeerStreams streams;
  private final NodeImpl node;
  private final RaftLogStorage logStorage;
  private final LogManager logManager;
  private final SnapshotVerifier verifier;
  private final LogExporter logExporter;
  private volatile long lastLeaderMessageNanos;

  /** No intact voter can replace this corrupt leader, so its state is the best that remains. */
  private volatile boolean corruptTransferAllowed;

  RaftNode(RaftGroup group, ReplicaFile replicaFile, StateMachineDriver<R> driver)
      throws IOException {
    this.group = group;
    this.replicaFile = replicaFile;
    this.driver = driver;
    verifier = new SnapshotVerifier(driver, this::openSnapshot);
    lastLeaderMessageNanos = System.nanoTime() - group.settings().electionTimeout().toNanos();
    var options = new RaftNodeOptions(group);
    options.setFsm(driver);
    options.setInitialConf(createConfiguration(replicaFile.getRecord().getInitialVoterIdsList()));
    streams = options.getStreams();
    logStorage = options.getLogStorage();
    ReplicaPaths paths = group.getPaths();
    for (Path directory : List.of(paths.log(), paths.vote(), paths.snapshots())) {
      DurableFiles.createDirectories(directory);
    }
    PeerId peerId = PeerId.parsePeer(replicaFile.getRecord().getReplicaId());
    NodeManager.getInstance().addAddress(peerId.getEndpoint());
    node = new NodeImpl(group.name(), peerId);
    driver.setNodeInitialized(false);
    boolean initialized = false;
    try {
      initialized = node.init(options);
    } finally {
      if (!initialized) {
        // Releases the threads and the log's lock, so that a later attempt can succeed.
        NodeInternals.detachUnstartedLogManager(node);
        stopNode();
      }
    }
    if (!initialized) {
      throw new IOException(
          "cannot open the Raft log in " + paths.root() + "; the process log has the cause");
    }
    driver.setNodeInitialized(true);
    logManager = NodeInternals.getLogManager(node);
    // The library's index also covers entries without a command, but rises after the response.
    logExporter =
        new LogExporter(
            logStorage,
            () ->
                Math.max(node.getLastAppliedLogIndex(), driver.getStateMachine().getAppliedIndex()),
            driver::getSnapshotIndex);
  }

  LogExporter getLogExporter() {
    return logExporter;
  }

  boolean isLogDamaged() {
    return logStorage.isDamaged();
  }

  boolean isStateCorrupt() {
    return driver.getStateMachine().findCorruption().isPresent();
  }

  SnapshotVerifier getVerifier() {
    return verifier;
  }

  /** Reads the entries that a rebuild would apply. */
  void verifyUnappliedEntries() {
    long lastIndex = logManager.getLastLogIndex(true);
    long firstIndex =
        Math.max(logManager.getFirstLogIndex(), driver.getStateMachine().getAppliedIndex() + 1);
    try {
      for (long index = firstIndex; index <= lastIndex; index++) {
        logStorage.readIntactEntry(index);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void activateNode() {
    logStorage.clearDamage();
    streams.enableStreams(() -> replicaFile.getRecord().getFence());
    driver.setLeadingAllowed(true);
  }

  boolean isActive() {
    return streams.isEnabled();
  }

  boolean isLeader() {
    return driver.getLeadingTerm() != 0 && node.isLeader(false);
  }

  Duration getLeaderSilence() {
    return node.isLeader(false)
        ? Duration.ZERO
        : Duration.ofNanos(System.nanoTime() - lastLeaderMessageNanos);
  }

  LeaderActivity getLeaderActivity() {
    return streams.getLeaderActivity();
  }

  boolean hasLeader() {
    return node.getLeaderId() != null;
  }

  StateMachineDriver.@Nullable Failure getFailure() {
    return driver.getFailure();
  }

  CompletableFuture<R> proposeCommand(byte[] command) {
    requireVoter();
    StateMachineDriver<R>.Proposal proposal = driver.new Proposal();
    node.apply(new Task(ByteBuffer.wrap(command), proposal, driver.getLeadingTerm()));
    return proposal.result.thenApply(result -> {
      requireVoter();
      return result;
    });
  }

  /** A startup check does not ask a leader that is being removed, so it must confirm nothing. */
  private void requireVoter() {
    if (!getConfiguration().getConf().contains(node.getServerId())) {
      throw group.createUnavailableError("it is being removed from the voters");
    }
  }

  /** Appends an entry that the state machine never sees. */
  void appendEmptyEntry() {
    node.apply(new Task(ByteBuffer.allocate(0), null));
  }

  /** Runs one ReadIndex round. */
  CompletableFuture<Void> confirmLeadership() {
    var result = new CompletableFuture<Void>();
    long term = driver.getLeadingTerm();
    // The library's own timeout would start a timer thread that wakes every millisecond.
    node.readIndex(
        new byte[0],
        new ReadIndexClosure(-1) {
          @Override
          public void run(com.alipay.sofa.jraft.Status status, long index, byte[] context) {
            createClosure(result).run(status);
          }
        });
    return result.thenRun(() -> {
      requireVoter();
      // The library counts a failed batch as applied, and asks only the new voters during a change.
      if (term == 0 || driver.getLeadingTerm() != term || !getConfiguration().isStable()) {
        throw group.createUnavailableError("leadership or membership is changing");
      }
    });
  }

  List<String> listVoterIds() {
    return listVoterIds(getConfiguration());
  }

  private List<String> listVoterIds(ConfigurationEntry configuration) {
    return configuration.isEmpty()
        ? replicaFile.getRecord().getInitialVoterIdsList()
        : formatVoterIds(configuration.listPeers());
  }

  private static List<String> formatVoterIds(Collection<PeerId> peers) {
    return peers.stream().map(PeerId::toString).sorted().toList();
  }

  /** Returns the nodes whose voters answer this leader. */
  List<Endpoint> listResponsiveVoters() {
    return node.listAlivePeers().stream()
        .map(peer -> ReplicaStatuses.getAddress(peer.toString()))
        .toList();
  }

  /** New replicas receive the log as non-voters, and become voters once they have caught up. */
  CompletableFuture<Void> changeVoters(List<String> voterIds) {
    var result = new CompletableFuture<Void>();
    node.changePeers(createConfiguration(voterIds), createClosure(result));
    return result;
  }

  void restartStalledReplicators() {
    for (String peerId : streams.takeStalledPeers()) {
      if (NodeInternals.restartReplicator(node, PeerId.parsePeer(peerId))) {
        LOGGER.warn("Restarted the stalled replication of {} to {}", group.name(), peerId);
      }
    }
  }

  boolean transferLeadership(String replicaId) {
    var status = node.transferLeadershipTo(PeerId.parsePeer(replicaId));
    LOGGER.info("Transferring leadership of {} to {}: {}", group.name(), replicaId, status);
    return status.isOk();
  }

  /**
   * On a corrupt replica, transfers any leadership to the most advanced of intactVoters. If each
   * would need a snapshot first, it may send its own, in which most records are readable.
   */
  void transferToIntactVoter(List<ReplicaStatus> intactVoters) {
    Optional<ReplicaStatus> successor =
        ReplicaStatuses.findMostAdvanced(intactVoters)
            .filter(
                voter -> voter.getLastPosition().getIndex() >= logManager.getFirstLogIndex() - 1);
    corruptTransferAllowed = successor.isEmpty();
    if (successor.isPresent()
        && isLeader()
        && !transferLeadership(successor.get().getReplicaId())) {
      // The library refuses a transfer during a change of voters, which may await this snapshot.
      NodeInternals.stepDown(
          node, new com.alipay.sofa.jraft.Status(RaftError.EIO, "its state is corrupt"));
    }
  }

  boolean canSendSnapshot() {
    return corruptTransferAllowed || !isStateCorrupt();
  }

  /** Starts an election without waiting for the election timeout. */
  void startElection() {
    String replicaId = replicaFile.getRecord().getReplicaId();
    var request =
        TimeoutNowRequest.newBuilder()
            .setGroupId(group.name())
            .setServerId(replicaId)
            .setPeerId(replicaId)
            .setTerm(NodeInternals.getTerm(node));
    handleRequest(request.build(), _ -> {});
  }

  /** Returns whether the log has outgrown its limit. */
  boolean needsSnapshot() {
    // Truncating while a peer catches up would make it need another snapshot, without end.
    // The backup would need a full copy.
    int multiplier =
        streams.isPeerCatchingUp(driver.getSnapshotIndex())
                || (isLeader() && logExporter.isReaderBehind())
            ? 16
            : 1;
    return driver.getBytesSinceSnapshot() >= multiplier * group.settings().snapshotLogBytes();
  }

  /** Saves a snapshot, and truncates the log up to the previous one. */
  CompletableFuture<Void> saveSnapshot() {
    var result = new CompletableFuture<Void>();
    node.snapshot(createClosure(result));
    return result;
  }

  /** Returns the latest snapshot, whose files remain until the reader is closed. */
  SnapshotReader openSnapshot() {
    return Objects.requireNonNull(
        NodeInternals.getSnapshotExecutor(node).getSnapshotStorage().open());
  }

  void describeNode(ReplicaStatus.Builder status, boolean syncLog) {
    LogId lastId = logManager.getLastLogId(syncLog);
    ConfigurationEntry configuration = getConfiguration();
    status
        .setPhase(isActive() ? Phase.ACTIVE : Phase.WAITING)
        .setLeader(isLeader())
        .setLeaderSilenceMs(getLeaderSilence().toMillis())
        .setTerm(NodeInternals.getTerm(node))
        .setLeaderId(Objects.toString(node.getLeaderId(), ""))
        .setLastPosition(ReplicaStatuses.createPosition(lastId.getTerm(), lastId.getIndex()))
        .setAppliedIndex(node.getLastAppliedLogIndex())
        .addAllVoterIds(listVoterIds(configuration))
        .setJointConfiguration(!configuration.isStable())
        .setLogDamaged(isLogDamaged())
        .setStateCorrupt(isStateCorrupt());
    if (!configuration.isStable()) {
      status
          .addAllOldVoterIds(formatVoterIds(configuration.getOldConf().getPeers()))
          .addAllNewVoterIds(formatVoterIds(configuration.getConf().getPeers()));
    }
  }

  /** Answers a peer's request. Every type except an append may block. */
  void handleRequest(Message request, Consumer<Message> responder) {
    if (request instanceof GetFileRequest file
        && !(corruptTransferAllowed && isStateCorrupt())
        && !verifier.awaitVerification(file.getReaderId())) {
      // The receiver repeats a request without limit after EAGAIN.
      responder.accept(
          RaftMessages.createError("the snapshot is being verified").toBuilder()
              .setErrorCode(RaftError.EAGAIN.getNumber())
              .build());
      return;
    }
    if (!(request instanceof RequestVoteRequest vote && vote.getPreVote())) {
      lastLeaderMessageNanos = System.nanoTime();
    }
    if (request instanceof AppendEntriesRequest append) {
      getLeaderActivity().recordAppend(append.getTerm(), System.nanoTime());
    }
    new FencedRequest(node, replicaFile.getRecord(), responder).handleRequest(request);
  }

  /** Returns once the log is closed and the state machine gets no more calls. */
  void stopNode() {
    node.shutdown();
    try {
      node.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    logStorage.shutdown();
    streams.finishStreams();
    driver.setLeadingAllowed(false);
    verifier.close();
  }

  private ConfigurationEntry getConfiguration() {
    return logManager.getConfiguration(Long.MAX_VALUE);
  }

  private Closure createClosure(CompletableFuture<Void> result) {
    return status -> {
      if (status.isOk()) {
        result.complete(null);
      } else {
        result.completeExceptionally(group.createUnavailableError(status.toString()));
      }
    };
  }

  private static Configuration createConfiguration(List<String> voterIds) {
    return new Configuration(voterIds.stream().map(PeerId::parsePeer).toList());
  }
}
