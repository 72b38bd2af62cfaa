package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PeerProgressTest {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Message APPEND =
      AppendEntriesRequest.newBuilder()
          .setPeerId("node:1:7")
          .setPrevLogIndex(100)
          .addEntries(EntryMeta.getDefaultInstance())
          .buildPartial();
  private static final Message SUCCESS =
      AppendEntriesResponse.newBuilder().setTerm(1).setSuccess(true).build();

  private final PeerProgress progress = new PeerProgress();

  @Test
  void busyPeerRemainsBehind() {
    progress.recordResponse(APPEND, SUCCESS, 0);
    progress.recordResponse(
        APPEND,
        ErrorResponse.newBuilder().setErrorCode(RaftError.EBUSY.getNumber()).build(),
        20 * SECOND_NANOS);

    assertThat(progress.isPeerBehind(101, 25 * SECOND_NANOS)).isTrue();
    assertThat(progress.isPeerBehind(100, 25 * SECOND_NANOS)).isFalse();
  }

  @Test
  void failedPeerIsIgnoredAfterTimeout() {
    progress.recordResponse(APPEND, SUCCESS, 0);
    progress.recordResponse(APPEND, RaftMessages.createError("stopped"), 5 * SECOND_NANOS);
    progress.recordResponse(APPEND, null, 6 * SECOND_NANOS);

    assertThat(progress.isPeerBehind(101, 9 * SECOND_NANOS)).isTrue();
    assertThat(progress.isPeerBehind(101, 11 * SECOND_NANOS)).isFalse();
  }
}
