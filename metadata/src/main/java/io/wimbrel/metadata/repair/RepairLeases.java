package io.wimbrel.metadata.repair;

import io.wimbrel.protocol.v1.ChunkRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader's table of started repairs. An entry lasts from a repair's first begin to its final
 * commit, across failed attempts, workers and schedulers, so the repair reads its record once.
 * Guarded by the shard's lock.
 */
final class RepairLeases {
  /** An entry takes about 500 bytes. Evicting the least recently used one costs one read. */
  static final int MAX_LEASE_COUNT = 100_000;

  /** One renewal less than the scheduler waits for a worker, so the next grant begins at once. */
  private static final long RENEWAL_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

  /** One renewal of a worker's leases. It ends at its timeout, or with that worker's next one. */
  record Renewal(long workerId, long timeNanos) {}

  /** One repair. The counts cover the attempts since its last commit. */
  static final class Lease {
    /** Equals the committed row. Null until it is read or the chunk changes. */
    @Nullable ChunkRecord record;

    long firstBeginNanos;
    int beginCount;
    int failureCount;
    int expiryCount;
    int mismatchCount;

    /** The current attempt has committed pieces. */
    boolean committed;

    private @Nullable Renewal renewal;

    /** Chunk indexes are reused, so a renewal applies only to this chunk. */
    private long renewedChunkId;

    boolean hasChunk(long chunkId) {
      return record != null && record.getChunkId() == chunkId;
    }

    void recordBegin(long nowNanos) {
      if (beginCount++ == 0) {
        firstBeginNanos = nowNanos;
      }
      committed = false;
    }

    void recordCommit(long nowNanos) {
      committed = true;
      firstBeginNanos = nowNanos;
      beginCount = 1;
      failureCount = 0;
      expiryCount = 0;
      mismatchCount = 0;
    }

    /** Lets another attempt begin at once. */
    void removeHolder() {
      renewal = null;
    }
  }

  private final Int2ObjectLinkedOpenHashMap<Lease> leases = new Int2ObjectLinkedOpenHashMap<>();
  private final Map<Long, Renewal> renewalsByWorkerId = new HashMap<>();

  /** Returns the chunk's entry, which it adds if necessary. */
  Lease openLease(int chunkIndex) {
    Lease lease = leases.getAndMoveToLast(chunkIndex);
    if (lease == null) {
      lease = new Lease();
      leases.put(chunkIndex, lease);
      if (leases.size() > MAX_LEASE_COUNT) {
        leases.removeFirst();
      }
    }
    return lease;
  }

  @Nullable Lease findLease(int chunkIndex) {
    return leases.get(chunkIndex);
  }

  @Nullable ChunkRecord findRecord(int chunkIndex) {
    Lease lease = leases.get(chunkIndex);
    return lease == null ? null : lease.record;
  }

  /** Call it for every committed change of a chunk, in log order. */
  void updateRecord(int chunkIndex, ChunkRecord record) {
    Lease lease = leases.get(chunkIndex);
    if (lease != null) {
      lease.record = record;
    }
  }

  void removeLease(int chunkIndex) {
    leases.remove(chunkIndex);
  }

  /** Ends the worker's previous renewal, and returns the one to pass to {@link #renewLease}. */
  Renewal beginRenewal(long workerId, long nowNanos) {
    renewalsByWorkerId.values().removeIf(renewal -> isExpired(renewal, nowNanos));
    var renewal = new Renewal(workerId, nowNanos);
    renewalsByWorkerId.put(workerId, renewal);
    return renewal;
  }

  /** Also adds the entry, so that a new leader learns which repairs are running. */
  void renewLease(int chunkIndex, long chunkId, Renewal renewal) {
    Lease lease = openLease(chunkIndex);
    if (lease.record == null || lease.hasChunk(chunkId)) {
      lease.renewal = renewal;
      lease.renewedChunkId = chunkId;
    }
  }

  /** Returns whether a worker is still running an attempt of this repair. */
  @SuppressWarnings("ReferenceEquality")
  boolean isHeld(Lease lease, long nowNanos) {
    Renewal renewal = lease.renewal;
    return renewal != null
        && lease.hasChunk(lease.renewedChunkId)
        && renewalsByWorkerId.get(renewal.workerId()) == renewal
        && !isExpired(renewal, nowNanos);
  }

  private static boolean isExpired(Renewal renewal, long nowNanos) {
    return nowNanos - renewal.timeNanos() >= RENEWAL_TIMEOUT_NANOS;
  }
}
