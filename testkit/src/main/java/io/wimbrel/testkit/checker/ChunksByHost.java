package io.wimbrel.testkit.checker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The chunks of one shard that have or had a piece on each host. Each host's entries are linked
 * through one sequential array, so adding a piece causes no cache miss.
 */
final class ChunksByHost {
  private final List<ChunkModel> chunks = new ArrayList<>();

  /** Per entry: an index into chunks, then the end of the same host's previous entry, or 0. */
  private final IntArrayList entries = new IntArrayList();

  private int[] lastEntryEndsByHostId = new int[0];

  void addPiece(int hostId, ChunkModel chunk) {
    if (chunks.isEmpty() || chunks.getLast().id != chunk.id) {
      chunks.add(chunk);
    }
    if (hostId >= lastEntryEndsByHostId.length) {
      lastEntryEndsByHostId = Arrays.copyOf(lastEntryEndsByHostId, 2 * hostId + 1);
    }
    entries.add(chunks.size() - 1);
    entries.add(lastEntryEndsByHostId[hostId]);
    lastEntryEndsByHostId[hostId] = entries.size();
  }

  /**
   * Visits the chunks of the hosts in the order of their addition. A chunk can be visited
   * repeatedly.
   */
  void visitChunks(List<ShardHost> hosts, Consumer<ChunkModel> visitor) {
    var entryEnds = new IntArrayList();
    for (ShardHost host : hosts) {
      entryEnds.add(
          host.host.id < lastEntryEndsByHostId.length ? lastEntryEndsByHostId[host.host.id] : 0);
    }
    var chunkIndexes = new BitSet();
    // Following all lists in step overlaps their cache misses.
    for (entryEnds.removeIf(end -> end == 0);
        !entryEnds.isEmpty();
        entryEnds.removeIf(end -> end == 0)) {
      for (int index = 0; index < entryEnds.size(); index++) {
        int end = entryEnds.getInt(index);
        chunkIndexes.set(entries.getInt(end - 2));
        entryEnds.set(index, entries.getInt(end - 1));
      }
    }
    chunkIndexes.stream().mapToObj(chunks::get).forEach(visitor);
  }
}
