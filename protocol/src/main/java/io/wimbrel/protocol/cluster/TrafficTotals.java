package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.v1.ProviderTraffic;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  /** Adds each row multiplied by sign, which is 1 or -1. */
  public void addRows(List<ProviderTraffic> rows, int sign) {
    rows.forEach(row ->
        addTraffic(
            row.getProvider(),
            row.getTrafficClass(),
            sign * row.getSentBytes(),
            sign * row.getReceivedBytes()));
  }

  /** Returns the sums that are not 0. */
  public List<ProviderTraffic> listRows() {
    return totals.values().stream()
        .filter(row -> row.getSentBytes() != 0 || row.getReceivedBytes() != 0)
        .map(ProviderTraffic.Builder::build)
        .toList();
  }
}
