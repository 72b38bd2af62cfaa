package io.wimbrel.metadata.repair;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The chunks whose transfers workers report as running. A new scheduler or shard leader grants them
 * again, and that grant waits for the claim to end instead of repeating the reads and the transfer.
 */
final class ClaimedChunks {
  /** Less than the time after which the scheduler expires a worker's grants. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  /** Every worker renews its claims within this time, so a new leader then knows them. */
  private static final long RENEWAL_ROUND_NANOS = Duration.ofMillis(1500).toNanos();

  /**
   * One worker's claims.
   *
   * @param deletedIndexes claims of deleted chunks, whose indexes may name other chunks by now
   */
  private record Claims(IntSet chunkIndexes, IntSet deletedIndexes, long renewedNanos) {}

  private final Map<Long, Claims> claimsByWorkerId = new HashMap<>();
  private final long startNanos;

  ClaimedChunks(long nowNanos) {
    startNanos = nowNanos;
  }

  void replaceClaims(long workerId, List<Integer> chunkIndexes, long nowNanos) {
    var claims = new Claims(new IntOpenHashSet(chunkIndexes), new IntOpenHashSet(), nowNanos);
    Claims previous = claimsByWorkerId.put(workerId, claims);
    if (previous != null) {
      previous.deletedIndexes().forEach(chunkIndex -> removeClaim(claims, chunkIndex));
    }
  }

  /** Ends the claims of workers that have stopped renewing them. */
  void expireClaims(long nowNanos) {
    claimsByWorkerId.values().removeIf(claims -> nowNanos - claims.renewedNanos() >= TIMEOUT_NANOS);
  }

  boolean mayBeClaimed(int chunkIndex, long nowNanos) {
    return nowNanos - startNanos < RENEWAL_ROUND_NANOS
        || claimsByWorkerId.values().stream()
            .anyMatch(claims -> claims.chunkIndexes().contains(chunkIndex));
  }

  void removeDeletedChunk(int chunkIndex) {
    claimsByWorkerId.values().forEach(claims -> removeClaim(claims, chunkIndex));
  }

  private static void removeClaim(Claims claims, int chunkIndex) {
    if (claims.chunkIndexes().remove(chunkIndex)) {
      claims.deletedIndexes().add(chunkIndex);
    }
  }
}
