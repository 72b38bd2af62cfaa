package io.wimbrel.transfer.fleet;

import com.google.common.math.Quantiles;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.cluster.UploadTargets;
import io.wimbrel.protocol.config.ClusterConfig;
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

  /**
   * The most pieces of a chunk in one group of hosts.
   *
   * @param providerCap max_pieces_per_provider, raised as little as lets a whole chunk be placed
   *     and the stored data fit
   * @param machineCap for one address, whatever providers its hosts claim: as many as a chunk can
   *     lose and stay safe, raised as little as lets a whole chunk be placed without any address
   *     exceeding providerCap. It is never below providerCap, so it has no effect while each
   *     address has one provider.
   */
  record Caps(int providerCap, int machineCap) {}

  /** Each host appears in proportion to its bounded free space, and at least once. */
  private final List<TrackedHost> slots = new ArrayList<>();

  private final List<TrackedHost> oversizedSlots;
  private final List<List<TrackedHost>> hostsByProvider;
  private final Caps caps;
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
    hostsByProvider = groupHosts(hosts, TrackedHost::getProviderId);
    caps = computeCaps(hosts, config);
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

  List<List<TrackedHost>> getHostsByProvider() {
    return hostsByProvider;
  }

  Caps getCaps() {
    return caps;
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
      List<TrackedHost> hosts, Function<TrackedHost, Integer> groupId) {
    return List.copyOf(hosts.stream().collect(Collectors.groupingBy(groupId)).values());
  }

  private static Caps computeCaps(List<TrackedHost> hosts, ClusterConfig config) {
    int pieceCount = Math.min(config.totalPieces(), hosts.size());
    int minProviderCap =
        Math.max(
            config.maxPiecesPerProvider(),
            HostStatuses.computeSpaceCap(hosts.stream().map(host -> host.getRecord().getStatus())));
    int providerCap = computeAttainableCap(countProviderHosts(hosts), minProviderCap, pieceCount);
    int[] machineLimits =
        groupHosts(hosts, TrackedHost::getMachineId).stream()
            .mapToInt(machineHosts -> countPiecesWithinCap(machineHosts, providerCap))
            .toArray();
    int minMachineCap = Math.max(providerCap, config.totalPieces() - config.minUploadPieces());
    return new Caps(
        providerCap,
        machineLimits.length <= 1
            ? Integer.MAX_VALUE
            : computeAttainableCap(machineLimits, minMachineCap, pieceCount));
  }

  private static int[] countProviderHosts(List<TrackedHost> hosts) {
    return groupHosts(hosts, TrackedHost::getProviderId).stream().mapToInt(List::size).toArray();
  }

  /** Returns the lowest cap from minCap at which groups that take groupLimits hold pieceCount. */
  private static int computeAttainableCap(int[] groupLimits, int minCap, int pieceCount) {
    int cap = minCap;
    while (countPlaceablePieces(groupLimits, cap) < pieceCount) {
      cap++;
    }
    return cap;
  }

  private static int countPlaceablePieces(int[] groupLimits, int cap) {
    return Arrays.stream(groupLimits).map(limit -> Math.min(cap, limit)).sum();
  }

  private static int countPiecesWithinCap(List<TrackedHost> hosts, int providerCap) {
    return countPlaceablePieces(countProviderHosts(hosts), providerCap);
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
