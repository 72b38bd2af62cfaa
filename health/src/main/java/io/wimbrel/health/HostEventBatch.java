package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Converts a batch of host states into changes of posting lists, and applies them to the tree. */
final class HostEventBatch {
  /** Propagating one chunk's change costs about as much as recomputing this many chunks. */
  private static final int PROPAGATION_COST = 32;

  /** In the order of application. */
  private final Map<StateChange, LongList> listKeysByChange = new LinkedHashMap<>();

  /** Stores states in hosts, and collects the lists whose pieces they affect. */
  HostEventBatch(HostTable hosts, Collection<HostState> states) {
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
    listKeysByChange.put(StateChange.CLEAR_DRAINING, drainEnded);
    // A chunk has one draining bit for all of its hosts, so the remaining hosts set it again.
    listKeysByChange.put(
        StateChange.SET_DRAINING,
        drainEnded.isEmpty() ? drainStarted : hosts.getDrainingListKeys());
    listKeysByChange.values().removeIf(LongList::isEmpty);
  }

  /** Returns true if it recomputed the whole tree, which notifies no listener. */
  boolean applyBatch(HostPieceIndex index, ChunkStates chunks, HealthTree tree) {
    long entryCount = listKeysByChange.values().stream().mapToLong(index::countRunEntries).sum();
    if (entryCount * PROPAGATION_COST <= chunks.getCapacity()) {
      listKeysByChange.forEach((change, listKeys) ->
          index.scanLists(listKeys, (indexes, count) -> tree.applyChange(change, indexes, count)));
      return false;
    }
    listKeysByChange.forEach((change, listKeys) ->
        index.scanListsInParallel(
            listKeys,
            chunks.getPageCount(),
            chunks.getTaskCount(),
            (indexes, count) -> chunks.applyChange(change, indexes, count)));
    chunks.recountStates();
    tree.recomputeMinima();
    return true;
  }
}
