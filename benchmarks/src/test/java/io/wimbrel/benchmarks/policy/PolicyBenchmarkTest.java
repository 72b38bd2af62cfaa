package io.wimbrel.benchmarks.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.benchmarks.policy.PolicyBenchmarkResult.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolicyBenchmarkTest {
  private static final int CHUNK_COUNT = 3600;
  private static final int DETECTION_S = 100;

  @Test
  void repeatsExactlyWithinTheBandwidth(@TempDir Path directory) throws IOException {
    PolicyBenchmarkResult result = runBenchmark(3, 2);
    assertThat(result.verified()).isTrue();
    assertThat(result).isEqualTo(runBenchmark(3, 2));
    assertThat(result.runs())
        .hasSize(30)
        .allSatisfy(run ->
            assertThat(run.metrics().pieceTransfers()).isBetween(1L, 2L * 6 * CHUNK_COUNT + 30));
    PolicyReport.writeReport(result, directory);
    assertThat(directory.resolve("policy.json"))
        .content()
        .contains("\"time_to_safety_s\" : null")
        .doesNotContain("samples");
    assertThat(directory.resolve("policy.html")).content().contains("\"unsafe_chunks\":");
  }

  @Test
  void losesTheSameChunksUnderEveryPolicyWithoutBandwidth() throws IOException {
    List<Long> lostCounts =
        runBenchmark(3, 0).runs().stream()
            .filter(run -> run.trace().equals("repeated_outages"))
            .map(run -> run.metrics().lostChunks())
            .distinct()
            .toList();
    assertThat(lostCounts).hasSize(1).doesNotContain(0L);
  }

  @Test
  void reachesSafetyAfterTransferringOnlyTheUnsafeChunks() throws IOException {
    // The bandwidth is one piece per second, and an unsafe chunk takes 21 to 30 transfers.
    List<Run> runs = runBenchmark(0, 1).runs();
    Run wimbrel = runs.get(0);
    Run fifo = runs.get(1);
    int unsafeCount = wimbrel.samples().getFirst().unsafeChunks();
    assertThat(unsafeCount).isGreaterThan(10);
    int upperBoundS = DETECTION_S + 30 * unsafeCount;
    assertThat(wimbrel.metrics().timeToSafetyS())
        .isBetween(DETECTION_S + 21 * (unsafeCount - 1), upperBoundS);
    assertThat(wimbrel.metrics().metadataReads()).isEqualTo(2 * wimbrel.metrics().repairedChunks());
    assertThat(fifo.metrics().priorityInversions()).isPositive();
    assertThat(fifo.metrics().unsafeChunkHours())
        .isGreaterThan(wimbrel.metrics().unsafeChunkHours());
  }

  @Test
  void ordersTheQueueByPriorityAndThenArrival() {
    var queue = new BucketQueue(4);
    List.of(3, 1, 0, 2, 3).forEach(index -> queue.setPriority(index, 5));
    queue.setPriority(2, 4);
    queue.setPriority(0, BucketQueue.NONE);
    assertThat(IntStream.generate(queue::pollFirst).limit(4))
        .containsExactly(2, 3, 1, BucketQueue.NONE);
  }

  @Test
  void rejectsAnInvalidBandwidth() {
    assertThatThrownBy(() -> runBenchmark(3, Double.NaN))
        .hasMessageContainingAll("--bandwidth", "NaN");
  }

  private static PolicyBenchmarkResult runBenchmark(double churnPercent, double bandwidth)
      throws IOException {
    return PolicyBenchmark.runBenchmark(
        new PolicyBenchmarkOptions(
            CHUNK_COUNT, 200, 15, churnPercent, bandwidth, DETECTION_S, 1, 6, 1, 7),
        _ -> {});
  }
}
