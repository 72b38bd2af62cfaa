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
import java.util.function.Function;

/**
 * Tracks the epochs of chunks that are not committed yet, and leases the oldest from each shard.
 * Otherwise garbage collection would reject every write that outlasts its grace. Thread-safe.
 */
public final class EpochHolds {
  /** How often to call {@link #renewLeases}. Younger holds need no lease. */
  public static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

  /** One chunk's epoch, from the start of its write until the close. */
  final class Hold implements AutoCloseable {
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

  /** Never blocks. A lease whose release fails expires by itself. */
  public synchronized void renewLeases() {
    long nowNanos = System.nanoTime();
    Map<Integer, Long> epochsByShard = new HashMap<>();
    for (Hold hold : holds) {
      if (nowNanos - hold.startNanos >= RENEWAL_INTERVAL.toNanos()) {
        epochsByShard.merge(hold.shardId, hold.epoch, Math::min);
      }
    }
    leasedShardIds.forEach(shardId -> epochsByShard.putIfAbsent(shardId, 0L));
    requestsByShard.values().removeIf(CompletableFuture::isDone);
    epochsByShard.keySet().removeAll(requestsByShard.keySet());
    epochsByShard.forEach(this::sendLease);
  }

  private void sendLease(int shardId, long epoch) {
    if (epoch == 0) {
      leasedShardIds.remove(shardId);
    } else {
      leasedShardIds.add(shardId);
    }
    requestsByShard.put(
        shardId,
        sender.apply(
            EpochLease.newBuilder()
                .setShardId(shardId)
                .setWriterId(writerId)
                .setEpoch(epoch)
                .build()));
  }
}
