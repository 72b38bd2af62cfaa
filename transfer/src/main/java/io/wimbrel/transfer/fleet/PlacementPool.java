package io.wimbrel.transfer.fleet;

import io.wimbrel.protocol.config.ClusterConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The hosts that accept pieces, sampled in constant time by free space. Immutable. */
final class PlacementPool {
  private static final int MEAN_SLOTS_PER_HOST = 16;

  /** Each host appears in proportion to its free space, and at least once. */
  private final List<TrackedHost> slots = new ArrayList<>();

  private final List<List<TrackedHost>> hostsByProvider;
  private final int providerCap;

  PlacementPool(List<TrackedHost> hosts, ClusterConfig config) {
    double meanFreeBytes =
        hosts.stream().mapToDouble(PlacementPool::getFreeBytes).average().orElse(1);
    for (TrackedHost host : hosts) {
      int slotCount = (int) Math.round(MEAN_SLOTS_PER_HOST * getFreeBytes(host) / meanFreeBytes);
      slots.addAll(Collections.nCopies(Math.max(1, slotCount), host));
    }
    hostsByProvider =
        List.copyOf(
            hosts.stream().collect(Collectors.groupingBy(TrackedHost::getProviderId)).values());
    int cap = config.maxPiecesPerProvider();
    while (countPlaceablePieces(hostsByProvider, cap)
        < Math.min(config.totalPieces(), hosts.size())) {
      cap++;
    }
    providerCap = cap;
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

  private static int countPlaceablePieces(List<List<TrackedHost>> hostsByProvider, int cap) {
    return hostsByProvider.stream().mapToInt(hosts -> Math.min(cap, hosts.size())).sum();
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
