package io.wimbrel.gateway.storage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.billing.Quotas;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.Subscriber;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Refuses a write that exceeds the quota before it stores a piece. It counts this gateway's writes
 * in progress too, so concurrent ones cannot each claim the same bytes. The shard decides at the
 * commit, which covers the other gateways. Thread-safe.
 */
final class QuotaReservations {
  /** For this long after a query, a write that clearly fits needs no round trip to the shard. */
  private static final Duration ESTIMATE_LIFETIME = Duration.ofSeconds(1);

  private final Map<Integer, Long> reservedBytesBySubscriber = new ConcurrentHashMap<>();

  /** At least the used bytes, except those that other gateways have added since the last query. */
  private final Cache<Integer, AtomicLong> estimatesBySubscriber =
      CacheBuilder.newBuilder().expireAfterWrite(ESTIMATE_LIFETIME).build();

  /** Returns target with a reservation of byteCount, which its commit or abort releases. */
  WriteTarget reserveBytes(Bucket bucket, long byteCount, WriteTarget target) {
    Subscriber owner = bucket.getCaller().subscriber();
    if (!owner.hasQuotaBytes() || byteCount == 0) {
      return target;
    }
    int subscriberId = owner.getSubscriberId();
    AtomicLong estimate = estimatesBySubscriber.getIfPresent(subscriberId);
    if (estimate != null && estimate.addAndGet(byteCount) <= owner.getQuotaBytes()) {
      reservedBytesBySubscriber.merge(subscriberId, byteCount, Long::sum);
    } else {
      reserveAfterQuery(owner, bucket.fetchStoredBytes(), byteCount);
    }
    return new ReservedTarget(subscriberId, byteCount, target);
  }

  private void reserveAfterQuery(Subscriber owner, long storedBytes, long byteCount) {
    reservedBytesBySubscriber.compute(
        owner.getSubscriberId(),
        (subscriberId, previousBytes) -> {
          long reservedBytes = previousBytes == null ? 0 : previousBytes;
          long usedBytes = storedBytes + reservedBytes;
          Quotas.describeExcess(owner.getQuotaBytes(), usedBytes, byteCount)
              .ifPresent(excess -> {
                throw S3Error.QUOTA_EXCEEDED.createException(excess);
              });
          estimatesBySubscriber.put(subscriberId, new AtomicLong(usedBytes + byteCount));
          return reservedBytes + byteCount;
        });
  }

  /**
   * Releases bytes before the shard counts them, so that no write is refused for a double count.
   */
  private final class ReservedTarget implements WriteTarget {
    private final int subscriberId;
    private final WriteTarget target;
    private long remainingBytes;

    ReservedTarget(int subscriberId, long byteCount, WriteTarget target) {
      this.subscriberId = subscriberId;
      this.target = target;
      remainingBytes = byteCount;
    }

    @Override
    public void appendChunks(List<NewChunk> chunks) {
      releaseBytes(chunks.stream().mapToLong(NewChunk::getLength).sum());
      target.appendChunks(chunks);
    }

    @Override
    public long commitPayload(List<NewChunk> finalChunks, StoredPayload payload) {
      releaseBytes(Long.MAX_VALUE);
      return target.commitPayload(finalChunks, payload);
    }

    @Override
    public void abortWrite() {
      releaseBytes(Long.MAX_VALUE);
      target.abortWrite();
    }

    private synchronized void releaseBytes(long maxBytes) {
      long byteCount = Math.min(maxBytes, remainingBytes);
      remainingBytes -= byteCount;
      reservedBytesBySubscriber.computeIfPresent(
          subscriberId,
          (_, reservedBytes) -> reservedBytes == byteCount ? null : reservedBytes - byteCount);
    }
  }
}
