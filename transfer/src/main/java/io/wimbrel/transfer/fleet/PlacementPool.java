package io.wimbrel.transfer.fleet;

import com.google.common.math.Quantiles;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.spread.UploadTargets;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The hosts that accept pieces, sampled in constant time by free space. Immutable. */
final class PlacementPool {
  private static final int MEAN_SLOTS_PER_HOST = 16;

  /**
   * A host states its own capacity and free space, so at most this multiple of the median counts.
   */
  private static final int MAX_WEIGHT_FACTOR = 2;

  private static final int AGE_GROUP_COUNT = 6;

  /** An age group gets at most this multiple of its even share of a chunk. */
  private static final double AGE_GROUP_CAP_FACTOR = 1.5;

  /** Each host appears in proportion to its bounded free space, and at least once. */
  private final List<TrackedHost> slots = new ArrayList<>();

  private final List<TrackedHost> oversizedSlots;
  private final List<List<TrackedHost>> hostsByDomains;
  private final DomainCaps caps;
  private final boolean multipleCaps;
  private final int machineCap;
  private final Int2IntMap ageGroupsByHostId = new Int2IntOpenHashMap();
  private final int ageGroupCap;
  private final UploadTargets uploadTargets;
  private final ClusterConfig config;

  PlacementPool(List<TrackedHost> registeredHosts, ClusterConfig config) {
    List<TrackedHost> hosts =
        registeredHosts.stream()
            .filter(host -> HostStatuses.acceptsPieces(host.getRecord().getStatus()))
            .sorted(Comparator.comparingInt(TrackedHost::getHostId))
            .toList();
    double[] weights = hosts.stream().mapToDouble(PlacementPool::getFreeBytes).toArray();
    double maxWeight =
        hosts.isEmpty() ? 1 : MAX_WEIGHT_FACTOR * Quantiles.median().compute(weights);
    Arrays.setAll(weights, index -> Math.min(weights[index], maxWeight));
    double meanWeight = Arrays.stream(weights).average().orElse(1);
    for (int index = 0; index < weights.length; index++) {
      int slotCount = (int) Math.round(MEAN_SLOTS_PER_HOST * weights[index] / meanWeight);
      slots.addAll(Collections.nCopies(Math.max(1, slotCount), hosts.get(index)));
    }
    Map<Boolean, List<TrackedHost>> slotsByOversize =
        slots.stream()
            .collect(
                Collectors.partitioningBy(
                    host -> host.getRecord().getStatus().getBalance().getOversized()));
    oversizedSlots = slotsByOversize.getOrDefault(true, List.of());
    // Oversized hosts are chosen first, and would use up the cap of a group that they shared.
    List<TrackedHost> groupedSlots = slotsByOversize.getOrDefault(false, List.of());
    for (int slot = 0; slot < groupedSlots.size(); slot++) {
      ageGroupsByHostId.put(
          groupedSlots.get(slot).getHostId(), slot * AGE_GROUP_COUNT / groupedSlots.size());
    }
    ageGroupCap = (int) Math.ceil(AGE_GROUP_CAP_FACTOR * config.totalPieces() / AGE_GROUP_COUNT);
    this.config = config;
    uploadTargets =
        new UploadTargets(registeredHosts.stream().map(TrackedHost::getRecord).toList(), config);
    hostsByDomains = groupHosts(hosts, TrackedHost::getDomains);
    DomainCaps placementCaps =
        uploadTargets
            .getPolicy()
            .computePlacementCaps()
            .removeIneffectiveCaps(config.totalPieces());
    machineCap = computeMachineCap(hosts, placementCaps);
    // The few hosts outside a domain come first, even if they cannot take the rest of a chunk.
    caps =
        DomainCaps.computeCaps(level ->
            uploadTargets.getRequiredLevels().contains(level)
                ? Math.min(
                    placementCaps.getCap(level), CapSteps.fromConfig(config).getReadableCap())
                : placementCaps.getCap(level));
    multipleCaps = Arrays.stream(caps.toArray()).filter(cap -> cap < Integer.MAX_VALUE).count() > 1;
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  TrackedHost sampleHost(RandomGenerator random) {
    return slots.get(random.nextInt(slots.size()));
  }

  TrackedHost sampleHost(RandomGenerator random, SlidingWindow window, int byteCount) {
    return slots.get(window.drawNumber(slots.size(), byteCount, random));
  }

  /** Returns the hosts that can never fill, each repeated in proportion to its weight. */
  List<TrackedHost> getOversizedSlots() {
    return oversizedSlots;
  }

  /** Returns the groups of hosts that share all their failure domains. */
  List<List<TrackedHost>> getHostsByDomains() {
    return hostsByDomains;
  }

  DomainCaps getCaps() {
    return caps;
  }

  /**
   * Returns whether pieces in holders leave too few hosts for the rest of the chunk because the
   * caps of several levels overlap. Under one cap, every choice within it is as good as another.
   */
  boolean preventsCompletion(List<HostDomains> holders) {
    return multipleCaps && !uploadTargets.getPolicy().canCompleteChunk(holders, caps);
  }

  /**
   * Returns the cap for one address, whatever providers its hosts claim: as many pieces as a chunk
   * can lose and stay safe, raised as little as lets a whole chunk be placed within the other caps.
   * It is never below the provider cap, so it has no effect while each address has one provider.
   */
  int getMachineCap() {
    return machineCap;
  }

  /**
   * Returns the host's group, or -1 if it is oversized or not in the pool. Groups are ranges of
   * host ids, and so of registration times, with equal weights.
   */
  int getAgeGroup(TrackedHost host) {
    return ageGroupsByHostId.getOrDefault(host.getHostId(), -1);
  }

  /** Without this cap, successive repairs would accumulate a chunk's pieces on the oldest hosts. */
  int getAgeGroupCap() {
    return ageGroupCap;
  }

  UploadTargets getUploadTargets() {
    return uploadTargets;
  }

  ClusterConfig getConfig() {
    return config;
  }

  private static List<List<TrackedHost>> groupHosts(
      List<TrackedHost> hosts, Function<TrackedHost, ?> groupId) {
    return List.copyOf(hosts.stream().collect(Collectors.groupingBy(groupId)).values());
  }

  private int computeMachineCap(List<TrackedHost> hosts, DomainCaps domainCaps) {
    List<List<TrackedHost>> machines = groupHosts(hosts, TrackedHost::getMachineId);
    int pieceCount = Math.min(config.totalPieces(), hosts.size());
    int cap = Math.max(domainCaps.providerCap(), config.totalPieces() - config.minUploadPieces());
    while (cap < config.totalPieces() && !isPlaceable(machines, cap, domainCaps, pieceCount)) {
      cap++;
    }
    return cap < config.totalPieces() ? cap : Integer.MAX_VALUE;
  }

  /** A machine is in one subnet and, as a rule, in one region, but can claim many providers. */
  private static boolean isPlaceable(
      List<List<TrackedHost>> machines, int cap, DomainCaps domainCaps, int pieceCount) {
    var pieces = new DomainCounts();
    for (int index = 0; index < machines.size() && pieces.getTotalCount() < pieceCount; index++) {
      List<TrackedHost> machineHosts = machines.get(index);
      int hostCount =
          groupHosts(machineHosts, TrackedHost::getProviderId).stream()
              .mapToInt(providerHosts -> Math.min(providerHosts.size(), domainCaps.providerCap()))
              .sum();
      HostDomains first = machineHosts.getFirst().getDomains();
      var location = new HostDomains(DomainLevel.NO_DOMAIN, first.regionId(), first.subnetId());
      pieces.addWithinCaps(location, Math.min(cap, hostCount), domainCaps);
    }
    return pieces.getTotalCount() >= pieceCount;
  }

  /** Hosts report their own free space, so the registered capacity bounds it. */
  private static double getFreeBytes(TrackedHost host) {
    long capacityBytes = host.getRecord().getCapacityBytes();
    return (double)
        Math.clamp(
            host.getRecord().getFreeBytes(),
            1L,
            capacityBytes > 0 ? capacityBytes : Long.MAX_VALUE);
  }
}
