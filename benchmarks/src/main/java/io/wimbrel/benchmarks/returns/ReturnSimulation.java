package io.wimbrel.benchmarks.returns;

import static io.wimbrel.benchmarks.returns.ChunkPopulation.SAFE_HEALTH;
import static io.wimbrel.benchmarks.returns.ChunkPopulation.SCHEME;
import static io.wimbrel.benchmarks.returns.HostPopulation.DAY_MINUTES;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.wimbrel.benchmarks.policy.BucketQueue;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.protocol.config.ErasureCodeName;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Runs one variant in steps of a minute, with worst-first repair at a limited bandwidth. */
final class ReturnSimulation {
  private static final int REPAIR_DELAY_MINUTES = 60;
  private static final int SAMPLE_INTERVAL_MINUTES = 30;

  private final ReturnBenchmarkOptions options;
  private final ReturnBenchmark.Variant variant;
  private final HostPopulation hosts;
  private final ChunkPopulation chunks;
  private final SteadyStateSamples samples;
  private final BucketQueue queue;

  /** When each chunk at or below the threshold may be repaired. */
  private final int[] dueMinutes;

  private final ListMultimap<Integer, Integer> chunksByDueMinute = ArrayListMultimap.create();
  private int minute;
  private double transferBudget;
  private double transferCount;

  ReturnSimulation(ReturnBenchmarkOptions options, ReturnBenchmark.Variant variant) {
    this.options = options;
    this.variant = variant;
    var random = new SplittableRandom(options.seed());
    hosts = new HostPopulation(variant.trace(), random.split());
    chunks = new ChunkPopulation(variant, options.chunks(), hosts, random.split());
    samples = new SteadyStateSamples(random.split());
    queue = new BucketQueue(options.chunks());
    dueMinutes = new int[options.chunks()];
    Arrays.fill(dueMinutes, ModelHost.NEVER);
  }

  ReturnBenchmark.Run runSimulation() {
    while (minute < options.warmupDays() * DAY_MINUTES) {
      runMinute();
    }
    transferCount = 0;
    while (minute < (options.warmupDays() + options.days()) * DAY_MINUTES) {
      runMinute();
      if (minute % SAMPLE_INTERVAL_MINUTES == 0) {
        samples.addSample(hosts, chunks, minute);
      }
    }
    return new ReturnBenchmark.Run(
        variant,
        transferCount / options.chunks() / options.days(),
        samples.summarizeSamples(options.bandwidth()),
        IntStream.range(0, options.chunks())
            .filter(index ->
                chunks.countPieces(index, chunks.computeDurableMask(index)) < SCHEME.dataPieces())
            .count(),
        chunks.countMismatches());
  }

  private void runMinute() {
    minute++;
    hosts.applyEvents(
        minute,
        host -> {
          chunks.toggleHost(host);
          host.locationIndexesByChunk.keySet().forEach(this::updateQueue);
        });
    chunksByDueMinute.removeAll(minute).forEach(this::updateQueue);
    transferBudget = Math.min(transferBudget, 0) + options.bandwidth() * options.chunks() / 60;
    while (transferBudget > 0 && queue.getSize() > 0) {
      int chunkIndex = queue.pollFirst();
      int builtCount = chunks.storePieces(chunkIndex, computeCountedMask(chunkIndex), minute);
      double count = countDownloadedPieces(builtCount) + builtCount;
      transferBudget -= count;
      transferCount += count;
      updateQueue(chunkIndex);
    }
  }

  /** Each contribution is one of a piece's data_pieces - 1 sub-blocks. */
  private double countDownloadedPieces(int builtCount) {
    int sourceCount = ProductMatrixCode.countRepairSources(builtCount);
    return options.code() == ErasureCodeName.PRODUCT_MATRIX && sourceCount > SCHEME.dataPieces()
        ? sourceCount * builtCount / (SCHEME.dataPieces() - 1.0)
        : SCHEME.dataPieces();
  }

  /** Returns the locations that the policy counts toward the threshold. */
  private long computeCountedMask(int chunkIndex) {
    long liveMask = chunks.getLiveMask(chunkIndex);
    return variant.policy() == ReturnPolicy.ORACLE && Long.bitCount(liveMask) >= SAFE_HEALTH
        ? chunks.computeDurableMask(chunkIndex)
        : liveMask;
  }

  private void updateQueue(int chunkIndex) {
    int health = chunks.countPieces(chunkIndex, chunks.getLiveMask(chunkIndex));
    boolean degraded =
        health <= variant.threshold()
            && chunks.countPieces(chunkIndex, computeCountedMask(chunkIndex))
                <= variant.threshold();
    if (!degraded) {
      dueMinutes[chunkIndex] = ModelHost.NEVER;
    } else if (variant.policy() != ReturnPolicy.DELAY || health < SAFE_HEALTH) {
      dueMinutes[chunkIndex] = minute;
    } else if (dueMinutes[chunkIndex] == ModelHost.NEVER) {
      dueMinutes[chunkIndex] = minute + REPAIR_DELAY_MINUTES;
      chunksByDueMinute.put(dueMinutes[chunkIndex], chunkIndex);
    }
    boolean waiting = dueMinutes[chunkIndex] <= minute && health >= SCHEME.dataPieces();
    queue.setPriority(chunkIndex, waiting ? health : BucketQueue.NONE);
  }
}
