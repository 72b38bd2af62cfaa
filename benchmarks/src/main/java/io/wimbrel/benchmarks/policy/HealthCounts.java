package io.wimbrel.benchmarks.policy;

import static io.wimbrel.benchmarks.policy.SimulatedCluster.DATA_PIECES;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.TOTAL_PIECES;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;

/** The health of every chunk under one view of which hosts are online. */
final class HealthCounts {
  private final BitSet onlineHosts = new BitSet();
  private final byte[] healthByChunk;
  private final int[] histogram = new int[TOTAL_PIECES + 1];

  HealthCounts(int chunkCount, int hostCount) {
    healthByChunk = new byte[chunkCount];
    histogram[0] = chunkCount;
    onlineHosts.set(1, hostCount + 1);
  }

  boolean isOnline(int hostId) {
    return onlineHosts.get(hostId);
  }

  int getMaxOnlineHostId() {
    return onlineHosts.length() - 1;
  }

  /** Updates a host that holds pieces of chunkIndexes, and returns whether its state changed. */
  boolean setOnline(int hostId, boolean online, IntSet chunkIndexes) {
    if (isOnline(hostId) == online) {
      return false;
    }
    onlineHosts.set(hostId, online);
    chunkIndexes.forEach(index -> setHealth(index, getHealth(index) + (online ? 1 : -1)));
    return true;
  }

  int getHealth(int chunkIndex) {
    return healthByChunk[chunkIndex];
  }

  void setHealth(int chunkIndex, int health) {
    histogram[healthByChunk[chunkIndex]]--;
    histogram[health]++;
    healthByChunk[chunkIndex] = (byte) health;
  }

  int computeHealth(int[] hostIds) {
    int health = 0;
    for (int hostId : hostIds) {
      health += isOnline(hostId) ? 1 : 0;
    }
    return health;
  }

  int countRecoverableBelow(int health) {
    int count = 0;
    for (int i = DATA_PIECES; i < health; i++) {
      count += histogram[i];
    }
    return count;
  }
}
