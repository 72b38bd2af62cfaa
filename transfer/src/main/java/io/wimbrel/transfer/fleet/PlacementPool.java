package io.wimbrel.transfer.fleet;

import com.google.common.math.Quantiles;
import io.wimbrel.protocol.config.ClusterConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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

  /** Each host appears in proportion to its bounded free space, and at least once. */
  private final List<TrackedHost> slots = new ArrayList<>();

  private final List<List<TrackedHost>> hostsByProvider;
  private final int providerCap;
  private final int machineCap;

  PlacementPool(List<TrackedHost> hosts, ClusterConfig config) {
    double[] weights = hosts.stream().mapToDouble(PlacementPool::getFreeBytes).toArray();
    double maxWeight =
        hosts.isEmpty() ? 1 : MAX_WEIGHT_FACTOR * Quantiles.median().compute(weights);
    Arrays.setAll(weights, index -> Math.min(weights[index], maxWeight));
    double meanWeight = Arrays.stream(weights).average().orElse(1);
    for (int index = 0; index < weights.length; index++) {
      int slotCount = (int) Math.round(MEAN_SLOTS_PER_HOST * weights[index] / meanWeight);
      slots.addAll(Collections.nCopies(Math.max(1, slotCount), hosts.get(index)));
    }
    int pieceCount = Math.min(config.totalPieces(), hosts.size());
    hostsByProvider = groupHosts(hosts, TrackedHost::getProviderId);
    providerCap =
        computeAttainableCap(
            hostsByProvider.stream().mapToInt(List::size).toArray(),
            config.maxPiecesPerProvider(),
            pieceCount);
    int[] machineLimits =
        groupHosts(hosts, TrackedHost::getMachineId).stream()
            .mapToInt(machineHosts -> countPiecesWithinCap(machineHosts, providerCap))
            .toArray();
    int minMachineCap = Math.max(providerCap, config.totalPieces() - config.minUploadPieces());
    machineCap =
        machineLimits.length <= 1
            ? Integer.MAX_VALUE
            : computeAttainableCap(machineLimits, minMachineCap, pieceCount);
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

  List<List<TrackedHost>> getHostsByProvider() {
    return hostsByProvider;
  }

  /** Returns max_pieces_per_provider, raised as little as lets a whole chunk be placed. */
  int getProviderCap() {
    return providerCap;
  }

  /**
   * Returns the most pieces at one address, whatever providers its hosts claim: as many as a chunk
   * can lose and stay safe, raised as little as lets a whole chunk be placed without any address
   * exceeding the provider cap. It is never below the provider cap, so it has no effect while each
   * address has one provider.
   */
  int getMachineCap() {
    return machineCap;
  }

  private static List<List<TrackedHost>> groupHosts(
      List<TrackedHost> hosts, Function<TrackedHost, Integer> groupId) {
    return List.copyOf(hosts.stream().collect(Collectors.groupingBy(groupId)).values());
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
    return countPlaceablePieces(
        groupHosts(hosts, TrackedHost::getProviderId).stream().mapToInt(List::size).toArray(),
        providerCap);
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
