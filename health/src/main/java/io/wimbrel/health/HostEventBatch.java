package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Converts a batch of host states into changes of posting lists, and applies them to the tree. */
final class HostEventBatch {
  /** Propagating one chunk's change costs about as much as recomputing this many chunks. */
  private static final int PROPAGATION_COST = 32;

  /** More pages would overflow the L2 cache; with fewer, cursors would miss it more often. */
  private static final int PAGES_PER_PASS = 4;

  /** In the order of application. */
  private final Map<StateChange, LongList> listKeysByChange = new LinkedHashMap<>();

  /**
   * Stores states in hosts, and collects the lists whose pieces they affect.
   *
   * @param flagsCleared the moving flags of some chunks with a draining host may be clear
   */
  HostEventBatch(HostStates hosts, Collection<HostState> states, boolean flagsCleared) {
    var previousStates = new HashMap<Integer, HostState>();
    for (HostState state : states) {
      previousStates.putIfAbsent(state.hostId(), hosts.getState(state.hostId()));
      hosts.setState(state);
    }
    var lost = new LongArrayList();
    var gained = new LongArrayList();
    var drainStarted = new LongArrayList();
    var drainEnded = new LongArrayList();
    for (HostState before : previousStates.values()) {
      HostState after = hosts.getState(before.hostId());
      for (PieceKind kind : PieceKind.values()) {
        if (kind.isLive(before) != kind.isLive(after)) {
          (kind.isLive(after) ? gained : lost).add(kind.getListKey(after.hostId()));
        }
        if (before.draining() != after.draining()) {
          (after.draining() ? drainStarted : drainEnded).add(kind.getListKey(after.hostId()));
        }
      }
    }
    listKeysByChange.put(StateChange.LOSE_PIECE, lost);
    listKeysByChange.put(StateChange.GAIN_PIECE, gained);
    listKeysByChange.put(StateChange.CLEAR_MOVING, drainEnded);
    // A chunk has one moving flag for all of its hosts, so the remaining hosts set it again.
    listKeysByChange.put(
        StateChange.SET_MOVING,
        drainEnded.isEmpty() && !flagsCleared ? drainStarted : hosts.getDrainingListKeys());
    listKeysByChange.values().removeIf(LongList::isEmpty);
  }

  boolean clearsMovingFlags() {
    return listKeysByChange.containsKey(StateChange.CLEAR_MOVING);
  }

  /** Returns true if it recomputed the whole tree, which notifies no listener. */
  boolean applyBatch(HostPieceIndex index, ChunkStates chunks, HealthTree tree) {
    long entryCount = listKeysByChange.values().stream().mapToLong(index::countRunEntries).sum();
    boolean recomputesTree = entryCount * PROPAGATION_COST > chunks.getCapacity();
    listKeysByChange.forEach((change, listKeys) -> {
      ListScan.Source source = index.prefetchLists(listKeys);
      if (recomputesTree) {
        changePages(source, change, chunks);
      } else {
        changeExtents(source, change, chunks, tree);
      }
    });
    if (recomputesTree) {
      tree.recomputeMinima();
    }
    return recomputesTree;
  }

  private static void changePages(ListScan.Source source, StateChange change, ChunkStates chunks) {
    chunks.replaceCounts(
        ParallelTasks.mapInputs(
            chunks.splitPages(),
            range -> {
              var scan = new ListScan(source, range.getFirstChunkIndex());
              var counter = new StateCounter();
              for (int page = range.startPage(); page < range.endPage(); page += PAGES_PER_PASS) {
                byte[][] pages =
                    IntStream.range(page, Math.min(page + PAGES_PER_PASS, range.endPage()))
                        .mapToObj(chunks::getPage)
                        .toArray(byte[][]::new);
                scan.applyChange(change, page, pages);
                Arrays.stream(pages).forEach(counter::countPage);
              }
              scan.releaseBuffers();
              return counter;
            }));
  }

  private static void changeExtents(
      ListScan.Source source, StateChange change, ChunkStates chunks, HealthTree tree) {
    Function<ChunkStates.PageRange, ExtentChanges> task =
        range -> {
          ExtentChanges changes = tree.createExtentChanges(change);
          new ListScan(source, range.getFirstChunkIndex())
              .visitChunks(page -> page < range.endPage(), changes);
          return changes;
        };
    List<ChunkStates.PageRange> ranges = chunks.splitPages();
    // A small shard's event does not wait in the pool's queue.
    List<ExtentChanges> results =
        ranges.size() == 1
            ? List.of(task.apply(ranges.getFirst()))
            : ParallelTasks.mapInputs(ranges, task);
    results.forEach(changes -> changes.propagateChanges(tree));
  }
}
