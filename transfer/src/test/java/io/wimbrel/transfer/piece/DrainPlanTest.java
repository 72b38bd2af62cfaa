package io.wimbrel.transfer.piece;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.ErasureCode;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.FrameRun;
import io.wimbrel.codec.FrameSets;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.codec.ReedSolomon;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.protocol.link.TrafficClass;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Piece 0 leaves a draining host, and each other host has four pieces queued. */
class DrainPlanTest {
  private static final long ALL_MASK = (1L << 30) - 1;

  @ParameterizedTest
  @CsvSource({"1, 4, true", "20, 4, false", "1, 100, false"})
  void copiesOnlyFromAHostThatIsNeitherSlowNorBusy(
      int slowdownFactor, int queuedPieceCount, boolean copyExpected) {
    for (ErasureCode code :
        List.of(
            ProductMatrixCode.INSTANCE, ReedSolomon.createVectorized(new ErasureScheme(10, 30)))) {
      PieceLayout layout = code.createLayout(7_864_320);
      var costs =
          new DownloadCosts(
              layout,
              new FrameSets(30),
              new DownloadCosts.Sources(ALL_MASK, ALL_MASK, false, 0, 0),
              (index, byteCount) -> {
                long byteNanos = index == 0 ? 100L * slowdownFactor : 100;
                long linkNanos = byteNanos * byteCount;
                long backlogNanos =
                    byteNanos * layout.getSealedBytes() * (index == 0 ? queuedPieceCount : 4);
                return new HostSurvey.Prediction(
                    linkNanos + backlogNanos, 0, 0, linkNanos, backlogNanos);
              },
              TrafficClass.REPAIR,
              new Random(1));

      DownloadPlan plan =
          requireNonNull(code.planRepair(layout, new RepairGoal(1), ALL_MASK, costs));

      assertThat(FrameRun.getPieceMask(plan.runs()) == 1).isEqualTo(copyExpected);
    }
  }
}
