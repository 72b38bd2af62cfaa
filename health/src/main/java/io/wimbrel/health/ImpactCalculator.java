package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Computes one what-if host loss, by applying it to a copy of one page of chunks at a time. */
final class ImpactCalculator {
  private final ChunkStates chunks;
  private final HealthTree tree;
  private final int maxFiles;

  private record RangeImpact(StateCounter counter, WorstFiles files) {}

  ImpactCalculator(ChunkStates chunks, HealthTree tree, int maxFiles) {
    this.chunks = chunks;
    this.tree = tree;
    this.maxFiles = maxFiles;
  }

  HostImpact computeImpact(HostPieceIndex index, HostStates hosts, Collection<Integer> hostIds) {
    var liveKeys = new LongArrayList();
    var otherKeys = new LongArrayList();
    for (int hostId : Set.copyOf(hostIds)) {
      for (PieceKind kind : PieceKind.values()) {
        (kind.isLive(hosts.getState(hostId)) ? liveKeys : otherKeys).add(kind.getListKey(hostId));
      }
    }
    ListScan.Source source = index.prefetchLists(liveKeys);
    int[] countByState = new int[ChunkStates.STATE_COUNT];
    var files = new WorstFiles(maxFiles);
    for (RangeImpact impact :
        ParallelTasks.mapInputs(chunks.splitPages(), range -> computeRange(source, range))) {
      impact.counter().addCounts(countByState);
      impact.files().listFiles().forEach(files::offerFile);
    }
    return new HostImpact(
        chunks.computeHistogram(countByState, false),
        files.listFiles(),
        chunks.countLostPieces(countByState) + index.countChunks(otherKeys));
  }

  private RangeImpact computeRange(ListScan.Source source, ChunkStates.PageRange range) {
    var impact = new RangeImpact(new StateCounter(), new WorstFiles(maxFiles));
    var scan = new ListScan(source, range.getFirstChunkIndex());
    byte[] states = new byte[ChunkStates.PAGE_SIZE];
    for (int page = range.startPage(); page < range.endPage(); page++) {
      System.arraycopy(chunks.getPage(page), 0, states, 0, states.length);
      scan.applyChange(StateChange.LOSE_PIECE, page, states);
      impact.counter().countPage(states);
      offerAffectedFiles(page, states, impact.files());
    }
    scan.releaseBuffers();
    return impact;
  }

  /** Offers the file of each extent in which states differs from the current page. */
  private void offerAffectedFiles(int page, byte[] states, WorstFiles files) {
    byte[] current = chunks.getPage(page);
    int pageStart = page << ChunkStates.PAGE_SHIFT;
    int offset = 0;
    while (true) {
      int equalCount =
          Arrays.mismatch(current, offset, current.length, states, offset, states.length);
      if (equalCount < 0) {
        return;
      }
      offset += equalCount;
      int extent = tree.findExtent(pageStart + offset);
      int file = tree.findFile(extent);
      // The file's least healthy chunk may be one that loses nothing.
      int health = tree.getTrueHealth(file);
      for (int end = tree.getExtentEnd(extent) - pageStart; offset < end; offset++) {
        health = Math.min(health, ChunkStates.getHealth(states[offset]));
      }
      if (files.acceptsHealth(health)) {
        files.offerFile(new NodeHealth(false, NodeTable.getIndex(file), health));
      }
    }
  }

  /** The maxCount least healthy files, each with the lowest health that was offered for it. */
  private static final class WorstFiles {
    private final int maxCount;
    private final Map<Integer, NodeHealth> fileByIndex = new HashMap<>();
    private final TreeSet<NodeHealth> files =
        new TreeSet<>(
            Comparator.comparingInt(NodeHealth::health).thenComparingInt(NodeHealth::index));

    WorstFiles(int maxCount) {
      this.maxCount = maxCount;
    }

    boolean acceptsHealth(int health) {
      return files.size() < maxCount || (maxCount > 0 && health < files.last().health());
    }

    void offerFile(NodeHealth file) {
      NodeHealth previous = fileByIndex.get(file.index());
      if (previous != null) {
        if (previous.health() <= file.health()) {
          return;
        }
        files.remove(previous);
      }
      files.add(file);
      fileByIndex.put(file.index(), file);
      if (files.size() > maxCount) {
        fileByIndex.remove(files.removeLast().index());
      }
    }

    List<NodeHealth> listFiles() {
      return List.copyOf(files);
    }
  }
}
