package io.wimbrel.benchmarks.returns;

import static io.wimbrel.benchmarks.returns.ChunkPopulation.SAFE_HEALTH;
import static io.wimbrel.benchmarks.returns.ChunkPopulation.SCHEME;

import io.wimbrel.testkit.util.RandomOutage;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/** Averages a simulation's state over time, and derives the effect of an outage from it. */
final class SteadyStateSamples {
  private static final double FULL_SIZE_CHUNK_COUNT = 300e6;

  /** By the count of pieces with several live copies, then by the count of those with one. */
  private final long[][] chunkCounts = new long[Long.SIZE][Long.SIZE];

  private final SplittableRandom random;
  private long sampleCount;
  private long chunkSampleCount;
  private long storedPieceCount;
  private long fastHostPieceCount;
  private long recordedPieceCount;
  private long missingDataPieceCount;
  private long providerOutageUnsafeCount;
  private double peakProviderLoadSum;

  SteadyStateSamples(SplittableRandom random) {
    this.random = random;
  }

  void addSample(HostPopulation hosts, ChunkPopulation chunks, int minute) {
    sampleCount++;
    sampleHosts(hosts.listOnlineHosts(), minute);
    long[] masksAfterOutage = chunks.copyLiveMasks();
    hosts
        .sampleProviderOutage(random)
        .forEach(host -> ChunkPopulation.toggleLocations(host, masksAfterOutage));
    for (int index = 0; index < masksAfterOutage.length; index++) {
      long pieceMask = chunks.toPieceMask(index, chunks.getLiveMask(index));
      chunkSampleCount++;
      int duplicatedCount = chunks.countDuplicatedPieces(index);
      chunkCounts[duplicatedCount][Long.bitCount(pieceMask) - duplicatedCount]++;
      missingDataPieceCount += Long.bitCount(SCHEME.getDataPiecesMask() & ~pieceMask);
      providerOutageUnsafeCount +=
          chunks.countPieces(index, masksAfterOutage[index]) < SAFE_HEALTH ? 1 : 0;
    }
  }

  private void sampleHosts(List<ModelHost> hosts, int minute) {
    double[] pieceCounts = new double[HostPopulation.PROVIDER_COUNT];
    int[] hostCounts = new int[HostPopulation.PROVIDER_COUNT];
    long totalCount = 0;
    for (ModelHost host : hosts) {
      int pieceCount = host.locationIndexesByChunk.size();
      totalCount += pieceCount;
      storedPieceCount += pieceCount + host.countTrash(minute);
      fastHostPieceCount += host.speedQuantile >= 0.5 ? pieceCount : 0;
      pieceCounts[host.provider] += pieceCount;
      hostCounts[host.provider]++;
    }
    double peakLoad = 0;
    for (int provider = 0; provider < hostCounts.length; provider++) {
      peakLoad = Math.max(peakLoad, pieceCounts[provider] / Math.max(1, hostCounts[provider]));
    }
    recordedPieceCount += totalCount;
    peakProviderLoadSum += peakLoad * hosts.size() / Math.max(1, totalCount);
  }

  /** The bandwidth is in piece transfers per chunk and hour. */
  ReturnBenchmark.SteadyState summarizeSamples(double bandwidth) {
    double transfersToSafety =
        computeMeanAfterOutage(health ->
            health >= SCHEME.dataPieces() && health < SAFE_HEALTH
                ? SCHEME.dataPieces() + SCHEME.totalPieces() - health
                : 0);
    return new ReturnBenchmark.SteadyState(
        (double) storedPieceCount / chunkSampleCount,
        FULL_SIZE_CHUNK_COUNT * computeMeanAfterOutage(health -> health < SAFE_HEALTH ? 1 : 0),
        FULL_SIZE_CHUNK_COUNT * providerOutageUnsafeCount / chunkSampleCount,
        3600 * transfersToSafety / bandwidth,
        (double) missingDataPieceCount / SCHEME.dataPieces() / chunkSampleCount,
        (double) fastHostPieceCount / Math.max(1, recordedPieceCount),
        peakProviderLoadSum / sampleCount);
  }

  /**
   * Returns the expected value per chunk. A piece with several live copies counts as having two.
   */
  private double computeMeanAfterOutage(IntUnaryOperator valueByHealth) {
    double sum = 0;
    for (int duplicatedCount = 0; duplicatedCount < chunkCounts.length; duplicatedCount++) {
      long[] counts = chunkCounts[duplicatedCount];
      long chunkCount = Arrays.stream(counts).sum();
      for (int lostCount = 0; chunkCount > 0 && lostCount <= duplicatedCount; lostCount++) {
        int remainingCount = duplicatedCount - lostCount;
        sum +=
            RandomOutage.computeLossProbability(duplicatedCount, 2, lostCount)
                * RandomOutage.computeMean(
                    counts, count -> valueByHealth.applyAsInt(count + remainingCount))
                * chunkCount;
      }
    }
    return sum / chunkSampleCount;
  }
}
