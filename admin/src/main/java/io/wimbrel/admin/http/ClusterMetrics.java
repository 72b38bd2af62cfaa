package io.wimbrel.admin.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.wimbrel.admin.query.ClusterStatus;
import io.wimbrel.admin.query.RepairLoad;
import io.wimbrel.admin.query.SpreadStatus;
import io.wimbrel.admin.query.StatusQuery;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Renders the cluster status for Prometheus. No label names a host, subscriber or file. */
final class ClusterMetrics {
  private ClusterMetrics() {}

  static String formatMetrics(ClusterStatus status) {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    List<Long> counts = status.healthHistogram().counts();
    for (int health = 0; health < counts.size(); health++) {
      addGauge(registry, "chunks", counts.get(health), "health", String.valueOf(health));
    }
    boolean known = status.certainty().isHealthKnown();
    addGauge(registry, "health.known", known ? 1 : 0);
    addGauge(
        registry,
        "worst.health",
        known ? Objects.requireNonNullElse(status.worstHealth(), counts.size() - 1) : Double.NaN);
    // While health is unknown, a positive count must keep its alert firing, and 0 would claim
    // safety.
    Map.of(
            "unavailable.chunks",
            status.unavailableChunks(),
            "unsafe.chunks",
            status.unsafeChunks(),
            "degraded.chunks",
            status.degradedChunks())
        .forEach((name, count) ->
            addGauge(registry, name, known || count > 0 ? count.doubleValue() : Double.NaN));
    addGauge(registry, "queued.chunks", status.queuedChunks());
    addGauge(registry, "started.chunks", status.startedChunks());
    boolean schedulerSilent =
        status.alerts().stream()
            .anyMatch(alert -> alert.name().equals(StatusQuery.SCHEDULER_UNREACHABLE_ALERT));
    addGauge(
        registry, "blocked.chunks", schedulerSilent ? Double.NaN : (double) status.blockedChunks());
    SpreadStatus spread = status.spread();
    Map.of(
            "misplaced.chunks",
            spread.misplacedChunks(),
            "concentrated.chunks",
            spread.concentratedChunks())
        .forEach((name, count) ->
            addGauge(registry, name, spread.recounting() ? Double.NaN : count.doubleValue()));
    addGauge(registry, "provider.cap", spread.providerCap());
    addGauge(registry, "files", status.files());
    addGauge(registry, "stored.bytes", status.storedBytes());
    addGauge(registry, "surplus.pieces", status.surplusPieces());
    addGauge(registry, "workers", status.workers());
    addGauge(registry, "repair.paused", status.repairPaused() ? 1 : 0);
    status
        .hostsByCondition()
        .forEach((condition, count) ->
            addGauge(registry, "hosts", count, "state", condition.toString()));
    addGauge(
        registry,
        "time.to.safety.seconds",
        Objects.requireNonNullElse(
            status.estimatedTimeToSafetyS(),
            status.safetyUnreachable() ? Double.POSITIVE_INFINITY : Double.NaN));
    RepairLoad load = status.load();
    Map.of(
            "pieces.lost.per.second", load.piecesLostPerS(),
            "pieces.rebuilt.per.second", load.piecesRebuiltPerS(),
            "repair.load", Objects.requireNonNullElse(load.repairLoad(), Double.NaN))
        .forEach((name, value) -> addGauge(registry, name, schedulerSilent ? Double.NaN : value));
    for (RepairLoad.Bottleneck bottleneck : RepairLoad.Bottleneck.values()) {
      addGauge(
          registry,
          "repair.bottleneck",
          bottleneck == load.repairBottleneck() ? 1 : 0,
          "name",
          bottleneck.toString());
    }
    if (status.complete()) {
      // A sum that omits a shard would look like a counter reset.
      registry
          .counter("wimbrel.cluster.repaired.chunks")
          .increment((double) status.repairedChunks());
      registry.counter("wimbrel.cluster.repair.commits").increment((double) status.repairCommits());
    }
    status.alerts().stream()
        .collect(Collectors.groupingBy(ClusterStatus.ActiveAlert::name, Collectors.counting()))
        .forEach((name, count) -> addGauge(registry, "alerts", count, "name", name));
    return registry.scrape();
  }

  private static void addGauge(MeterRegistry registry, String name, Number value, String... tags) {
    Gauge.builder("wimbrel.cluster." + name, () -> value).tags(tags).register(registry);
  }
}
