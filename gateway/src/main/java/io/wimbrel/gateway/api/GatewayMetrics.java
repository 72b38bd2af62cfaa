package io.wimbrel.gateway.api;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.wimbrel.gateway.storage.ObjectStore;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Request metrics. Labels hold only operation names and error codes, never buckets or keys. */
final class GatewayMetrics {
  private static final Duration[] LATENCY_BUCKETS =
      IntStream.of(5, 10, 25, 50, 100, 250, 500, 1000, 2500, 10_000, 60_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private record Labels(String operation, String result) {}

  private final MeterRegistry registry;
  private final Counter uploadedBytes;
  private final Counter downloadedBytes;
  private final Map<Labels, Timer> timers = new ConcurrentHashMap<>();

  GatewayMetrics(MeterRegistry registry, Supplier<Number> activeRequests, ObjectStore store) {
    this.registry = registry;
    uploadedBytes = registry.counter("wimbrel.gateway.uploaded.bytes");
    downloadedBytes = registry.counter("wimbrel.gateway.downloaded.bytes");
    Gauge.builder("wimbrel.gateway.active.requests", activeRequests).register(registry);
    Gauge.builder("wimbrel.gateway.reserved.memory.bytes", store::getReservedBytes)
        .register(registry);
    FunctionCounter.builder("wimbrel.gateway.shared.bytes", store, ObjectStore::getSharedBytes)
        .register(registry);
  }

  void addUploadedBytes(long bytes) {
    uploadedBytes.increment((double) bytes);
  }

  void addDownloadedBytes(long bytes) {
    downloadedBytes.increment((double) bytes);
  }

  void recordRequest(String operation, String result, long elapsedNanos) {
    timers
        .computeIfAbsent(new Labels(operation, result), this::registerTimer)
        .record(elapsedNanos, TimeUnit.NANOSECONDS);
  }

  private Timer registerTimer(Labels labels) {
    return Timer.builder("wimbrel.gateway.requests")
        .tag("operation", labels.operation().toLowerCase(Locale.ROOT))
        .tag("result", labels.result())
        .serviceLevelObjectives(LATENCY_BUCKETS)
        .register(registry);
  }
}
