package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.v1.ProviderTraffic;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sums of traffic by provider and traffic class. Not thread-safe. */
public final class TrafficTotals {
  private record Key(String provider, String trafficClass) {}

  private final Map<Key, ProviderTraffic.Builder> totals = new LinkedHashMap<>();

  public void addTraffic(String provider, String trafficClass, long sentBytes, long receivedBytes) {
    ProviderTraffic.Builder total =
        totals.computeIfAbsent(
            new Key(provider, trafficClass),
            _ -> ProviderTraffic.newBuilder().setProvider(provider).setTrafficClass(trafficClass));
    total
        .setSentBytes(total.getSentBytes() + sentBytes)
        .setReceivedBytes(total.getReceivedBytes() + receivedBytes);
  }

  public void addRows(List<ProviderTraffic> rows) {
    rows.forEach(row ->
        addTraffic(
            row.getProvider(), row.getTrafficClass(), row.getSentBytes(), row.getReceivedBytes()));
  }

  public void retainProviders(Set<String> providers) {
    totals.keySet().removeIf(key -> !providers.contains(key.provider()));
  }

  /**
   * Returns the traffic between two readings of sums from which providers may have been removed.
   */
  public static List<ProviderTraffic> computeIncrease(
      List<ProviderTraffic> previousRows, List<ProviderTraffic> currentRows) {
    var increase = new TrafficTotals();
    increase.addRows(currentRows);
    for (ProviderTraffic previous : previousRows) {
      ProviderTraffic.Builder row =
          increase.totals.get(new Key(previous.getProvider(), previous.getTrafficClass()));
      if (row != null
          && row.getSentBytes() >= previous.getSentBytes()
          && row.getReceivedBytes() >= previous.getReceivedBytes()) {
        row.setSentBytes(row.getSentBytes() - previous.getSentBytes())
            .setReceivedBytes(row.getReceivedBytes() - previous.getReceivedBytes());
      }
    }
    return increase.listRows();
  }

  /** Returns the sums that are not 0. */
  public List<ProviderTraffic> listRows() {
    return totals.values().stream()
        .filter(row -> row.getSentBytes() != 0 || row.getReceivedBytes() != 0)
        .map(ProviderTraffic.Builder::build)
        .toList();
  }
}
