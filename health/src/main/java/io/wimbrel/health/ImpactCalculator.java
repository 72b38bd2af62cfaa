package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Computes one what-if host loss, with counters for a single page of chunks at a time. */
final class ImpactCalculator {
  private final ChunkStates chunks;
  private final HealthTree tree;
  private final long[] histogram;
  private final byte[] lostCounts = new byte[ChunkStates.PAGE_SIZE];
  private final Map<Integer, NodeHealth> worstFileByIndex = new HashMap<>();
  private final TreeSet<NodeHealth> worstFiles =
      new TreeSet<>(
          Comparator.comparingInt(NodeHealth::health).thenComparingInt(NodeHealth::index));
  private int pageStart;

  ImpactCalculator(ChunkStates chunks, HealthTree tree) {
    this.chunks = chunks;
    this.tree = tree;
    histogram = chunks.getHistogram(false);
  }

  HostImpact computeImpact(
      HostPieceIndex index, HostTable hosts, Collection<Integer> hostIds, int maxFiles) {
    var liveKeys = new LongArrayList();
    var otherKeys = new LongArrayList();
    for (int hostId : Set.copyOf(hostIds)) {
      for (PieceKind kind : PieceKind.values()) {
        (kind.isLive(hosts.getState(hostId)) ? liveKeys : otherKeys).add(kind.getListKey(hostId));
      }
    }
    long pieceCount = index.scanLists(otherKeys, (_, _) -> {});
    pieceCount +=
        index.scanLists(
            liveKeys,
            (chunkIndexes, count) -> {
              if (chunkIndexes[0] - pageStart >= lostCounts.length) {
                finishPage(maxFiles);
                pageStart = chunkIndexes[0] & -lostCounts.length;
              }
              for (int i = 0; i < count; i++) {
                lostCounts[chunkIndexes[i] - pageStart]++;
              }
            });
    finishPage(maxFiles);
    return new HostImpact(histogram, List.copyOf(worstFiles), pieceCount);
  }

  private void finishPage(int maxFiles) {
    for (int offset = 0; offset < lostCounts.length; offset++) {
      if (lostCounts[offset] == 0) {
        continue;
      }
      int oldHealth = chunks.getChunkHealth(pageStart + offset);
      int health = oldHealth - lostCounts[offset];
      lostCounts[offset] = 0;
      histogram[oldHealth]--;
      histogram[health]++;
      int fileIndex = tree.getFileIndex(pageStart + offset);
      // The file's least healthy chunk may be one that loses nothing.
      int fileHealth = Math.min(health, tree.getTrueHealth(tree.getFileNode(fileIndex)));
      if (worstFiles.size() < maxFiles
          || (maxFiles > 0 && fileHealth < worstFiles.last().health())) {
        offerFile(new NodeHealth(false, fileIndex, fileHealth), maxFiles);
      }
    }
  }

  private void offerFile(NodeHealth file, int maxFiles) {
    NodeHealth previous = worstFileByIndex.get(file.index());
    if (previous != null) {
      if (previous.health() <= file.health()) {
        return;
      }
      worstFiles.remove(previous);
    }
    worstFiles.add(file);
    worstFileByIndex.put(file.index(), file);
    if (worstFiles.size() > maxFiles) {
      worstFileByIndex.remove(worstFiles.removeLast().index());
    }
  }
}
