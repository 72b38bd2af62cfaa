package io.wimbrel.metadata.balance;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One pass over the pieces that a shard has on sources beyond their shares. It comes from the host
 * piece index, takes one bit for each chunk, and offers each chunk once.
 */
final class ExcessPieces {
  /** Bounds the time for which the shard's lock is held. */
  private static final int PAGE_CHUNK_COUNT = 65_536;

  private final Int2LongOpenHashMap excessByHost = new Int2LongOpenHashMap();
  private final BitSet remainingChunks = new BitSet();
  private final long totalCount;
  private int nextChunkIndex;

  /** The pass begins at firstChunkIndex, and wraps around. */
  ExcessPieces(Shard shard, List<HostStatus> sources, int firstChunkIndex) {
    nextChunkIndex = firstChunkIndex;
    long chunkCount = shard.countChunks();
    for (HostStatus source : sources) {
      long excess =
          shard.callLocked(health -> health.countHostPieces(source.getHostId()))
              - (long) Math.ceil((double) source.getBalance().getPieceShare() * chunkCount);
      if (excess > 0) {
        excessByHost.put(source.getHostId(), excess);
        addChunks(shard, source.getHostId());
      }
    }
    totalCount = excessByHost.values().longStream().sum();
  }

  private void addChunks(Shard shard, int hostId) {
    for (int[] page = listChunks(shard, hostId, 0);
        page.length > 0;
        page = listChunks(shard, hostId, page[page.length - 1] + 1)) {
      IntStream.of(page).forEach(remainingChunks::set);
    }
  }

  private static int[] listChunks(Shard shard, int hostId, int fromChunkIndex) {
    return shard.callLocked(
        health -> health.listHostChunks(hostId, fromChunkIndex, PAGE_CHUNK_COUNT));
  }

  /** Returns the excess of all sources when the pass began. */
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
    return excessByHost.isEmpty() || remainingChunks.isEmpty();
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
      if (excessByHost.addTo(hostId, -1) <= 1) {
        excessByHost.remove(hostId);
      }
    }
  }
}
