package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ShardEntryApplied;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the time at which the metadata groups have grown from three replicas to five. */
final class ReplicaGrowth implements EventHandler {
  private static final int INITIAL_REPLICA_COUNT = 3;
  private static final int MAX_REPLICA_COUNT = 5;

  /** The time that a replica gets to become a voter after it has caught up. */
  private static final long PROMOTION_NANOS = 20 * Times.SECOND;

  private record LastEntry(long logIndex, Set<String> processes) {}

  private final int shardCount;
  private final Map<Integer, LastEntry> lastEntriesByShardId = new HashMap<>();
  private final Set<Integer> grownShardIds = new HashSet<>();
  private long catchUpTime = Times.NEVER;

  ReplicaGrowth(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Returns the voters that each group has at time, if the cluster has that many nodes. */
  int getReplicaCount(long time) {
    return time < catchUpTime + PROMOTION_NANOS ? INITIAL_REPLICA_COUNT : MAX_REPLICA_COUNT;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (catchUpTime != Times.NEVER || !(event.message() instanceof ShardEntryApplied entry)) {
      return;
    }
    LastEntry last = lastEntriesByShardId.get(entry.getShardId());
    if (last == null || last.logIndex() < entry.getLogIndex()) {
      last = new LastEntry(entry.getLogIndex(), new HashSet<>());
      lastEntriesByShardId.put(entry.getShardId(), last);
    }
    if (last.logIndex() == entry.getLogIndex()) {
      last.processes().add(event.process());
    }
    if (last.processes().size() == MAX_REPLICA_COUNT) {
      grownShardIds.add(entry.getShardId());
    }
    if (grownShardIds.size() == shardCount) {
      catchUpTime = event.timeNanos();
    }
  }
}
