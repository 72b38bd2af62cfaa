package io.wimbrel.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The log positions at which a leader's peers are receiving entries. Thread-safe. */
final class PeerProgress {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  private record Append(long previousLogIndex, long timeNanos) {}

  private final Map<String, Append> lastAppendsByPeer = new ConcurrentHashMap<>();

  /** A peer answers EBUSY while it saves a snapshot, and needs the entries afterwards. */
  void recordResponse(Message request, @Nullable Message response, long nowNanos) {
    boolean accepted = response instanceof AppendEntriesResponse result && result.getSuccess();
    boolean busy =
        response instanceof ErrorResponse error
            && error.getErrorCode() == RaftError.EBUSY.getNumber();
    if ((accepted || busy)
        && request instanceof AppendEntriesRequest append
        && append.getEntriesCount() > 0) {
      lastAppendsByPeer.put(append.getPeerId(), new Append(append.getPrevLogIndex(), nowNanos));
    }
  }

  /** Returns whether a peer that answered recently still needs entries up to logIndex. */
  boolean isPeerBehind(long logIndex, long nowNanos) {
    return lastAppendsByPeer.values().stream()
        .anyMatch(append ->
            append.previousLogIndex() < logIndex
                && nowNanos - append.timeNanos() < CATCH_UP_TIMEOUT.toNanos());
  }
}
