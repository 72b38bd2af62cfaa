package io.wimbrel.metadata.repair;

import static io.wimbrel.codec.PieceMasks.containsIndex;

import com.google.common.primitives.Ints;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.BegunRepairOrBuilder;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * Orders the piece indexes that a repair may build. Building an index erases its location, so the
 * indexes whose pieces are most likely to become live again come last.
 *
 * @param maxPieces the exclusive upper bound of the ordinary indexes
 * @param lostSequence a host that has not been live since this event is not expected to return
 * @param displacedMask the pieces that must not become live again
 */
public record PieceIndexOrder(
    int dataPieces,
    int maxPieces,
    IntFunction<HostStatus> statuses,
    long lostSequence,
    long displacedMask) {
  /** The host may overwrite its own piece, and may be the only target. */
  private static final long OVERWRITABLE_RANK = Long.MIN_VALUE;

  private static final long DRAINING_RANK = OVERWRITABLE_RANK + 1;
  private static final long DISPLACED_RANK = DRAINING_RANK + 1;

  /** A read of a range whose data piece is missing must download data_pieces whole pieces. */
  private static final long LOST_DATA_RANK = DISPLACED_RANK + 1;

  /** Plus the host's event sequence. A host's record expires only when no chunk names the host. */
  private static final long LOST_RANK = LOST_DATA_RANK + 1;

  /** The rank of a piece that may return is higher: its host's event sequence. */
  private static final long VACANT_RANK = -1;

  /** Adds preferred_indexes to repair, which has its record and masks. */
  public BegunRepair.Builder addPreferredIndexes(BegunRepair.Builder repair) {
    long keptMask = repair.getLiveMask() & ~repair.getDrainingMask();
    long spareMask = SpareIndexes.getMask(repair.getRecord());
    IntToLongFunction ranks = pieceIndex -> computeRank(repair, pieceIndex);
    for (int pieceIndex : sortIndexes((((1L << maxPieces) - 1) | spareMask) & ~keptMask, ranks)) {
      // Routine repair builds a spare piece only to overwrite or move one.
      if (!containsIndex(spareMask, pieceIndex) || ranks.applyAsLong(pieceIndex) <= DRAINING_RANK) {
        repair.addPreferredIndexes(pieceIndex);
      }
    }
    return repair;
  }

  /** Returns the spare indexes that are not live, best first. The vacant ones lead. */
  public List<Integer> listSpareIndexes(BegunRepairOrBuilder repair) {
    long usableMask = SpareIndexes.getMask(repair.getRecord()) & ~repair.getLiveMask();
    long recordedMask = SpareIndexes.selectRecorded(repair.getRecord());
    return Ints.asList(
        Ints.concat(
            PieceMasks.toIndexes(usableMask & ~recordedMask),
            sortIndexes(usableMask & recordedMask, pieceIndex -> computeRank(repair, pieceIndex))));
  }

  private static int[] sortIndexes(long pieceMask, IntToLongFunction rankFunction) {
    int[] indexes = PieceMasks.toIndexes(pieceMask);
    long[] ranks = new long[Long.SIZE];
    for (int pieceIndex : indexes) {
      ranks[pieceIndex] = rankFunction.applyAsLong(pieceIndex);
    }
    IntArrays.stableSort(indexes, (left, right) -> Long.compare(ranks[left], ranks[right]));
    return indexes;
  }

  private long computeRank(BegunRepairOrBuilder repair, int pieceIndex) {
    int hostId = new ChunkLocations(repair.getRecord()).getHostId(pieceIndex);
    if (hostId == ChunkLocations.NO_HOST) {
      return pieceIndex < dataPieces ? LOST_DATA_RANK : VACANT_RANK;
    }
    if (containsIndex(repair.getDrainingMask(), pieceIndex)) {
      return DRAINING_RANK;
    }
    HostStatus host = statuses.apply(hostId);
    boolean unreadable = containsIndex(repair.getRecord().getUnreadableMask(), pieceIndex);
    if (unreadable && HostStatuses.acceptsPieces(host)) {
      return OVERWRITABLE_RANK;
    }
    if (containsIndex(displacedMask, pieceIndex)) {
      return DISPLACED_RANK;
    }
    if (unreadable
        || host.getQuarantined()
        || host.getRemoved()
        || host.getEventSequence() <= lostSequence) {
      return pieceIndex < dataPieces ? LOST_DATA_RANK : LOST_RANK + host.getEventSequence();
    }
    return host.getEventSequence();
  }
}
