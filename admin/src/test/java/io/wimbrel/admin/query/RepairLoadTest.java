package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.ErasureCode;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.v1.HostLinkRates;
import io.wimbrel.protocol.v1.RepairBottleneck;
import io.wimbrel.protocol.v1.RepairFlow;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairLoadTest {
  private static final ClusterConfig CONFIG =
      ConfigFiles.createStandaloneConfig(Map.of("erasure_code", "reed_solomon"));
  private static final RepairModel MODEL = new RepairModel(CONFIG, 1e5);

  /** 100 hosts send 720 usable pieces per second, which rebuild 216. */
  private final RepairFlow.Builder flow =
      RepairFlow.newBuilder()
          .setBottleneck(RepairBottleneck.REPAIR_BOTTLENECK_HOST_UPLINKS)
          .setHostLinks(HostLinkRates.newBuilder().setUplinkBytesPerS(1_000_000));

  @Test
  void alertsWhenProvenChurnExceedsTheLinks() {
    RepairLoad load = computeLoad(432, 0);

    assertThat(load.repairLoad()).isCloseTo(2, withinPercentage(2));
    assertThat(load.findProblem(300).orElseThrow()).contains("host_uplinks", "add hosts");
    assertThat(load.findProblem(50)).isEmpty();
  }

  @Test
  void raisesNoAlertBelowCapacityOrWithoutBacklog() {
    assertThat(computeLoad(150, 0).findProblem(140)).isEmpty();
    flow.setBottleneck(RepairBottleneck.REPAIR_BOTTLENECK_NONE);
    assertThat(computeLoad(450, 0).findProblem(300)).isEmpty();
  }

  @Test
  void usesTheLeastOfLinksLimitAndMeasuredRate() {
    assertThat(computeLoad(30, 1_300_000).repairLoad()).isCloseTo(10, withinPercentage(2));
    flow.setSaturatedPiecesPerS(60);
    assertThat(computeLoad(30, 0).repairLoad()).isEqualTo(0.5);
    flow.setSaturatedPiecesPerS(0);
    assertThat(computeLoad(30, 0).repairLoad()).isEqualTo(100);
  }

  @Test
  void reportsNoLoadUntilTheCapacityIsKnown() {
    flow.clearHostLinks();

    assertThat(computeLoad(30, 0).repairLoad()).isNull();
    assertThat(computeLoad(0, 0).repairLoad()).isZero();
  }

  @Test
  void computesTheRepairsThatChurnNeedsAtTheDefaultThreshold() {
    assertThat(MODEL.computeRepairsPerS(300_000_000, 0.03 / 3600))
        .isCloseTo(24_150, withinPercentage(0.1));
  }

  @ParameterizedTest
  @CsvSource({"product_matrix, 29", "product_matrix, 27", "product_matrix, 20", "reed_solomon, 27"})
  void downloadsAsMuchAsTheSmallestPlanOfTheCode(String codeName, int threshold) {
    ClusterConfig config =
        ConfigFiles.createStandaloneConfig(
            Map.of("erasure_code", codeName, "repair_threshold", threshold));
    int length = config.dataPieces() * config.pieceBytes();
    ErasureScheme scheme = config.toErasureScheme();
    ErasureCode code =
        ChunkCodes.getCode(ChunkCodes.selectCode(config.erasureCode(), scheme, length), scheme);
    PieceLayout layout = code.createLayout(length);
    long liveMask = (1L << threshold) - 1;

    DownloadPlan plan =
        code.planRepair(
            layout,
            new RepairGoal(((1L << config.totalPieces()) - 1) & ~liveMask),
            liveMask,
            (_, frames) -> layout.countBytes(frames));

    assertThat(new RepairModel(config, config.pieceBytes()).getDownloadBytes())
        .isCloseTo(
            Objects.requireNonNull(plan).runs().stream().mapToLong(layout::getRunBytes).sum(),
            withinPercentage(3));
  }

  @Test
  void plansLinksThatSustainExactlyTheGivenChurn() {
    ChurnQuery.Result demand =
        ChurnQuery.planCluster(CONFIG, new ChurnQuery.Assumptions(5000, 2000.0, null, null, 3.0));
    ChurnQuery.Result supply =
        ChurnQuery.planCluster(
            CONFIG,
            new ChurnQuery.Assumptions(5000, 2000.0, demand.requiredUplinkMbit(), null, null));

    assertThat(demand.maxChurnPercentPerHour()).isNull();
    assertThat(Objects.requireNonNull(supply.maxChurnPercentPerHour()))
        .isCloseTo(3, withinPercentage(0.1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ChurnQuery.Assumptions(5000, 2000.0, Double.NaN, null, null))
        .withMessageContaining("--uplink-mbit");
  }

  private RepairLoad computeLoad(double churnPiecesPerS, long limitBytesPerS) {
    return RepairLoad.fromFlow(
        flow.setChurnPiecesPerS(churnPiecesPerS).build(), MODEL, 100, limitBytesPerS);
  }
}
