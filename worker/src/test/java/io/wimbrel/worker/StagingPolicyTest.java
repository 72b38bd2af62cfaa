package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.transfer.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagingPolicyTest {
  private static final int ACTIVE_COUNT = 100;

  @Test
  void rationsPartialCommitsOfPossibleSecondStages() {
    var policy = new StagingPolicy(new ReadBudget());
    var secondStage = new ActiveRepair(1, Grant.newBuilder().setHealth(22).build(), false, 0);
    var unstaged = new ActiveRepair(1, Grant.newBuilder().setHealth(23).build(), false, 0);
    policy.recordCommit(0);
    assertThat(policy.permitsPartialCommit(secondStage, 22, 1)).isFalse();
    assertThat(policy.permitsPartialCommit(unstaged, 22, 1)).isTrue();
    long stalledNanos = Duration.ofSeconds(20).toNanos();
    assertThat(policy.permitsPartialCommit(secondStage, 22, stalledNanos)).isTrue();
    assertThat(policy.permitsPartialCommit(secondStage, 22, stalledNanos + 1)).isFalse();
  }

  @Test
  void repairIsStalledOnceItsWorkerHasCommittedNothingForFiveSeconds() {
    var policy = new StagingPolicy(new ReadBudget());
    var repair = new ActiveRepair(1, Grant.getDefaultInstance(), false, 0);
    long secondNanos = Duration.ofSeconds(1).toNanos();
    assertThat(policy.isStalled(repair, 0, 4 * secondNanos)).isFalse();
    policy.recordCommit(4 * secondNanos);
    assertThat(policy.isStalled(repair, 0, 8 * secondNanos)).isFalse();
    assertThat(policy.isStalled(repair, 0, 9 * secondNanos)).isTrue();
    policy.recordCommit(10 * secondNanos);
    assertThat(policy.isStalled(repair, 0, 10 * secondNanos)).isTrue();
  }

  @Test
  void repairWithFiveSecondPiecesIsStalledAtItsStartUnlessItsWorkerCommits() {
    var policy = new StagingPolicy(new ReadBudget());
    long stallNanos = Duration.ofSeconds(5).toNanos();
    var first = new ActiveRepair(1, Grant.getDefaultInstance(), false, 0);
    assertThat(policy.isStalled(first, stallNanos - 1, 0)).isFalse();
    assertThat(policy.isStalled(first, stallNanos, 0)).isTrue();

    policy.recordCommit(1);
    var second = new ActiveRepair(1, Grant.getDefaultInstance(), false, stallNanos);
    assertThat(policy.isStalled(second, stallNanos, stallNanos)).isFalse();
    assertThat(policy.isStalled(second, stallNanos, stallNanos + 1)).isTrue();
  }

  @Test
  void completeRepairOfAChunkAtRiskCommitsEarlyOnceNoOtherWaits() {
    var policy = new StagingPolicy(new ReadBudget());
    var repair = new ActiveRepair(1, Grant.newBuilder().setHealth(18).build(), true, 0);
    policy.recordCommit(0);
    policy.updateBacklog(true, ACTIVE_COUNT);
    assertThat(policy.chooseStaging(repair)).isEqualTo(Staging.COMPLETE);
    assertThat(policy.permitsPartialCommit(repair, 22, 1)).isFalse();
    policy.updateBacklog(false, ACTIVE_COUNT);
    assertThat(policy.permitsPartialCommit(repair, 22, 1)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0.5, 0", "1, 0", "1, 0.3"})
  void stagesRepairsAndLeavesMetadataReadsForFaults(
      double backlogProbability, double failureProbability) {
    runRepairs(backlogProbability, failureProbability);
  }

  @Test
  void spendsThreeReadsPerRepairOnStaging() {
    assertThat(List.of(runRepairs(0, 0), runRepairs(0.5, 0), runRepairs(1, 0), runRepairs(1, 0.3)))
        .allMatch(readCount -> readCount >= 3000);
  }

  /** Checks the bounds during 1,000 repairs, and returns their reads. */
  private static int runRepairs(double backlogProbability, double failureProbability) {
    var reads = new ReadBudget();
    var policy = new StagingPolicy(reads);
    var random = new Random(1);
    int readCount = 0;
    int stagedCount = 0;
    for (int repairCount = 1; repairCount <= 1000; repairCount++) {
      policy.updateBacklog(random.nextDouble() < backlogProbability, ACTIVE_COUNT);
      int wastedCount = random.nextDouble() < failureProbability ? 1 : 0;
      Staging staging =
          policy.chooseStaging(new ActiveRepair(1, Grant.getDefaultInstance(), true, 0));
      int grantReadCount = wastedCount + 2 + (staging == Staging.EARLY_COMMIT ? 1 : 0);
      IntStream.range(0, grantReadCount).forEach(_ -> reads.chargeRead());
      reads.recordRepair();
      readCount += grantReadCount + (staging == Staging.SAFE_ONLY ? 2 : 0);
      stagedCount += staging == Staging.COMPLETE ? 0 : 1;
      assertThat(policy.chooseStaging(new ActiveRepair(1, Grant.getDefaultInstance(), false, 0)))
          .isEqualTo(Staging.COMPLETE);
      if (repairCount >= 3 * ACTIVE_COUNT) {
        // A crash now would waste one read of each repair in progress.
        assertThat(readCount + ACTIVE_COUNT).isLessThan(4 * repairCount);
      }
    }
    assertThat(stagedCount).isGreaterThanOrEqualTo(300);
    return readCount;
  }
}
