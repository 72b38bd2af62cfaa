package io.wimbrel.metadata.balance;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One pass over the pieces that a shard has on sources beyond their shares, and over its dependent
 * chunks. It comes from the health cache, takes up to two bits for each chunk, and offers each
 * chunk once.
 */
final class MovePass {
  /** Bounds the time for which the shard's lock is held. */
  private static final int PAGE_CHUNK_COUNT = 65_536;

  private final Int2LongOpenHashMap excessByHost = new Int2LongOpenHashMap();
  private final BitSet remainingChunks = new BitSet();
  private final BitSet dependentChunks = new BitSet();
  private final long totalCount;
  private int nextChunkIndex;

  /** The pass begins at firstChunkIndex, and wraps around. */
  MovePass(
      Shard shard,
      List<HostStatus> sources,
      List<DomainLevel> dependenceLevels,
      int firstChunkIndex) {
    nextChunkIndex = firstChunkIndex;
    long chunkCount = shard.countChunks();
    for (HostStatus source : sources) {
      long excess =
          shard.callLocked(health -> health.countHostPieces(source.getHostId()))
              - (long) Math.ceil((double) source.getBalance().getPieceShare() * chunkCount);
      if (excess > 0) {
        excessByHost.put(source.getHostId(), excess);
        addChunks(
            remainingChunks,
            from ->
                shard.callLocked(
                    health -> health.listHostChunks(source.getHostId(), from, PAGE_CHUNK_COUNT)));
      }
    }
    for (DomainLevel level : dependenceLevels) {
      addChunks(
          dependentChunks,
          from ->
              shard.callLocked(health ->
                  health.listDependentChunks(
                      level.ordinal(), /* margin= */ 0, from, PAGE_CHUNK_COUNT)));
    }
    remainingChunks.or(dependentChunks);
    totalCount = excessByHost.values().longStream().sum() + dependentChunks.cardinality();
  }

  private static void addChunks(BitSet chunks, IntFunction<int[]> pageByFirstIndex) {
    for (int[] page = pageByFirstIndex.apply(0);
        page.length > 0;
        page = pageByFirstIndex.apply(page[page.length - 1] + 1)) {
      IntStream.of(page).forEach(chunks::set);
    }
  }

  boolean isDependent(int chunkIndex) {
    return dependentChunks.get(chunkIndex);
  }

  /** Returns the excess of all sources, plus the dependent chunks, when the pass began. */
  long getTotalCount() {
    return totalCount;
  }

  long getExcess(int hostId) {
    return excessByHost.get(hostId);
  }

  int getNextChunkIndex() {
    return nextChunkIndex;
  }

  boolean isFinished() {
    return remainingChunks.isEmpty();
  }

  /** Removes and returns up to maxCount chunks, ascending. */
  int[] pollChunks(int maxCount) {
    if (remainingChunks.nextSetBit(nextChunkIndex) < 0) {
      nextChunkIndex = 0;
    }
    int[] indexes =
        IntStream.iterate(
                remainingChunks.nextSetBit(nextChunkIndex),
                index -> index >= 0,
                index -> remainingChunks.nextSetBit(index + 1))
            .limit(maxCount)
            .toArray();
    for (int index : indexes) {
      remainingChunks.clear(index);
      nextChunkIndex = index + 1;
    }
    return indexes;
  }

  /** Counts the pieces of pieceMask as moved. The next pass finds those whose moves failed. */
  void subtractPieces(ChunkRecord record, long pieceMask) {
    for (int pieceIndex : PieceMasks.toIndexes(pieceMask)) {
      int hostId = record.getHostIds(pieceIndex);
      if (excessByHost.containsKey(hostId) && excessByHost.addTo(hostId, -1) <= 1) {
        excessByHost.remove(hostId);
        if (excessByHost.isEmpty()) {
          remainingChunks.and(dependentChunks);
        }
      }
    }
  }
}
