package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplicationWatchdogTest {
  private static final Duration TIMEOUT = Duration.ofNanos(10);

  private final ReplicationWatchdog watchdog = new ReplicationWatchdog();

  @Test
  void reportsLaggingFollowerOnceAfterItsLastTransferEnded() {
    var transfer = new CompletableFuture<Void>();
    watchdog.recordRequest(createAppend(3).setData(ByteString.EMPTY).build(), transfer, 0);
    recordHeartbeat(3, 1);
    assertThat(watchdog.takeStalledPeers(100, TIMEOUT)).isEmpty();
    transfer.complete(null);
    recordHeartbeat(3, 100);
    recordHeartbeat(3, 105);
    assertThat(watchdog.takeStalledPeers(110, TIMEOUT)).isEmpty();
    assertThat(watchdog.takeStalledPeers(111, TIMEOUT)).containsExactly("follower");
    assertThat(watchdog.takeStalledPeers(200, TIMEOUT)).isEmpty();
  }

  @Test
  void ignoresIdleFollowerThatHasAllCommittedEntries() {
    recordHeartbeat(3, 0);
    recordHeartbeat(5, 1);
    assertThat(watchdog.takeStalledPeers(100, TIMEOUT)).isEmpty();
  }

  private void recordHeartbeat(long previousIndex, long nowNanos) {
    watchdog.recordRequest(
        createAppend(previousIndex).build(), new CompletableFuture<>(), nowNanos);
  }

  private static AppendEntriesRequest.Builder createAppend(long previousIndex) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("test")
        .setServerId("leader")
        .setPeerId("follower")
        .setTerm(1)
        .setPrevLogTerm(1)
        .setPrevLogIndex(previousIndex)
        .setCommittedIndex(5);
  }
}
