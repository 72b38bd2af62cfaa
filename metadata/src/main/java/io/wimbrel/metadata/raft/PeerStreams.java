package io.wimbrel.metadata.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.RaftMessage;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.TermCheck;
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

  private record StreamKey(String address, boolean checksTerms) {}

  private final RaftGroup group;
  private final Map<String, AcceptedAppend> lastAppendsByAddress = new ConcurrentHashMap<>();
  private final Map<StreamKey, PeerStream> streams = new ConcurrentHashMap<>();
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
    streams.values().forEach(PeerStream::finishStream);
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
    getStream(new StreamKey(address, false))
        .sendRequest(
            RaftMessages.wrapMessage(request).setGroupIndex(group.index()), timeoutMs, response);
  }

  /** Returns whether the replica confirmed term. Callbacks run on the I/O thread. */
  CompletableFuture<Boolean> checkTerm(PeerId replica, long term) {
    var check = TermCheck.newBuilder().setReplicaId(replica.toString()).setTerm(term).build();
    var response = new CompletableFuture<RaftMessage>();
    getStream(new StreamKey(replica.getEndpoint().toString(), true))
        .sendRequest(
            RaftMessage.newBuilder()
                .setGroupIndex(group.index())
                .setType(RaftMessage.Type.TERM_CHECK)
                .setPayload(check.toByteString()),
            group.settings().electionTimeout().toMillis() / 2,
            response);
    return response.handle(
        (message, error) -> error == null && message.getType() == RaftMessage.Type.TERM_CHECK);
  }

  private PeerStream getStream(StreamKey key) {
    return streams.compute(
        key, (_, stream) -> stream == null || stream.isClosed() ? openStream(key) : stream);
  }

  private PeerStream openStream(StreamKey key) {
    Channel channel =
        group.context().transport().getChannel(Endpoint.parse(key.address()), Role.METADATA);
    return new PeerStream(
        () ->
            key.checksTerms()
                ? channel.newCall(
                    RaftServiceGrpc.getCheckTermsMethod(),
                    CallOptions.DEFAULT.withExecutor(Runnable::run))
                : channel.newCall(RaftServiceGrpc.getExchangeMessagesMethod(), CallOptions.DEFAULT),
        group.settings().electionTimeout(),
        group.executor());
  }
}
