package io.wimbrel.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds followers that are behind and yet get only heartbeats. SOFAJRaft's replicator stays in that
 * state forever when a probe is rejected just after a snapshot transfer began. Thread-safe.
 */
final class ReplicationWatchdog {
  private final Map<String, Integer> pendingCountByPeer = new HashMap<>();
  private final Map<String, Long> stalledSinceNanosByPeer = new HashMap<>();

  /** Observes a request that is about to be sent. */
  synchronized void recordRequest(Message request, CompletableFuture<?> response, long nowNanos) {
    if (request instanceof InstallSnapshotRequest install) {
      recordTransfer(install.getPeerId(), response);
    } else if (request instanceof AppendEntriesRequest append) {
      String peerId = append.getPeerId();
      // A probe has empty data; a heartbeat has none.
      if (append.hasData() || append.getEntriesCount() > 0) {
        recordTransfer(peerId, response);
      } else if (append.getPrevLogIndex() < append.getCommittedIndex()
          && !pendingCountByPeer.containsKey(peerId)) {
        stalledSinceNanosByPeer.putIfAbsent(peerId, nowNanos);
      } else {
        stalledSinceNanosByPeer.remove(peerId);
      }
    }
  }

  /** Returns, and forgets, the followers that have been stalled for longer than timeout. */
  synchronized List<String> takeStalledPeers(long nowNanos, Duration timeout) {
    List<String> peerIds =
        stalledSinceNanosByPeer.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() > timeout.toNanos())
            .map(Map.Entry::getKey)
            .toList();
    peerIds.forEach(stalledSinceNanosByPeer::remove);
    return peerIds;
  }

  private void recordTransfer(String peerId, CompletableFuture<?> response) {
    stalledSinceNanosByPeer.remove(peerId);
    pendingCountByPeer.merge(peerId, 1, Integer::sum);
    var _ = response.whenComplete((_, _) -> finishTransfer(peerId));
  }

  private synchronized void finishTransfer(String peerId) {
    pendingCountByPeer.computeIfPresent(peerId, (_, count) -> count == 1 ? null : count - 1);
  }
}
