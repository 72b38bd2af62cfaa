package io.wimbrel.metadata.shard;

import io.wimbrel.health.HealthView;
import io.wimbrel.health.RepairSchedule;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.RepairCommit;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard replica, as repair and maintenance use it. Thread-safe. Futures fail with gRPC status
 * UNAVAILABLE when this replica is not the leader. They complete on the applying thread, without
 * the shard's lock, so dependent actions must not block.
 */
public interface Shard {
  /** The health reported for a commit whose chunk no longer exists. */
  int DELETED_HEALTH = -1;

  /**
   * The state of a chunk just after its {@link RepairCommit} was applied.
   *
   * @param health live pieces, or {@link #DELETED_HEALTH}
   * @param replacedPieceCount replacements that met their conditions
   */
  record RepairResult(long logIndex, int health, int replacedPieceCount) {}

  /** Receives the rows of the chunk table in ascending index order. */
  @FunctionalInterface
  interface ChunkVisitor {
    /** Returns false to end the scan. */
    boolean visitChunk(int chunkIndex, ChunkRecord record);
  }

  int getShardId();

  /** Returns the applied feature level, whose commands may be proposed. Needs no lock. */
  int getFeatureLevel();

  /** Returns true between startLeading and stopLeading, while the log also reports leadership. */
  boolean isLeader();

  /** Confirms leadership, and completes once every acknowledged write is applied here. */
  CompletableFuture<Void> awaitReadIndex();

  /** Registers listener, and calls its startLeading at once if this replica already leads. */
  void addListener(ShardListener listener);

  /**
   * Runs action under the shard's reentrant lock, which delays apply. Do not retain the argument:
   * loading a snapshot replaces it.
   */
  <T extends @Nullable Object> T callLocked(Function<HealthView, T> action);

  /** As {@link #callLocked}, with access to the leader's scheduling flags. */
  <T extends @Nullable Object> T updateSchedule(Function<RepairSchedule, T> action);

  default long countChunks() {
    return callLocked(health -> Arrays.stream(health.getHistogram()).sum());
  }

  default long countUnavailableChunks() {
    return callLocked(HealthView::getUnavailableCount);
  }

  /** Under the lock, this is the log index that cached health reflects. */
  long getAppliedIndex();

  /** Returns the applied host statuses and their event sequence. Needs no lock. */
  HostStatusTable getHostTable();

  /** Sets the test for a host whose pieces count as checked. Without one, every host passes. */
  void setHostVerifier(Predicate<HostStatus> verifier);

  /** Sets the receiver of the host id in each corrupt report that this replica proposes. */
  void setCorruptionListener(IntConsumer listener);

  SecondPieces getSecondPieces();

  /** Returns the recorded pieces that must not justify giving up another piece. Needs no lock. */
  long computeUncheckedMask(ChunkRecord record);

  /** Returns the applied counters. Needs no lock. */
  ShardCounters readCounters(ReadPurpose purpose);

  /** Returns one record per index, null where there is none, in one store call. Needs no lock. */
  List<@Nullable ChunkRecord> readChunks(ReadPurpose purpose, int[] chunkIndexes);

  /** Scans one consistent view of the applied chunk table. A read error throws. Needs no lock. */
  void scanChunks(ReadPurpose purpose, int firstChunkIndex, ChunkVisitor visitor);

  /** As {@link #scanChunks}, but visits only chunks with an unreadable or verified mark. */
  void scanMarkedChunks(ReadPurpose purpose, int firstChunkIndex, ChunkVisitor visitor);

  /** Replicates the commits and returns one result for each. Concurrent calls share a log entry. */
  CompletableFuture<List<RepairResult>> commitRepairs(List<RepairCommit> commits);

  CompletableFuture<Void> reportPieces(List<PieceReport> reports);

  /** Returns an upper bound of the time since any running download fetched its first records. */
  default Duration getOldestDownloadAge() {
    return Duration.ZERO;
  }

  /** Returns the applied epoch that piece writes must carry. Needs no lock. */
  long getWriteEpoch();

  /** Starts a higher write epoch and returns it. Epochs are not consecutive. */
  CompletableFuture<Long> advanceWriteEpoch();

  /**
   * Commits that pieces of epochs below minimumEpoch are rejected, and returns the resulting
   * minimum, which exceeds neither the write epoch nor an epoch that a gateway leases for running
   * writes. A scan that starts afterwards sees every reference to such a piece.
   */
  CompletableFuture<Long> fenceEpochs(long minimumEpoch);
}
