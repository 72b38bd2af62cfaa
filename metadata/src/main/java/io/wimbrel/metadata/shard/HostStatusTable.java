package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.UpdateHostStatuses;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.StoredPiece;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The host statuses that a shard has applied, and the definition of a live piece. Immutable. */
public final class HostStatusTable {
  public static final HostStatusTable EMPTY = new HostStatusTable(0, new Int2ObjectOpenHashMap<>());

  private static final int LIVE = 1;
  private static final int REACHABLE = 2;
  private static final int DRAINING = 4;

  private final long eventSequence;
  private final Int2ObjectOpenHashMap<HostStatus> statuses;

  /**
   * A direct-mapped cache of statuses, so that a piece's look-up touches one cache line. Each slot
   * has two elements: the host id above the flags, and the boot id.
   */
  private final long[] slots;

  private volatile @Nullable SpreadPolicy spreadPolicy;

  private HostStatusTable(long eventSequence, Int2ObjectOpenHashMap<HostStatus> statuses) {
    this.eventSequence = eventSequence;
    this.statuses = statuses;
    slots = new long[2 * HashCommon.nextPowerOfTwo(2 * statuses.size() + 1)];
    for (HostStatus status : statuses.values()) {
      int offset = getSlotOffset(status.getHostId());
      slots[offset] = (long) status.getHostId() << Integer.SIZE | computeFlags(status);
      slots[offset + 1] = status.getBootId();
    }
  }

  /** Returns a copy with the changed statuses, at newEventSequence. */
  public HostStatusTable withStatuses(long newEventSequence, List<HostStatus> changedStatuses) {
    Int2ObjectOpenHashMap<HostStatus> copy = statuses.clone();
    changedStatuses.forEach(status -> copy.put(status.getHostId(), status));
    return new HostStatusTable(newEventSequence, copy);
  }

  /** Returns a table without the statuses of hostIds. */
  HostStatusTable withoutHosts(List<Integer> hostIds) {
    if (hostIds.isEmpty()) {
      return this;
    }
    Int2ObjectOpenHashMap<HostStatus> copy = statuses.clone();
    for (int hostId : hostIds) {
      copy.remove(hostId);
    }
    return new HostStatusTable(eventSequence, copy);
  }

  /** Returns the command that brings this table up to date with snapshot. */
  UpdateHostStatuses.Builder computeUpdate(ClusterSnapshot snapshot) {
    var update = UpdateHostStatuses.newBuilder().setEventSequence(snapshot.getHostEventSequence());
    snapshot.getHosts().stream()
        .map(HostRecord::getStatus)
        .filter(status -> status.getEventSequence() > eventSequence)
        .forEach(update::addStatuses);
    boolean expired = snapshot.getHostExpiryVersion() > eventSequence;
    // A recovery of the cluster group can lose registrations that this shard has applied.
    if (expired || snapshot.getRestoreVersion() > eventSequence) {
      for (HostStatus status : statuses.values()) {
        if (snapshot.findHost(status.getHostId()) == null) {
          update.addStatuses(
              status.toBuilder()
                  .setOnline(false)
                  .setRemoved(true)
                  .setEventSequence(update.getEventSequence()));
          if (expired) {
            update.addExpiredHostIds(status.getHostId());
          }
        }
      }
    }
    return update;
  }

  public long getEventSequence() {
    return eventSequence;
  }

  /** Returns the status of hostId; an unknown host has the default status, which is offline. */
  public HostStatus getStatus(int hostId) {
    return statuses.getOrDefault(hostId, HostStatus.getDefaultInstance());
  }

  /** Returns every status, in no particular order. */
  public Collection<HostStatus> getStatuses() {
    return Collections.unmodifiableCollection(statuses.values());
  }

  /** Returns the policy for these statuses. It is built once, because that visits every host. */
  public SpreadPolicy getSpreadPolicy(CapSteps steps) {
    SpreadPolicy policy = spreadPolicy;
    if (policy == null || !policy.getSteps().equals(steps)) {
      policy = new SpreadPolicy(steps, statuses.values());
      spreadPolicy = policy;
    }
    return policy;
  }

  public boolean isPieceLive(ChunkRecordOrBuilder record, int pieceIndex) {
    long bit = 1L << pieceIndex;
    int requiredFlag = (record.getVerifiedMask() & bit) == 0 ? LIVE : REACHABLE;
    return (record.getUnreadableMask() & bit) == 0
        && hasFlag(record.getHostIds(pieceIndex), requiredFlag);
  }

  /** Returns a mask in which bit i is set when piece i is live. */
  public long computeLiveMask(ChunkRecord record) {
    long liveMask = 0;
    for (int pieceIndex = 0; pieceIndex < record.getHostIdsCount(); pieceIndex++) {
      liveMask |= isPieceLive(record, pieceIndex) ? 1L << pieceIndex : 0;
    }
    return liveMask;
  }

  /** Returns a mask in which bit i is set when piece i is on a draining host. */
  public long computeDrainingMask(ChunkRecord record) {
    long drainingMask = 0;
    for (int pieceIndex = 0; pieceIndex < record.getHostIdsCount(); pieceIndex++) {
      drainingMask |= hasFlag(record.getHostIds(pieceIndex), DRAINING) ? 1L << pieceIndex : 0;
    }
    return drainingMask;
  }

  public int computeHealth(ChunkRecord record) {
    return Long.bitCount(computeLiveMask(record));
  }

  /** Returns true when the host is registered and has not restarted since it acknowledged piece. */
  boolean matchesBootId(StoredPiece piece) {
    int offset = getSlotOffset(piece.getHostId());
    if (piece.getHostId() != 0 && isCached(piece.getHostId(), offset)) {
      return slots[offset + 1] == piece.getBootId();
    }
    HostStatus status = statuses.get(piece.getHostId());
    return status != null && status.getBootId() == piece.getBootId();
  }

  /** Returns true when piece would be live if it were committed now. */
  boolean isConfirmedLive(StoredPiece piece) {
    return hasFlag(piece.getHostId(), LIVE) && matchesBootId(piece);
  }

  private boolean hasFlag(int hostId, int flag) {
    int offset = getSlotOffset(hostId);
    long flags = isCached(hostId, offset) ? slots[offset] : computeFlags(getStatus(hostId));
    return (flags & flag) != 0;
  }

  private int getSlotOffset(int hostId) {
    return (2 * hostId) & (slots.length - 1);
  }

  /** An empty slot holds host id 0, which stands for no host and has no flags. */
  private boolean isCached(int hostId, int offset) {
    return slots[offset] >> Integer.SIZE == hostId;
  }

  private static int computeFlags(HostStatus status) {
    return (HostStatuses.isLive(status) ? LIVE : 0)
        | (isReachable(status) ? REACHABLE : 0)
        | (isDraining(status) ? DRAINING : 0);
  }

  /** Returns true when verified pieces on the host are live, whether or not it is quarantined. */
  static boolean isReachable(HostStatus status) {
    return status.getOnline() && !status.getRemoved();
  }

  public static boolean isDraining(HostStatus status) {
    return status.getDraining() && !status.getRemoved();
  }
}
