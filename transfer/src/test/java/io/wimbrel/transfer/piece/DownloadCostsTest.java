package io.wimbrel.transfer.piece;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.ErasureCode;
import io.wimbrel.codec.FrameRun;
import io.wimbrel.codec.FrameSets;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.protocol.link.TrafficClass;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadCostsTest {
  private static final ErasureCode CODE = ProductMatrixCode.INSTANCE;
  private static final int CHUNK_BYTES = 7_864_320;
  private static final PieceLayout LAYOUT = CODE.createLayout(CHUNK_BYTES);
  private static final long DATA_MASK = (1L << 10) - 1;
  private static final long ALL_MASK = (1L << 30) - 1;
  private static final long SOURCE_MASK = (1L << 19) - 1;
  private static final RepairGoal GOAL = new RepairGoal(1L << 19, List.of(40, 41, 42, 43), 1);

  @ParameterizedTest
  @CsvSource({"true, 115, 0", "true, 150, 1", "false, 210, 0", "false, 500, 1"})
  void readDecodesOnlyIfThatIsClearlyFaster(boolean surveyed, long slowMs, long expectedMask) {
    var costs =
        createCosts(
            new DownloadCosts.Sources(ALL_MASK, 0, surveyed, 0, DATA_MASK),
            (index, _) -> {
              long nanos =
                  TimeUnit.MILLISECONDS.toNanos(index == 0 ? slowMs : index < 10 ? 60 : 90);
              return new HostSurvey.Prediction(nanos, nanos, nanos, nanos, 0);
            });

    DownloadPlan plan = requireNonNull(CODE.planRead(LAYOUT, 0, CHUNK_BYTES, ALL_MASK, costs));

    assertThat(plan.targetMask()).isEqualTo(expectedMask);
  }

  @Test
  void repairUsesDistantSourcesLikeNearOnes() {
    DownloadPlan plan =
        planRepair(
            0,
            (index, byteCount) -> {
              long linkNanos = 100L * byteCount;
              long nanos = linkNanos + (index < 9 ? TimeUnit.SECONDS.toNanos(1) : 0);
              return new HostSurvey.Prediction(nanos, nanos, nanos, linkNanos, 0);
            });

    assertThat(plan.targetMask()).isEqualTo(1L << 40);
  }

  @Test
  void urgentRepairSkipsAnIdleSlowSourceInsteadOfOneWithAShortBacklog() {
    DownloadPlan plan =
        planRepair(
            0,
            (index, byteCount) -> {
              long linkNanos = (index == 0 ? 125L : 20L) * byteCount;
              long backlogNanos = index == 0 ? 0 : TimeUnit.MILLISECONDS.toNanos(200);
              long nanos = linkNanos + backlogNanos;
              return new HostSurvey.Prediction(nanos, nanos, linkNanos, linkNanos, backlogNanos);
            });

    assertThat(FrameRun.getPieceMask(plan.runs())).isEqualTo(SOURCE_MASK & ~1);
  }

  @Test
  void repairWithoutSurveyTakesContributionsAlthoughRoundTripsDominate() {
    var costs =
        createCosts(
            new DownloadCosts.Sources(SOURCE_MASK, SOURCE_MASK, false, 0, 0),
            (_, byteCount) -> {
              long nanos = TimeUnit.MILLISECONDS.toNanos(20) + 8L * byteCount;
              return new HostSurvey.Prediction(nanos, 0, 0, nanos, 0);
            });

    DownloadPlan plan =
        requireNonNull(CODE.planRepair(LAYOUT, new RepairGoal(7L << 27), SOURCE_MASK, costs));

    assertThat(Long.bitCount(plan.sourceMask())).isEqualTo(16);
  }

  @Test
  void repairAvoidsSourcesThatHaveNotAnswered() {
    DownloadPlan plan =
        planRepair(0b111, (_, bytes) -> new HostSurvey.Prediction(bytes, bytes, bytes, bytes, 0));

    assertThat(FrameRun.getPieceMask(plan.runs())).isEqualTo(SOURCE_MASK & ~0b111);
    assertThat(plan.targetMask()).isEqualTo(0b111L << 40);
  }

  private static DownloadPlan planRepair(long unansweredMask, DownloadCosts.Predictor predictor) {
    var sources = new DownloadCosts.Sources(SOURCE_MASK, SOURCE_MASK, true, unansweredMask, 0);
    return requireNonNull(
        CODE.planRepair(LAYOUT, GOAL, SOURCE_MASK, createCosts(sources, predictor)));
  }

  private static DownloadCosts createCosts(
      DownloadCosts.Sources sources, DownloadCosts.Predictor predictor) {
    return new DownloadCosts(
        LAYOUT, new FrameSets(30), sources, predictor, TrafficClass.URGENT_REPAIR, new Random(1));
  }
}
