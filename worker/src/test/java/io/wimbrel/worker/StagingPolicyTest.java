package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.transfer.Staging;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagingPolicyTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1})
  void stagesRepairsAndLeavesMetadataReadsForFaults(double backlogProbability) {
    var policy = new StagingPolicy();
    var random = new Random(1);
    int readCount = 0;
    for (int repairCount = 1; repairCount <= 1000; repairCount++) {
      policy.setUrgentChunksWaiting(random.nextDouble() < backlogProbability);
      readCount +=
          switch (policy.chooseStaging(new ActiveRepair(1, Grant.getDefaultInstance(), true, 0))) {
            case COMPLETE -> 2;
            case EARLY_COMMIT -> 3;
            case SAFE_ONLY -> 4;
          };
      assertThat(policy.chooseStaging(new ActiveRepair(1, Grant.getDefaultInstance(), false, 0)))
          .isEqualTo(Staging.COMPLETE);
      assertThat((double) readCount / repairCount).isLessThan(3.5);
    }
    assertThat(readCount).isGreaterThanOrEqualTo(3000);
  }
}
