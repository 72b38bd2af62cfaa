package io.wimbrel.metadata.cluster;

import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.List;

/**
 * What the cluster group has issued, and a restore or recovery must neither revert nor issue again.
 *
 * @param subscribers deleted ones included
 * @param backupPosition identifies the target that has the later changes
 */
public record IssuedRecords(
    List<Subscriber> subscribers, Counters counters, BackupPosition backupPosition) {
  /** The next ids, and the last log index. */
  public record Counters(int nextHostId, int nextSubscriberId, long logIndex) {
    public static final Counters ZERO = new Counters(0, 0, 0);

    /** Returns the maximum of each counter. */
    public Counters mergeCounters(Counters other) {
      return new Counters(
          Math.max(nextHostId, other.nextHostId),
          Math.max(nextSubscriberId, other.nextSubscriberId),
          Math.max(logIndex, other.logIndex));
    }
  }
}
