package io.wimbrel.metadata.balance;

import io.wimbrel.protocol.v1.HostRecord;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * How much data fits on a set of hosts under the placement rules. Data is measured in <em>stripe
 * bytes</em>: the size of one piece of every chunk. A host holds at most one stripe, a provider at
 * most its cap of them, and the cluster needs totalPieces of them. Immutable.
 */
final class SpaceModel {
  private final List<long[]> hostBytesByProvider;
  private final int totalPieces;

  SpaceModel(List<HostRecord> hosts, ToLongFunction<HostRecord> hostBytes, int totalPieces) {
    hostBytesByProvider =
        hosts.stream().collect(Collectors.groupingBy(HostRecord::getProvider)).values().stream()
            .map(provider -> provider.stream().mapToLong(hostBytes).toArray())
            .toList();
    this.totalPieces = totalPieces;
  }

  /** Returns the most stripe bytes that fit with providerCap; 0 if no whole chunk does. */
  long computeCapacity(int providerCap) {
    long low = 0;
    long high = hostBytesByProvider.stream().flatMapToLong(Arrays::stream).sum() / totalPieces;
    while (low < high) {
      long middle = Math.ceilDiv(low + high, 2);
      if (countPlaceableBytes(middle, providerCap) >= totalPieces * middle) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private long countPlaceableBytes(long stripeBytes, int providerCap) {
    long sum = 0;
    for (long[] provider : hostBytesByProvider) {
      long providerBytes = 0;
      for (long hostBytes : provider) {
        providerBytes += Math.min(hostBytes, stripeBytes);
      }
      sum += Math.min(providerBytes, providerCap * stripeBytes);
    }
    return sum;
  }
}
