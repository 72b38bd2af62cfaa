package io.wimbrel.metadata.balance;

import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * How much data fits on a set of hosts under the placement rules. Data is measured in <em>stripe
 * bytes</em>: the size of one piece of every chunk. A host holds at most one stripe, a failure
 * domain at most its cap of them, and the cluster needs totalPieces of them. Immutable.
 */
final class SpaceModel {
  private final List<long[]> hostBytesByDomain;
  private final long[] unassignedHostBytes;
  private final int totalPieces;

  /** Models the caps of one level. */
  SpaceModel(
      List<HostRecord> hosts,
      DomainLevel level,
      ToLongFunction<HostRecord> hostBytes,
      int totalPieces) {
    Map<Integer, List<HostRecord>> hostsByDomain =
        hosts.stream()
            .collect(
                Collectors.groupingBy(
                    host -> getDomainId(host, level), HashMap::new, Collectors.toList()));
    unassignedHostBytes =
        Objects.requireNonNullElse(
                hostsByDomain.remove(DomainLevel.NO_DOMAIN), List.<HostRecord>of())
            .stream()
            .mapToLong(hostBytes)
            .toArray();
    hostBytesByDomain =
        hostsByDomain.values().stream()
            .map(domain -> domain.stream().mapToLong(hostBytes).toArray())
            .toList();
    this.totalPieces = totalPieces;
  }

  static int getDomainId(HostRecord host, DomainLevel level) {
    return level.getDomainId(HostDomains.getLabelledStatus(host));
  }

  /** Returns the most stripe bytes that fit with cap; 0 if no whole chunk does. */
  long computeCapacity(int cap) {
    long low = 0;
    long high =
        (sumHostBytes(unassignedHostBytes, Long.MAX_VALUE)
                + hostBytesByDomain.stream().flatMapToLong(Arrays::stream).sum())
            / totalPieces;
    while (low < high) {
      long middle = Math.ceilDiv(low + high, 2);
      if (countPlaceableBytes(middle, cap) >= totalPieces * middle) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private long countPlaceableBytes(long stripeBytes, int cap) {
    long sum = sumHostBytes(unassignedHostBytes, stripeBytes);
    for (long[] domain : hostBytesByDomain) {
      sum += Math.min(sumHostBytes(domain, stripeBytes), cap * stripeBytes);
    }
    return sum;
  }

  private static long sumHostBytes(long[] hostBytes, long maxBytes) {
    long sum = 0;
    for (long byteCount : hostBytes) {
      sum += Math.min(byteCount, maxBytes);
    }
    return sum;
  }
}
