package io.wimbrel.raft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import io.grpc.Channel;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.RaftFence;
import io.wimbrel.protocol.v1.RaftMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Sends one replica's Raft requests, over one ordered stream per peer. Thread-safe. */
final class PeerStreams {
  private final RaftGroup group;
  private final PeerProgress progress = new PeerProgress();
  private final Map<String, PeerStream> streamsByAddress = new ConcurrentHashMap<>();
  private final AtomicInteger snapshotTransferCount = new AtomicInteger();
  private final ReplicationWatchdog watchdog = new ReplicationWatchdog();
  private final LeaderActivity leaderActivity = new LeaderActivity();
  private volatile Supplier<RaftFence> fenceSource = RaftFence::getDefaultInstance;
  private volatile boolean enabled;

  PeerStreams(RaftGroup group) {
    this.group = group;
  }

  /** Until this call every request fails. Afterwards, vote requests below the fence fail. */
  void enableStreams(Supplier<RaftFence> newFenceSource) {
    fenceSource = newFenceSource;
    enabled = true;
  }

  LeaderActivity getLeaderActivity() {
    return leaderActivity;
  }

  boolean isEnabled() {
    return enabled;
  }

  void finishStreams() {
    enabled = false;
    streamsByAddress.values().forEach(PeerStream::finishStream);
  }

  List<String> takeStalledPeers() {
    return watchdog.takeStalledPeers(System.nanoTime(), group.settings().electionTimeout());
  }

  /** Returns whether a peer is receiving a snapshot, or entries before logIndex. */
  boolean isPeerCatchingUp(long logIndex) {
    return snapshotTransferCount.get() > 0 || progress.isPeerBehind(logIndex, System.nanoTime());
  }

  /** Runs callback exactly once, on another thread. */
  void sendRequest(String address, Message request, long timeoutMs, InvokeCallback callback) {
    RaftMessage.Type type = RaftMessages.getType(request);
    // The one request without a type is ReadIndex, which a deposed leader tries to forward.
    if (!enabled || type == RaftMessage.Type.ERROR || isVoteBelowFence(request)) {
      group
          .executor()
          .execute(() -> callback.complete(null, group.createUnavailableError("not active")));
      return;
    }
    int transferCount = type == RaftMessage.Type.INSTALL_SNAPSHOT ? 1 : 0;
    snapshotTransferCount.addAndGet(transferCount);
    var response = new CompletableFuture<RaftMessage>();
    watchdog.recordRequest(request, response, System.nanoTime());
    var _ =
        trackLeaderActivity(request, response)
            .thenApply(RaftMessages::parseResponse)
            .whenComplete((message, error) -> {
              snapshotTransferCount.addAndGet(-transferCount);
              progress.recordResponse(request, message, System.nanoTime());
              callback.complete(message, error);
            });
    streamsByAddress
        .compute(
            address,
            (_, stream) -> stream == null || stream.isClosed() ? openStream(address) : stream)
        .sendRequest(
            RaftMessages.wrapMessage(request).setGroupIndex(group.index()), timeoutMs, response);
  }

  /** Returns a future that completes once leaderActivity has recorded the response. */
  private CompletableFuture<RaftMessage> trackLeaderActivity(
      Message request, CompletableFuture<RaftMessage> response) {
    if (request instanceof AppendEntriesRequest append) {
      leaderActivity.recordAppend(append.getTerm(), System.nanoTime());
    } else if (request instanceof RequestVoteRequest vote && !vote.getPreVote()) {
      leaderActivity.recordCandidacy(vote.getTerm());
      return response.thenApply(answer -> {
        if (answer.getType() == RaftMessage.Type.REQUEST_VOTE) {
          leaderActivity.recordVote(
              vote.getTerm(), Duration.ofMillis(answer.getAppendSilenceMs()), System.nanoTime());
        }
        return answer;
      });
    }
    return response;
  }

  private boolean isVoteBelowFence(Message request) {
    return request instanceof RequestVoteRequest vote
        && !StartupRules.reachesFence(
            fenceSource.get(),
            ReplicaStatuses.createPosition(vote.getLastLogTerm(), vote.getLastLogIndex()));
  }

  private PeerStream openStream(String address) {
    Channel channel =
        group.context().transport().getChannel(Endpoint.parse(address), Role.METADATA);
    return new PeerStream(channel, group.settings().electionTimeout(), group.executor());
  }
}
