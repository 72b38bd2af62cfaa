package io.wimbrel.benchmarks.outage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.wimbrel.protocol.v1.ChunkCode;
import org.junit.jupiter.api.Test;

class OutageSimulationTest {
  private static final int PIECE_BYTES = 666_667;

  @Test
  void takesLittleLongerThanTenDownloadsPerChunkWithReedSolomon() {
    OutageResult result = runSimulation(ChunkCode.CHUNK_CODE_REED_SOLOMON, 40, 0);

    double limitMinutes = result.chunksAtRisk() * 10.0 * PIECE_BYTES / (160 * 36.8e6 / 8) / 60;
    assertThat(result.minutesToSafety()).isBetween(0.9 * limitMinutes, 1.3 * limitMinutes);
    assertThat(result.repairs()).isEqualTo(result.chunksAtRisk());
  }

  @Test
  void repeatsRepairsUnderChurnWithLessThanHalfTheDownloads() {
    OutageResult result = runSimulation(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX, 40, 4);

    assertThat(result.minutesToSafety()).isNotNull();
    assertThat(result.repairs()).isGreaterThan(result.chunksAtRisk());
    assertThat(result.downloadedPiecesPerRepair()).isBetween(2.0, 5.0);
  }

  @Test
  void computesTheChunksThatTheOutageDestroys() {
    OutageResult result = runSimulation(ChunkCode.CHUNK_CODE_REED_SOLOMON, 140, 0);

    assertThat(result.destroyedChunks() + result.chunksAtRisk())
        .isCloseTo(12e6, withinPercentage(1));
  }

  private static OutageResult runSimulation(
      ChunkCode code, int offlineHosts, double churnPercentPerHour) {
    return OutageSimulation.runSimulation(
        new OutageOptions(
            200,
            offlineHosts,
            12_000_000,
            100_000,
            PIECE_BYTES,
            code,
            1,
            churnPercentPerHour,
            0.9,
            false,
            3,
            1));
  }
}
