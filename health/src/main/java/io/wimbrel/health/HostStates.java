package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/** The last applied state of each host. A host that is offline and not draining takes one byte. */
final class HostStates {
  private static final int ONLINE = 1;
  private static final int QUARANTINED = 2;
  private static final int DRAINING = 4;
  private static final int PAGE_SHIFT = 16;
  private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

  private final Int2ObjectOpenHashMap<HostState> states = new Int2ObjectOpenHashMap<>(16, 0.25f);

  /**
   * One byte per host id, so that the 30 look-ups for a chunk stay in the L1 cache: a bit for each
   * {@link PieceKind} that is live on the host, and {@link ChunkStates#MOVING}.
   */
  private byte[][] effectPages = new byte[0][];

  static LongList getListKeys(int hostId) {
    var listKeys = new LongArrayList();
    for (PieceKind kind : PieceKind.values()) {
      listKeys.add(kind.getListKey(hostId));
    }
    return listKeys;
  }

  HostState getState(int hostId) {
    HostState state = states.get(hostId);
    return state == null ? new HostState(hostId, false, false, false) : state;
  }

  void setState(HostState state) {
    if (state.online() || state.draining()) {
      states.put(state.hostId(), state);
    } else {
      states.remove(state.hostId());
    }
    int pageIndex = state.hostId() >>> PAGE_SHIFT;
    if (pageIndex >= effectPages.length) {
      effectPages = Arrays.copyOf(effectPages, pageIndex + 1);
    }
    if (effectPages[pageIndex] == null) {
      effectPages[pageIndex] = new byte[PAGE_SIZE];
    }
    int effect = state.draining() ? ChunkStates.MOVING : 0;
    for (PieceKind kind : PieceKind.values()) {
      effect |= kind.isLive(state) ? 1 << kind.getCode() : 0;
    }
    effectPages[pageIndex][state.hostId() & (PAGE_SIZE - 1)] = (byte) effect;
  }

  private int getEffect(int hostId) {
    int pageIndex = hostId >>> PAGE_SHIFT;
    return pageIndex < effectPages.length && effectPages[pageIndex] != null
        ? effectPages[pageIndex][hostId & (PAGE_SIZE - 1)]
        : 0;
  }

  LongList getDrainingListKeys() {
    var listKeys = new LongArrayList();
    for (HostState state : states.values()) {
      if (state.draining()) {
        listKeys.addAll(getListKeys(state.hostId()));
      }
    }
    return listKeys;
  }

  /** Returns the health and draining bits of a chunk's state byte. */
  int computeState(ChunkPieces pieces) {
    int health = 0;
    int flags = 0;
    for (int i = 0; i < pieces.hostIds().length; i++) {
      int effect = getEffect(pieces.hostIds()[i]);
      health += effect >>> pieces.getKind(i).getCode() & 1;
      flags |= effect & ChunkStates.MOVING;
    }
    return health | flags;
  }

  void writeCheckpoint(CheckpointWriter writer) {
    var values = new IntArrayList();
    for (HostState state : states.values()) {
      values.add(state.hostId());
      values.add(
          (state.online() ? ONLINE : 0)
              | (state.quarantined() ? QUARANTINED : 0)
              | (state.draining() ? DRAINING : 0));
    }
    writer.writeInts(values.toIntArray());
  }

  void readCheckpoint(CheckpointReader reader) {
    int[] values = reader.readInts();
    for (int i = 0; i < values.length; i += 2) {
      int flags = values[i + 1];
      setState(
          new HostState(
              values[i],
              (flags & ONLINE) != 0,
              (flags & QUARANTINED) != 0,
              (flags & DRAINING) != 0));
    }
  }
}
