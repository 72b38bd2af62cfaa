package io.wimbrel.metadata.maintenance.context;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.RateLimiter;
import io.wimbrel.metadata.maintenance.context.PieceChecker.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Limits a node's reads of whole pieces. The limits between hosts are rates, not slots, so a host
 * that answers slowly delays no other. Thread-safe.
 */
public final class RecheckLimiter {
  private static final int NODE_BYTES_PER_SECOND = 32 << 20;

  /** 2.6% of a 20 Mbit/s link. */
  public static final int HOST_BYTES_PER_SECOND = 64 << 10;

  /** The cost of a request that returns few bytes or none. */
  private static final int MIN_READ_BYTES = 2 << 10;

  private record HostLimit(Semaphore batchSlot, RateLimiter rate) {}

  private final RateLimiter urgentRate = RateLimiter.create(NODE_BYTES_PER_SECOND);
  private final RateLimiter routineRate = RateLimiter.create(NODE_BYTES_PER_SECOND);
  private final LoadingCache<Integer, HostLimit> hostLimits;

  public RecheckLimiter(int hostBytesPerSecond) {
    hostLimits =
        CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofHours(1))
            .build(
                CacheLoader.from(() ->
                    new HostLimit(new Semaphore(1, true), RateLimiter.create(hostBytesPerSecond))));
  }

  /**
   * Runs check, which reads pieces from one host, and then waits for the host's rate limit.
   *
   * @param urgent exempts valid pieces from the host's rate, because each of them is read only once
   */
  public List<Verdict> limitReads(
      List<PieceLocation> pieces, int dataPieces, boolean urgent, Supplier<List<Verdict>> check) {
    int[] byteCounts =
        pieces.stream()
            .mapToInt(piece -> Math.max(MIN_READ_BYTES, piece.record().getLength() / dataPieces))
            .toArray();
    HostLimit limit = hostLimits.getUnchecked(pieces.getFirst().host().getStatus().getHostId());
    (urgent ? urgentRate : routineRate).acquire(IntStream.of(byteCounts).sum());
    List<Verdict> verdicts;
    limit.batchSlot.acquireUninterruptibly();
    try {
      verdicts = check.get();
    } finally {
      limit.batchSlot.release();
    }
    for (int i = 0; i < byteCounts.length; i++) {
      if (!urgent || verdicts.get(i) != Verdict.VALID) {
        limit.rate.acquire(verdicts.get(i) == Verdict.MISSING ? MIN_READ_BYTES : byteCounts[i]);
      }
    }
    return verdicts;
  }
}
