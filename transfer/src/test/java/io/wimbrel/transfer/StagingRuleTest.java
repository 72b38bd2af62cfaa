package io.wimbrel.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.transfer.StagingRule.Stage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StagingRuleTest {
  private static final int LIVE_HOST_COUNT = 400;
  private static final Stage SAFE_ONLY = new Stage(22, 8);
  private static final Stage COMPLETE = new Stage(30, 0);

  private final StagingRule rule = createRule(27);

  @BeforeEach
  void startEmergency() {
    setAbsentCount(80);
    assertThat(beginRepair(0)).isEqualTo(SAFE_ONLY);
  }

  @Test
  void completesChunksOnceOneHostInTwentyHasLeftSingly() {
    IntStream.rangeClosed(81, 99).forEach(this::setAbsentCount);
    assertThat(beginRepair(1)).isEqualTo(SAFE_ONLY);

    setAbsentCount(100);

    assertThat(beginRepair(2)).isEqualTo(COMPLETE);
  }

  @Test
  void keepsStoppingAtSafetyWhileLargeBacklogShrinks() {
    rule.updateRiskCount(1_000_000);
    assertThat(beginRepair(1)).isEqualTo(SAFE_ONLY);
    IntStream.rangeClosed(81, 100).forEach(this::setAbsentCount);
    rule.updateRiskCount(900_000);
    assertThat(List.of(beginRepair(2), beginRepair(3))).containsOnly(SAFE_ONLY);

    IntStream.rangeClosed(101, 120).forEach(this::setAbsentCount);

    assertThat(beginRepair(4)).isEqualTo(COMPLETE);
  }

  @Test
  void secondMassOutageAndReturningHostsAreNoChurn() {
    setAbsentCount(200);
    IntStream.range(0, 100).forEach(returnedCount -> setAbsentCount(200 - returnedCount));

    assertThat(beginRepair(1)).isEqualTo(SAFE_ONLY);
  }

  @Test
  void churnBeforeAnEmergencyDoesNotCount() {
    IntStream.rangeClosed(81, 150).forEach(this::setAbsentCount);

    assertThat(beginRepair(61)).isEqualTo(SAFE_ONLY);
  }

  @Test
  void completesSafeChunks() {
    assertThat(rule.beginRepair(20, true, 0)).isEqualTo(COMPLETE);
  }

  @Test
  void noStageEndsAboveTheThreshold() {
    assertThat(createRule(21).beginRepair(19, true, 0)).isEqualTo(new Stage(30, 2));
  }

  private static StagingRule createRule(int repairThreshold) {
    return new StagingRule(
        ConfigFiles.createStandaloneConfig(Map.of("repair_threshold", repairThreshold)), 0);
  }

  private Stage beginRepair(int timeS) {
    return rule.beginRepair(19, true, SECONDS.toNanos(timeS));
  }

  private void setAbsentCount(int absentCount) {
    rule.updateHostCounts(LIVE_HOST_COUNT, absentCount);
  }
}
