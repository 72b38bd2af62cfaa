package io.wimbrel.metadata.raft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.grpc.Channel;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.RaftMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends one replica's Raft requests, over one ordered stream per peer. Thread-safe. */
final class PeerStreams {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  private record AcceptedAppend(long previousLogIndex, long timeNanos) {}

  private final RaftGroup group;
  private final Map<String, AcceptedAppend> lastAppendsByAddress = new ConcurrentHashMap<>();
  private final Map<String, PeerStream> streamsByAddress = new ConcurrentHashMap<>();
  private final AtomicInteger snapshotTransferCount = new AtomicInteger();
  private final ReplicationWatchdog watchdog = new ReplicationWatchdog();
  private volatile boolean enabled;

  PeerStreams(RaftGroup group) {
    this.group = group;
  }

  /** Until this call every request fails. */
  void enableStreams() {
    enabled = true;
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
    return snapshotTransferCount.get() > 0
        || lastAppendsByAddress.values().stream()
            .anyMatch(append ->
                append.previousLogIndex() < logIndex
                    && System.nanoTime() - append.timeNanos() < CATCH_UP_TIMEOUT.toNanos());
  }

  /** Runs callback exactly once, on another thread. */
  void sendRequest(String address, Message request, long timeoutMs, InvokeCallback callback) {
    RaftMessage.Type type = RaftMessages.getType(request);
    // The one request without a type is ReadIndex, which a deposed leader tries to forward.
    if (!enabled || type == RaftMessage.Type.ERROR) {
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
        response
            .thenApply(RaftMessages::parseResponse)
            .whenComplete((message, error) -> {
              snapshotTransferCount.addAndGet(-transferCount);
              if (request instanceof AppendEntriesRequest append
                  && append.getEntriesCount() > 0
                  && message instanceof AppendEntriesResponse result
                  && result.getSuccess()) {
                lastAppendsByAddress.put(
                    address, new AcceptedAppend(append.getPrevLogIndex(), System.nanoTime()));
              }
              callback.complete(message, error);
            });
    streamsByAddress
        .compute(
            address,
            (_, stream) -> stream == null || stream.isClosed() ? openStream(address) : stream)
        .sendRequest(
            RaftMessages.wrapMessage(request).setGroupIndex(group.index()), timeoutMs, response);
  }

  private PeerStream openStream(String address) {
    Channel channel =
        group.context().transport().getChannel(Endpoint.parse(address), Role.METADATA);
    return new PeerStream(channel, group.settings().electionTimeout(), group.executor());
  }
}
