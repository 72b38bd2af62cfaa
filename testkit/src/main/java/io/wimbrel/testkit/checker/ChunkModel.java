package io.wimbrel.testkit.checker;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ScenarioStarted;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A chunk's committed record, its copies on hosts, and the health values derived from both. */
final class ChunkModel {
  private static final int PRODUCT_MATRIX_INDEX_COUNT = 49;

  /** A rise of the recorded health, linked to the preceding one. */
  private record Increase(long time, int oldHealth, @Nullable Increase previous) {}

  final int shardId;
  final long id;
  final PieceCopies copies;

  /** The committed host of each piece. */
  @Nullable ShardHost[] locations;

  /** Known from the commit. */
  ChunkCode code = ChunkCode.CHUNK_CODE_REED_SOLOMON;

  /** The chunk is in the chunk table. */
  boolean committed;

  /** The recorded health has been below data_pieces at some time since the commit. */
  boolean wasUnavailable;

  long firstWriteTime = Times.NEVER;
  int sealedPieceBytes;
  long unreadableMask;
  long verifiedMask;
  int activeGrantCount;

  /** The number of the last bulk update that visited the chunk. */
  int updateNumber;

  /** Live pieces according to the committed metadata; at most total_pieces. */
  int recordedHealth;

  /** Committed, valid, unmarked pieces on hosts that answer; at most total_pieces. */
  int actualHealth;

  /** Committed, valid pieces on hosts that answer or whose process is only interrupted. */
  int onlinePieceCount;

  /** Committed, valid pieces on hosts that answer now or later. */
  int durablePieceCount;

  /**
   * By the committed metadata: recoverable, and at or below the threshold, being drained or
   * misplaced.
   */
  boolean needsRepair;

  /** The recorded pieces exceed the attainable provider cap. */
  boolean misplaced;

  /** The chunk is above the threshold and has no draining piece. */
  boolean otherwiseHealthy;

  /** The end of the last period in which the chunk was otherwise healthy. */
  long otherwiseHealthyUntil = Times.ORIGIN;

  /** No piece was committed since the chunk's last grant. */
  boolean unchangedSinceGrant;

  /** A grant ended without a commit, so the shard may have postponed the move. */
  boolean moveFailed;

  /** The end of the last period with too few reachable valid pieces for a read. */
  long unreadableUntil = Times.ORIGIN;

  /** The start of the current period with a recorded health below min_upload_pieces. */
  long unsafeSince = Times.NEVER;

  WaitingIndex.@Nullable Entry waitingEntries;

  /** The pieces whose committed host has a valid copy. */
  private long validMask;

  private long supersededMask;
  private @Nullable Increase lastIncrease;

  ChunkModel(int shardId, long id, int totalPieces) {
    this.shardId = shardId;
    this.id = id;
    copies = new PieceCopies(totalPieces);
    locations = new ShardHost[ErasureScheme.computeMaxPieces(totalPieces)];
  }

  /** Sets the code, which determines the piece indexes that a commit may use. */
  void setCode(ChunkCode newCode) {
    code = newCode;
    if (code == ChunkCode.CHUNK_CODE_PRODUCT_MATRIX) {
      locations = Arrays.copyOf(locations, PRODUCT_MATRIX_INDEX_COUNT);
    }
  }

  /** Returns 0 if the piece has no committed host. */
  int getHostId(int piece) {
    ShardHost location = locations[piece];
    return location == null ? 0 : location.host.id;
  }

  IntStream listPieces() {
    return IntStream.range(0, locations.length).filter(piece -> locations[piece] != null);
  }

  long countHolders(Predicate<ShardHost> filter) {
    return Stream.of(locations).filter(host -> host != null && filter.test(host)).count();
  }

  /** Counts the pieces that are recorded as live, and whose index and host pass filter. */
  long countLivePieces(BiPredicate<Integer, ShardHost> filter) {
    return listPieces()
        .filter(piece ->
            isRecordedLive(piece) && filter.test(piece, Objects.requireNonNull(locations[piece])))
        .count();
  }

  boolean isValid(int piece) {
    return hasBit(validMask, piece);
  }

  boolean isWaiting() {
    return needsRepair && activeGrantCount == 0;
  }

  boolean isConfirmed(int piece) {
    return hasBit(validMask, piece) || copies.isConfirmed(getHostId(piece), piece);
  }

  boolean isRecordedLive(int piece) {
    ShardHost location = locations[piece];
    return location != null
        && location.isRecordedOnline()
        && !hasBit(unreadableMask, piece)
        && (!location.status.getQuarantined() || hasBit(verifiedMask, piece));
  }

  /** Counts the missing or corrupt pieces on online hosts that the metadata records as live. */
  int countUndetectedBadPieces() {
    int count = 0;
    for (int piece = 0; piece < locations.length; piece++) {
      ShardHost location = locations[piece];
      if (location != null
          && !hasBit(validMask, piece)
          && location.host.isOnline()
          && isRecordedLive(piece)) {
        count++;
      }
    }
    return count;
  }

  /** Returns the time since which the recorded health has been at least health. */
  long getTimeOfIncreaseTo(int health) {
    for (Increase increase = lastIncrease; increase != null; increase = increase.previous()) {
      if (increase.oldHealth() < health) {
        return increase.time();
      }
    }
    return Times.ORIGIN;
  }

  void setLocation(int piece, @Nullable ShardHost location) {
    locations[piece] = location;
    unchangedSinceGrant = false;
    moveFailed = false;
    unreadableMask &= ~(1L << piece);
    verifiedMask &= ~(1L << piece);
    updateValidity(piece);
  }

  void updateValidity(int piece) {
    validMask &= ~(1L << piece);
    if (copies.isValid(getHostId(piece), piece)) {
      validMask |= 1L << piece;
    }
  }

  void updateSupersededMask(SpreadModel spread) {
    supersededMask =
        spread.computeSupersededMask(SpreadModel.toMask(listPieces()), this::isRecordedLive);
  }

  void recountProviders(SpreadModel spread) {
    misplaced =
        spread.isMisplaced(
            SpreadModel.toMask(listPieces()),
            supersededMask,
            piece -> Objects.requireNonNull(locations[piece]).status);
  }

  /** Recounts every derived value from the pieces. */
  void recountHealth(ScenarioStarted parameters, long time) {
    int oldHealth = recordedHealth;
    recordedHealth = 0;
    actualHealth = 0;
    onlinePieceCount = 0;
    durablePieceCount = 0;
    int readableCount = 0;
    boolean draining = false;
    for (int piece = 0; piece < locations.length; piece++) {
      ShardHost location = locations[piece];
      if (location == null) {
        continue;
      }
      if (isRecordedLive(piece)) {
        recordedHealth++;
        draining |= location.status.getDraining();
      }
      if (hasBit(validMask, piece) && !location.host.destroyed) {
        durablePieceCount++;
        onlinePieceCount += location.host.isOnline() ? 1 : 0;
        if (location.host.isReachable()) {
          readableCount += location.host.readFaultCount == 0 ? 1 : 0;
          actualHealth += hasBit(unreadableMask, piece) ? 0 : 1;
        }
      }
    }
    recordedHealth = Math.min(recordedHealth, parameters.getTotalPieces());
    actualHealth = Math.min(actualHealth, parameters.getTotalPieces());
    otherwiseHealthy = recordedHealth > parameters.getRepairThreshold() && !draining;
    otherwiseHealthyUntil = otherwiseHealthy ? Times.NEVER : Math.min(otherwiseHealthyUntil, time);
    needsRepair =
        committed
            && recordedHealth >= parameters.getDataPieces()
            && (!otherwiseHealthy || (misplaced && !moveFailed));
    unsafeSince =
        committed && recordedHealth < parameters.getMinUploadPieces()
            ? Math.min(unsafeSince, time)
            : Times.NEVER;
    unreadableUntil =
        readableCount < parameters.getDataPieces() ? Times.NEVER : Math.min(unreadableUntil, time);
    if (recordedHealth > oldHealth) {
      lastIncrease = new Increase(time, oldHealth, lastIncrease);
    }
  }

  static boolean hasBit(long mask, int piece) {
    return ((mask >>> piece) & 1) != 0;
  }

  @Override
  public String toString() {
    return "chunk " + id + " of shard " + shardId;
  }
}
