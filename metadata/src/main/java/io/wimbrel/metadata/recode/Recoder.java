package io.wimbrel.metadata.recode;

import io.wimbrel.health.HealthView;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.ShardListener;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.RecodingStatus;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's {@link RecodingQueue} filled while its replica leads, recoding is started and
 * the hosts have space. Thread-safe, if one thread calls {@link #runStep}.
 */
public final class Recoder {
  public static final int MAX_CANDIDATE_COUNT = 512;

  /** After this many consecutive failures, further attempts would only produce garbage. */
  public static final int MAX_FAILURE_COUNT = 16;

  public static final int MAX_SAMPLE_COUNT = 4096;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  /** Exceeds the interval at which failure detection records the hosts' space. */
  private static final long SPACE_REPORT_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMinutes(5).toNanos();

  private final Shard shard;
  private final ClusterConfig config;
  private final LongSupplier clock;
  private final RecodingQueue queue = new RecodingQueue();
  private final LongArrayFIFOQueue outcomeNanos = new LongArrayFIFOQueue();
  private volatile @Nullable RecodingScan scan;
  private volatile String pauseReason = "";
  private int failureCount;
  private long backoffNanos;
  private volatile long backoffEndNanos;

  /** Registers with shard. The clock returns monotonic nanoseconds. */
  public Recoder(Shard shard, ClusterConfig config, LongSupplier clock) {
    this.shard = shard;
    this.config = config;
    this.clock = clock;
    backoffEndNanos = clock.getAsLong();
    shard.addListener(
        new ShardListener() {
          @Override
          public void stopLeading() {
            queue.releaseAllMarks();
          }
        });
  }

  public PeriodicTask startSteps(Supplier<ClusterSnapshot> cluster) {
    return PeriodicTask.start(
        "recoder-" + shard.getShardId(), STEP_INTERVAL, () -> runStep(cluster.get()));
  }

  public RecodingQueue getQueue() {
    return queue;
  }

  public void runStep(ClusterSnapshot cluster) {
    long nowNanos = clock.getAsLong();
    RecodingScan current = updateScan(cluster.getSettings().getRecodingTarget(), nowNanos);
    if (current == null) {
      return;
    }
    var space = new RecodingSpace(cluster, config);
    pauseReason =
        space
            .findShortage()
            .orElse(
                nowNanos - backoffEndNanos < 0
                    ? "recent attempts failed, and are retried after a delay; see the workers' logs"
                    : "");
    if (!pauseReason.isEmpty()) {
      withdrawChunks();
      return;
    }
    int freeCount = shard.callLocked(_ -> computeFreeCount(space, nowNanos));
    if (freeCount > 0) {
      IntList chunkIndexes = current.findChunks(freeCount, nowNanos);
      shard.callLocked(health -> {
        chunkIndexes
            .intStream()
            .filter(index -> isHealthy(health, index))
            .forEach(queue::addCandidate);
        return queue;
      });
    }
  }

  /** Reserves space for each chunk from its selection until the hosts have reported its pieces. */
  private int computeFreeCount(RecodingSpace space, long nowNanos) {
    while (!outcomeNanos.isEmpty() && nowNanos - outcomeNanos.firstLong() >= SPACE_REPORT_NANOS) {
      outcomeNanos.dequeueLong();
    }
    long unreservedCount = space.countSpareChunks() - queue.getMarkCount() - outcomeNanos.size();
    return Math.clamp(unreservedCount, 0, MAX_CANDIDATE_COUNT) - queue.getCandidateCount();
  }

  /** Returns the scan for targetName, or null if that is empty or this replica does not lead. */
  private @Nullable RecodingScan updateScan(String targetName, long nowNanos) {
    ErasureCodeName target =
        shard.isLeader() && !targetName.isEmpty() ? ErasureCodeName.parseName(targetName) : null;
    RecodingScan current = scan;
    if (target != (current == null ? null : current.getTarget())) {
      withdrawChunks();
      current =
          target == null
              ? null
              : new RecodingScan(shard, config.toErasureScheme(), target, nowNanos);
      scan = current;
    }
    return current;
  }

  private void withdrawChunks() {
    shard.callLocked(_ -> {
      queue.withdrawChunks();
      return queue;
    });
  }

  /** A repair would change the record of any other chunk, or it is unavailable. */
  private boolean isHealthy(HealthView health, int chunkIndex) {
    return health.getChunkHealth(chunkIndex) > config.repairThreshold()
        && !health.needsRepair(chunkIndex);
  }

  /** Answers a grant. The answer has no record if the grant is obsolete. */
  public BegunRepair.Builder beginRecoding(int chunkIndex) {
    var answer = BegunRepair.newBuilder().setHealth(Healths.NONE);
    RecodingScan current = scan;
    if (current == null
        || !shard.callLocked(
            health -> queue.tryBegin(chunkIndex) && isHealthy(health, chunkIndex))) {
      return answer;
    }
    // The index may name another chunk than during the scan.
    ChunkRecord record = shard.readChunks(ReadPurpose.RECODING, new int[] {chunkIndex}).getFirst();
    if (record == null
        || !ChunkCodes.needsRecoding(record, current.getTarget(), config.toErasureScheme())) {
      return answer;
    }
    return answer
        .setHealth(Healths.RECODING)
        .setRecord(record)
        .setRecodingTarget(
            ChunkCodes.selectCode(
                current.getTarget(), config.toErasureScheme(), record.getLength()));
  }

  /** Records whether an attempt has replaced its chunk. Call it under the shard's lock. */
  public void recordOutcome(boolean replaced) {
    long nowNanos = clock.getAsLong();
    outcomeNanos.enqueue(nowNanos);
    if (replaced) {
      failureCount = 0;
      backoffNanos = 0;
    } else if (nowNanos - backoffEndNanos >= 0 && ++failureCount == MAX_FAILURE_COUNT) {
      failureCount = 0;
      backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      backoffEndNanos = nowNanos + backoffNanos;
    }
  }

  /** Counts the chunks that remain for target. In a large table, it reads only a sample. */
  public RecodingStatus computeStatus(ErasureCodeName target) {
    Rpcs.await(shard.awaitReadIndex());
    ShardCounters counters = shard.readCounters(ReadPurpose.RECODING);
    int indexCount = counters.getChunkIndexes().getNextIndex();
    boolean sampled = indexCount > MAX_SAMPLE_COUNT;
    IntStream chunkIndexes =
        sampled
            ? ThreadLocalRandom.current().ints(MAX_SAMPLE_COUNT, 0, indexCount).sorted()
            : IntStream.range(0, indexCount);
    long chunkCount = 0;
    long byteCount = 0;
    for (ChunkRecord record : shard.readChunks(ReadPurpose.RECODING, chunkIndexes.toArray())) {
      if (record != null && ChunkCodes.needsRecoding(record, target, config.toErasureScheme())) {
        chunkCount++;
        byteCount += record.getLength();
      }
    }
    double scale = sampled ? (double) indexCount / MAX_SAMPLE_COUNT : 1;
    RecodingScan current = scan;
    boolean finished =
        chunkCount == 0 && current != null && current.getTarget() == target && current.isFinished();
    return RecodingStatus.newBuilder()
        .setRecodedChunks(counters.getRecodedChunks())
        .setRemainingChunks(Math.round(scale * chunkCount))
        .setRemainingBytes(Math.round(scale * byteCount))
        .setEstimated(sampled && !finished)
        .setPauseReason(current == null ? "" : pauseReason)
        .build();
  }
}
