package io.wimbrel.transfer.fleet;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.host.Direction;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The hosts of the latest cluster snapshot. Thread-safe; lookups take no lock. */
public final class HostTracker {
  private final ClusterConfig config;
  private final TaskTimer timer;
  private final Supplier<RandomGenerator> random;
  private final LinkObservations.Fleet reads = new LinkObservations.Fleet();
  private final LinkObservations.Fleet writes = new LinkObservations.Fleet();
  private volatile Int2ObjectMap<TrackedHost> hostsById = new Int2ObjectOpenHashMap<>();
  private volatile IntSet offlineIds = new IntOpenHashSet();
  private volatile PlacementPool placementPool;
  private final SlidingWindow targetWindow;
  private volatile int offlineVersion;

  /** The parameter random supplies the calling thread's generator. */
  public HostTracker(ClusterConfig config, TaskTimer timer, Supplier<RandomGenerator> random) {
    this.config = config;
    this.timer = timer;
    this.random = random;
    targetWindow = new SlidingWindow(timer.getTimeNanos());
    placementPool = new PlacementPool(List.of(), config);
  }

  /** Replaces the set of hosts, and keeps the observations of those that remain. */
  public synchronized void updateHosts(Collection<HostRecord> records) {
    if (records.size() == hostsById.size() && records.stream().allMatch(this::isCurrentRecord)) {
      return;
    }
    Int2ObjectMap<TrackedHost> updated = new Int2ObjectOpenHashMap<>(records.size());
    List<TrackedHost> hosts = new ArrayList<>();
    for (HostRecord record : records) {
      TrackedHost host = findHost(record.getStatus().getHostId());
      if (host == null) {
        host =
            new TrackedHost(
                record,
                new LinkObservations(reads),
                new LinkObservations(writes),
                timer.getTimeNanos());
      } else if (!host.getRecord().equals(record)) {
        host.updateRecord(record);
      }
      updated.put(host.getHostId(), host);
      hosts.add(host);
    }
    hostsById = updated;
    IntSet previousOfflineIds = offlineIds;
    offlineIds =
        IntOpenHashSet.toSet(
            updated.values().stream()
                .filter(host -> !host.isOnline())
                .mapToInt(TrackedHost::getHostId));
    if (!offlineIds.equals(previousOfflineIds)) {
      offlineVersion++;
    }
    placementPool = new PlacementPool(hosts, config);
  }

  /** Returns the mean duration of recent requests of byteCount to all hosts; 0 without samples. */
  public long getTypicalNanos(Direction direction, int byteCount) {
    return (direction == Direction.READ ? reads : writes).getTypicalNanos(byteCount);
  }

  /** Returns the mean duration of recent reads on idle links, by the hosts' reports, or 0. */
  public long getReportedReadNanos() {
    return reads.getReportedNanos();
  }

  /**
   * Returns the mean duration of sliced requests without the wait behind this process's others, or
   * 0.
   */
  public long getUnqueuedNanos(Direction direction, int byteCount) {
    return (direction == Direction.READ ? reads : writes).getUnqueuedNanos(byteCount);
  }

  /** Returns false for a host that is not yet known. */
  public boolean isOffline(int hostId) {
    return offlineIds.contains(hostId);
  }

  /** Returns a number that changes whenever the set of offline hosts does. */
  public int getOfflineVersion() {
    return offlineVersion;
  }

  Collection<TrackedHost> listHosts() {
    return hostsById.values();
  }

  public @Nullable TrackedHost findHost(int hostId) {
    return hostsById.get(hostId);
  }

  /** Returns an empty placement for one chunk's pieces of sealedBytes each. */
  public Placement createPlacement(int sealedBytes, int choiceCount) {
    return new Placement(
        placementPool, random, sealedBytes, choiceCount, writes.getTypicalNanos(sealedBytes));
  }

  /** Keeps placement from using the space that nearly full hosts keep for uploads and repair. */
  public void excludeLowHosts(Placement placement) {
    listHosts().stream()
        .filter(host -> HostSpace.of(host.getRecord()).isLow())
        .forEach(host -> placement.excludeHost(host.getHostId()));
  }

  /** Makes placement draw the same hosts as other recent placements that were passed here. */
  public void shareTargets(Placement placement) {
    placement.setWindow(targetWindow);
  }

  private boolean isCurrentRecord(HostRecord record) {
    TrackedHost host = findHost(record.getStatus().getHostId());
    return host != null && host.getRecord().equals(record);
  }
}
