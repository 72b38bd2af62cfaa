package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.MarkedChunks;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A new leader with one worker. A chunk with three pieces is safe. */
class ReadGateTest extends CoordinatorTestBase {
  ReadGateTest() {
    super(Map.of("min_upload_pieces", 3));
  }

  @Test
  void offersEveryChunkAtRiskAtOnce() {
    fixture.putFile("a", 500, 1, 2, 3);
    fixture.updateHosts(status -> status.setOnline(false), 3);

    assertThat(pollShard(1000).getRefill().getHealthsList()).hasSize(500);
    assertThat(pollShard(0).getUrgentChunkCount()).isEqualTo(500);
  }

  @Test
  void offersFourSafeChunksPerWorkerAndMoreAfterEachCommit() {
    fixture.putFile("a", 500, 1, 2, 3, 4);
    assertThat(pollShard(1000).getRefill().getHealthsList()).hasSize(4);
    assertThat(pollShard(1000).getRefill().getHealthsList()).isEmpty();
    poll.setWorkerCount(3);
    assertThat(pollShard(1000).getRefill().getHealthsList()).hasSize(8);

    for (int chunkIndex = 0; chunkIndex < 12; chunkIndex++) {
      beginRepair(createBegin(chunkIndex, 4));
      var attempt = createReplacement(4, 5);
      attempt.getCommitBuilder().setChunkIndex(chunkIndex).setChunkId(chunkIndex + 1);
      commitAttempt(attempt);
    }
    assertThat(pollShard(1000).getRefill().getHealthsList()).hasSize(24);
  }

  @Test
  void offersLeasedChunksAgainAndOthersAfterTwentySeconds() {
    fixture.putFile("a", 500, 1, 2, 3, 4);
    MarkedChunks refill = pollShard(1000).getRefill();
    refill.getChunkIndexesList().forEach(index -> beginRepair(createBegin(index, 4)));
    poll.addAllReleasedMarkIds(refill.getMarkIdsList());
    assertThat(pollShard(1000).getRefill().getChunkIndexesList())
        .isEqualTo(refill.getChunkIndexesList());

    for (int stepIndex = 0; stepIndex < 4; stepIndex++) {
      assertThat(pollShard(1000).getRefill().getHealthsList()).isEmpty();
      timeNanos += Duration.ofSeconds(5).toNanos();
    }
    assertThat(pollShard(1000).getRefill().getHealthsList()).hasSize(4);
  }

  @Test
  void queuedChunksDoNotWithholdAWorseOne() {
    fixture.putFile("a", 500, 1, 2, 3, 4);
    pollShard(1000);
    fixture.putFileWithIds("b", 1000, 1, 1, 2, 3);

    assertThat(pollShard(1).getRefill().getHealthsList()).containsExactly(3);
  }
}
