package io.wimbrel.transfer;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The hosts of the latest cluster snapshot. Thread-safe; lookups take no lock. */
final class HostTable {
  private final ClusterConfig config;
  private final MachineLoads readLoads = new MachineLoads();
  private final MachineLoads writeLoads = new MachineLoads();
  private final LinkEstimate.FleetMean readMean = new LinkEstimate.FleetMean();
  private final LinkEstimate.FleetMean writeMean = new LinkEstimate.FleetMean();
  private final Map<String, Integer> providerIds = new HashMap<>();

  @SuppressWarnings("ThreadLocalUsage") // A window holds the hosts of this table.
  private final ThreadLocal<PlacementWindow> placementWindows =
      ThreadLocal.withInitial(PlacementWindow::new);

  private volatile Int2ObjectMap<TrackedHost> hostsById = new Int2ObjectOpenHashMap<>();
  private volatile PlacementPool placementPool;

  HostTable(ClusterConfig config) {
    this.config = config;
    placementPool = new PlacementPool(List.of(), config);
  }

  /** Replaces the set of hosts, and keeps the observations of those that remain. */
  synchronized void updateHosts(Collection<HostRecord> records) {
    if (records.size() == hostsById.size() && records.stream().allMatch(this::isCurrentRecord)) {
      return;
    }
    Int2ObjectMap<TrackedHost> updated = new Int2ObjectOpenHashMap<>(records.size());
    List<TrackedHost> writableHosts = new ArrayList<>();
    for (HostRecord record : records) {
      TrackedHost host = findHost(record.getStatus().getHostId());
      if (host == null) {
        host =
            new TrackedHost(
                record,
                new LinkEstimate(readMean, readLoads.addHost(record.getAddress())),
                new LinkEstimate(writeMean, writeLoads.addHost(record.getAddress())));
      }
      host.updateRecord(
          record, providerIds.computeIfAbsent(record.getProvider(), _ -> providerIds.size()));
      updated.put(host.getHostId(), host);
      if (HostStatuses.acceptsPieces(record.getStatus())) {
        writableHosts.add(host);
      }
    }
    for (TrackedHost host : hostsById.values()) {
      if (!updated.containsKey(host.getHostId())) {
        host.getLink(Direction.READ).releaseMachine();
        host.getLink(Direction.WRITE).releaseMachine();
      }
    }
    hostsById = updated;
    placementPool = new PlacementPool(writableHosts, config);
  }

  ThreadLocal<PlacementWindow> getPlacementWindows() {
    return placementWindows;
  }

  Collection<TrackedHost> listHosts() {
    return hostsById.values();
  }

  @Nullable TrackedHost findHost(int hostId) {
    return hostsById.get(hostId);
  }

  /** Returns an empty placement for one chunk's pieces of sealedBytes each. */
  Placement createPlacement(int sealedBytes, int choiceCount) {
    return new Placement(
        placementPool, sealedBytes, choiceCount, writeMean.getTypicalNanos(sealedBytes));
  }

  private boolean isCurrentRecord(HostRecord record) {
    TrackedHost host = findHost(record.getStatus().getHostId());
    return host != null && host.getRecord().equals(record);
  }
}
