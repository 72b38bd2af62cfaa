package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** The last applied state of each host. Hosts that are offline and not draining take no memory. */
final class HostTable {
  private static final int ONLINE = 1;
  private static final int QUARANTINED = 2;
  private static final int DRAINING = 4;

  private final Int2ObjectOpenHashMap<HostState> states = new Int2ObjectOpenHashMap<>(16, 0.25f);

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
      HostState host = states.get(pieces.hostIds()[i]);
      if (host != null) {
        health += pieces.getKind(i).isLive(host) ? 1 : 0;
        flags |= host.draining() ? ChunkStates.DRAINING : 0;
      }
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
