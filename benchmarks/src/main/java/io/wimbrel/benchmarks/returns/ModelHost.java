package io.wimbrel.benchmarks.returns;

import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/** A simulated host with its recorded pieces and its trash. */
final class ModelHost {
  static final int NEVER = Integer.MAX_VALUE;

  private static final int TRASH_RETENTION_MINUTES = 7 * HostPopulation.DAY_MINUTES;

  final int id;
  final int provider;

  /** The fraction of hosts that are slower. */
  final double speedQuantile;

  final boolean unreliable;
  final Int2IntMap locationIndexesByChunk = new Int2IntOpenHashMap();

  /** When the last absence ends or ended. */
  int returnMinute;

  private final IntArrayFIFOQueue trashExpiryMinutes = new IntArrayFIFOQueue();
  private HostStatus status = HostStatus.getDefaultInstance();

  ModelHost(int id, int provider, double speedQuantile, boolean unreliable) {
    this.id = id;
    this.provider = provider;
    this.speedQuantile = speedQuantile;
    this.unreliable = unreliable;
    setOnline(true, 0);
  }

  /** Its event sequence is the minute of the last change. */
  HostStatus getStatus() {
    return status;
  }

  boolean isOnline() {
    return status.getOnline();
  }

  void setOnline(boolean online, int minute) {
    status = HostStatus.newBuilder().setOnline(online).setEventSequence(minute).build();
  }

  /** The piece enters the trash once the host is online. */
  void discardPiece(int chunkIndex, int minute) {
    locationIndexesByChunk.remove(chunkIndex);
    if (returnMinute != NEVER) {
      trashExpiryMinutes.enqueue(Math.max(minute, returnMinute) + TRASH_RETENTION_MINUTES);
    }
  }

  int countTrash(int minute) {
    while (!trashExpiryMinutes.isEmpty() && trashExpiryMinutes.firstInt() <= minute) {
      trashExpiryMinutes.dequeueInt();
    }
    return trashExpiryMinutes.size();
  }
}
