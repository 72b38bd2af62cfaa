package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.billing.Quotas;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Refuses a write that exceeds the quota before it stores a piece. It counts this gateway's writes
 * in progress too, so concurrent ones cannot each claim the same bytes. The shard decides at the
 * commit, which covers the other gateways. Thread-safe.
 */
final class QuotaReservations {
  private final Map<Integer, Long> reservedBytesBySubscriber = new ConcurrentHashMap<>();

  /** Returns target with a reservation of byteCount, which its commit or abort releases. */
  WriteTarget reserveBytes(Bucket bucket, long byteCount, WriteTarget target) {
    Subscriber owner = bucket.getCaller().subscriber();
    if (!owner.hasQuotaBytes() || byteCount == 0) {
      return target;
    }
    long storedBytes = bucket.fetchStoredBytes();
    reservedBytesBySubscriber.compute(
        owner.getSubscriberId(),
        (_, previousBytes) -> {
          long reservedBytes = previousBytes == null ? 0 : previousBytes;
          Quotas.describeExcess(owner.getQuotaBytes(), storedBytes + reservedBytes, byteCount)
              .ifPresent(excess -> {
                throw S3Error.QUOTA_EXCEEDED.createException(excess);
              });
          return reservedBytes + byteCount;
        });
    return new ReservedTarget(owner.getSubscriberId(), byteCount, target);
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
