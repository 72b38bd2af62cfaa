package io.wimbrel.transfer;

import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Distinguishes silent hosts from slow ones. A suspect host is avoided and probed until it answers
 * or the cluster marks it offline, and is reported when its probe is overdue. Thread-safe.
 */
final class SuspectMonitor {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MIN_OUTAGE_HOST_COUNT = 5;

  private final HostClient client;
  private final EvidenceReporter reporter;
  private final Map<TrackedHost, Long> reportTimesNanos = new ConcurrentHashMap<>();
  private final Set<TrackedHost> reportedHosts = new HashSet<>();

  private volatile boolean outageSuspected;

  SuspectMonitor(HostClient client, EvidenceReporter reporter) {
    this.client = client;
    this.reporter = reporter;
  }

  /** Returns whether several hosts have been reported as silent, and are not yet marked offline. */
  boolean isOutageSuspected() {
    return outageSuspected;
  }

  /** Marks host suspect unless it has answered any request since requestTimeNanos. */
  void suspectHost(TrackedHost host, long requestTimeNanos) {
    if (!host.isSuspect() && !host.hasRespondedSince(requestTimeNanos) && host.isOnline()) {
      host.markSuspect();
      reportTimesNanos.put(
          host, System.nanoTime() + REPORT_DELAY_NANOS + 2 * host.getProbeLatencyNanos());
      probeHost(host);
    }
  }

  /** Reports, in one batch, the suspects that are due. Runs every {@link #CHECK_INTERVAL}. */
  void checkSuspects() {
    long nowNanos = System.nanoTime();
    List<Integer> hostIds = new ArrayList<>();
    reportTimesNanos.forEach((host, reportTimeNanos) -> {
      if (!host.isOnline()) {
        host.clearSuspect();
      }
      if (!host.isSuspect()) {
        reportTimesNanos.remove(host, reportTimeNanos);
        reportedHosts.remove(host);
      } else if (nowNanos - reportTimeNanos >= 0) {
        hostIds.add(host.getHostId());
        reportedHosts.add(host);
        reportTimesNanos.put(host, nowNanos + REPEAT_INTERVAL_NANOS);
        probeHost(host);
      }
    });
    outageSuspected = reportedHosts.size() >= MIN_OUTAGE_HOST_COUNT;
    if (!hostIds.isEmpty()) {
      reporter.reportSuspectHosts(hostIds);
    }
  }

  private void probeHost(TrackedHost host) {
    var _ =
        client
            .probeHost(host.getRecord(), PROBE_TIMEOUT)
            .thenRun(() -> host.recordResponse(System.nanoTime()));
  }
}
