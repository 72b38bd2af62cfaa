package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.stream.IntStream;

/** A cursor over the chunks that have a piece on a host whose provider changed. */
final class StaleChunks {
  /** With more hosts, opening their lists for each batch costs more than the batch's records. */
  private static final int MAX_LISTED_HOST_COUNT = 64;

  private final HostPieceIndex index;
  private final ChunkStates chunks;
  private final IntSet hostIds = new IntAVLTreeSet();
  private int nextChunkIndex;

  StaleChunks(HostPieceIndex index, ChunkStates chunks) {
    this.index = index;
    this.chunks = chunks;
  }

  boolean isEmpty() {
    return hostIds.isEmpty();
  }

  /** Restarts the cursor, unless the hosts hold no piece, as new hosts do. */
  void addHosts(Collection<Integer> changedHostIds) {
    LongList listKeys = getListKeys(changedHostIds);
    if (index.countRunEntries(listKeys) > 0 || index.countChunks(listKeys) > 0) {
      hostIds.addAll(changedHostIds);
      nextChunkIndex = 0;
    }
  }

  /** Removes and returns up to maxCount chunks. It may return chunks that are not stale. */
  int[] pollChunks(int maxCount) {
    int[] chunkIndexes;
    if (hostIds.size() > MAX_LISTED_HOST_COUNT) {
      chunkIndexes =
          IntStream.range(nextChunkIndex, Math.toIntExact(chunks.getCapacity()))
              .filter(chunks::isPresent)
              .limit(maxCount)
              .toArray();
    } else {
      chunkIndexes = index.listChunks(getListKeys(hostIds), nextChunkIndex, maxCount);
    }
    if (chunkIndexes.length < maxCount) {
      hostIds.clear();
    } else {
      nextChunkIndex = chunkIndexes[maxCount - 1] + 1;
    }
    return IntStream.of(chunkIndexes).distinct().toArray();
  }

  void writeCheckpoint(CheckpointWriter writer) {
    writer.writeInts(nextChunkIndex);
    writer.writeInts(hostIds.toIntArray());
  }

  void readCheckpoint(CheckpointReader reader) {
    nextChunkIndex = reader.readInts()[0];
    hostIds.addAll(IntList.of(reader.readInts()));
  }

  private static LongList getListKeys(Collection<Integer> listedHostIds) {
    var listKeys = new LongArrayList();
    listedHostIds.forEach(hostId -> listKeys.addAll(HostStates.getListKeys(hostId)));
    return listKeys;
  }
}
