package io.wimbrel.transfer.fleet;

import io.wimbrel.transfer.host.Direction;
import java.util.Arrays;

/** Summarizes the link rates that hosts have reported to this process. */
public final class LinkRates {
  /** Hosts are untrusted, and one link cannot carry much more than its share of the pieces. */
  private static final double MAX_MEDIAN_FACTOR = 8;

  private LinkRates() {}

  /** Returns the online hosts' mean bytes per second, or 0 unless half of them have reported. */
  public static long estimateMeanRate(HostTracker hosts, Direction direction) {
    long[] rates =
        hosts.listHosts().stream()
            .filter(TrackedHost::isOnline)
            .mapToLong(host -> host.getLink(direction).getReportedBytesPerSecond())
            .sorted()
            .toArray();
    long[] known = Arrays.stream(rates).filter(rate -> rate > 0).toArray();
    if (2 * known.length <= rates.length) {
      return 0;
    }
    double maxRate = MAX_MEDIAN_FACTOR * known[known.length / 2];
    return (long)
        Arrays.stream(known).mapToDouble(rate -> Math.min(rate, maxRate)).average().orElseThrow();
  }
}
