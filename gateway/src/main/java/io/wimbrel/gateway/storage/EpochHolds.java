package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.EpochLease;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Tracks the epochs of chunks that are not committed yet, and leases the oldest from each shard.
 * Otherwise garbage collection would reject every write that outlasts its grace. The lease also
 * reports the oldest download, whose pieces a full host must keep after an overwrite. Thread-safe.
 */
public final class EpochHolds {
  /** How often to call {@link #renewLeases}. Younger holds need no lease. */
  public static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

  /** One chunk's epoch from the start of its write, or with epoch 0 a download, until the close. */
  public final class Hold implements AutoCloseable {
    private final int shardId;
    private final long epoch;
    private final long startNanos = System.nanoTime();

    private Hold(int shardId, long epoch) {
      this.shardId = shardId;
      this.epoch = epoch;
    }

    @Override
    public void close() {
      holds.remove(this);
    }
  }

  private final long writerId = Rpcs.newRequestId().asReadOnlyByteBuffer().getLong();
  private final Function<EpochLease, CompletableFuture<?>> sender;
  private final Set<Hold> holds = ConcurrentHashMap.newKeySet();

  /** The latest request to each shard. The next one waits for it, so that they stay in order. */
  private final Map<Integer, CompletableFuture<?>> requestsByShard = new HashMap<>();

  private final Set<Integer> leasedShardIds = new HashSet<>();

  public EpochHolds(Function<EpochLease, CompletableFuture<?>> sender) {
    this.sender = sender;
  }

  Hold holdEpoch(int shardId, long epoch) {
    var hold = new Hold(shardId, epoch);
    holds.add(hold);
    return hold;
  }

  Hold holdDownload(int shardId) {
    return holdEpoch(shardId, 0);
  }

  /** Never blocks. A lease whose release fails expires by itself. */
  public synchronized void renewLeases() {
    long nowNanos = System.nanoTime();
    Map<Integer, EpochLease.Builder> leasesByShard = new HashMap<>();
    leasedShardIds.forEach(shardId -> leasesByShard.put(shardId, EpochLease.newBuilder()));
    for (Hold hold : holds) {
      long ageMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - hold.startNanos);
      if (ageMs < RENEWAL_INTERVAL.toMillis()) {
        continue;
      }
      EpochLease.Builder lease =
          leasesByShard.computeIfAbsent(hold.shardId, _ -> EpochLease.newBuilder());
      if (hold.epoch == 0) {
        lease.setDownloadAgeMs(Math.max(lease.getDownloadAgeMs(), ageMs));
      } else if (lease.getEpoch() == 0 || hold.epoch < lease.getEpoch()) {
        lease.setEpoch(hold.epoch);
      }
    }
    requestsByShard.values().removeIf(CompletableFuture::isDone);
    leasesByShard.keySet().removeAll(requestsByShard.keySet());
    leasesByShard.forEach(this::sendLease);
  }

  private void sendLease(int shardId, EpochLease.Builder lease) {
    if (lease.getEpoch() == 0 && lease.getDownloadAgeMs() == 0) {
      leasedShardIds.remove(shardId);
    } else {
      leasedShardIds.add(shardId);
    }
    requestsByShard.put(
        shardId, sender.apply(lease.setShardId(shardId).setWriterId(writerId).build()));
  }
}
