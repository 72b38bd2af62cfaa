package io.wimbrel.benchmarks.returns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.wimbrel.protocol.config.ErasureCodeName;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReturnBenchmarkTest {
  private static ReturnBenchmark.Run runVariant(
      ReturnTrace trace, ReturnPolicy policy, double bandwidth) {
    return runVariant(trace, policy, bandwidth, ErasureCodeName.REED_SOLOMON);
  }

  private static ReturnBenchmark.Run runVariant(
      ReturnTrace trace, ReturnPolicy policy, double bandwidth, ErasureCodeName code) {
    ReturnBenchmark.Result result =
        ReturnBenchmark.runBenchmark(
            new ReturnBenchmarkOptions(
                List.of(trace),
                List.of(policy),
                List.of(PlacementModel.UNIFORM),
                List.of(25),
                code,
                200,
                bandwidth,
                4,
                8,
                1));
    assertThat(result.verified()).isTrue();
    return result.runs().getFirst();
  }

  @ParameterizedTest
  @EnumSource(names = {"ORACLE", "SECOND_LOCATION", "NEW_INDEXES"})
  void matchesDiscardWhenNoHostReturns(ReturnPolicy policy) {
    assertThat(runVariant(ReturnTrace.NONE_RETURN, policy, 10).transfersPerChunkDay())
        .isCloseTo(
            runVariant(ReturnTrace.NONE_RETURN, ReturnPolicy.DISCARD, 10).transfersPerChunkDay(),
            withinPercentage(2));
  }

  @Test
  void newIndexesLowerTrafficStorageAndRisk() {
    ReturnBenchmark.Run discard = runVariant(ReturnTrace.MOST_RETURN, ReturnPolicy.DISCARD, 10);
    ReturnBenchmark.Run keep = runVariant(ReturnTrace.MOST_RETURN, ReturnPolicy.NEW_INDEXES, 10);

    assertThat(keep.transfersPerChunkDay()).isLessThan(discard.transfersPerChunkDay());
    assertThat(keep.steadyState().storedPieces()).isLessThan(discard.steadyState().storedPieces());
    assertThat(keep.steadyState().chunksAtRisk()).isLessThan(discard.steadyState().chunksAtRisk());
  }

  @Test
  void contributionsSaveUpToAFifthOfTheDownloadsOfFivePieces() {
    ReturnBenchmark.Run whole = runVariant(ReturnTrace.NONE_RETURN, ReturnPolicy.NEW_INDEXES, 10);
    ReturnBenchmark.Run partial =
        runVariant(
            ReturnTrace.NONE_RETURN, ReturnPolicy.NEW_INDEXES, 10, ErasureCodeName.PRODUCT_MATRIX);

    assertThat(partial.transfersPerChunkDay() / whole.transfersPerChunkDay())
        .isBetween((5 * 14 / 9.0 + 5) / 15, 0.9);
  }

  @Test
  void losesEveryChunkWithoutBandwidth() {
    assertThat(runVariant(ReturnTrace.NONE_RETURN, ReturnPolicy.NEW_INDEXES, 0.001).lostChunks())
        .isEqualTo(200);
  }
}
