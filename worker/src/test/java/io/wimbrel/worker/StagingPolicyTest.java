package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.transfer.Staging;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagingPolicyTest {
  private static final int ACTIVE_COUNT = 100;

  @Test
  void rationsPartialCommitsOfPossibleSecondStages() {
    var policy = new StagingPolicy();
    var secondStage = new ActiveRepair(1, Grant.newBuilder().setHealth(22).build(), false, 0);
    var unstaged = new ActiveRepair(1, Grant.newBuilder().setHealth(23).build(), false, 0);
    policy.recordCommit(0);
    assertThat(policy.permitsPartialCommit(secondStage, 22, 1)).isFalse();
    assertThat(policy.permitsPartialCommit(unstaged, 22, 1)).isTrue();
    long stalledNanos = Duration.ofSeconds(20).toNanos();
    assertThat(policy.permitsPartialCommit(secondStage, 22, stalledNanos)).isTrue();
    assertThat(policy.permitsPartialCommit(secondStage, 22, stalledNanos + 1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0.5, 0", "1, 0", "1, 0.3"})
  void stagesRepairsAndLeavesMetadataReadsForFaults(
      double backlogProbability, double failureProbability) {
    var policy = new StagingPolicy();
    var random = new Random(1);
    int readCount = 0;
    for (int repairCount = 1; repairCount <= 1000; repairCount++) {
      policy.updateBacklog(random.nextDouble() < backlogProbability, ACTIVE_COUNT);
      if (random.nextDouble() < failureProbability) {
        policy.recordWastedRead();
        readCount++;
      }
      readCount +=
          switch (policy.chooseStaging(new ActiveRepair(1, Grant.getDefaultInstance(), true, 0))) {
            case COMPLETE -> 2;
            case EARLY_COMMIT -> 3;
            case SAFE_ONLY -> 4;
          };
      assertThat(policy.chooseStaging(new ActiveRepair(1, Grant.getDefaultInstance(), false, 0)))
          .isEqualTo(Staging.COMPLETE);
      if (repairCount >= 3 * ACTIVE_COUNT) {
        // A crash now would waste one read of each repair in progress.
        assertThat(readCount + ACTIVE_COUNT).isLessThan(4 * repairCount);
      }
    }
    assertThat(readCount).isGreaterThanOrEqualTo(3000);
  }
}
