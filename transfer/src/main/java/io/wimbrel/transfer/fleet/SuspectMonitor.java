package io.wimbrel.transfer.fleet;

import io.wimbrel.protocol.link.TaskTimer;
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
public final class SuspectMonitor {
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MIN_OUTAGE_HOST_COUNT = 5;

  private final HostClient client;
  private final TaskTimer timer;
  private final EvidenceReporter reporter;
  private final Map<TrackedHost, Long> reportTimesNanos = new ConcurrentHashMap<>();
  private final Set<TrackedHost> reportedHosts = new HashSet<>();

  private volatile boolean outageSuspected;

  public SuspectMonitor(HostClient client, EvidenceReporter reporter, TaskTimer timer) {
    this.timer = timer;
    this.client = client;
    this.reporter = reporter;
  }

  /** Returns whether several hosts have been reported as silent, and are not yet marked offline. */
  public boolean isOutageSuspected() {
    return outageSuspected;
  }

  /** Marks host suspect unless it has answered any request since requestTimeNanos. */
  public void suspectHost(TrackedHost host, long requestTimeNanos) {
    if (!host.isSuspect() && !host.hasRespondedSince(requestTimeNanos) && host.isOnline()) {
      host.markSuspect();
      reportTimesNanos.put(
          host, timer.getTimeNanos() + REPORT_DELAY_NANOS + 2 * host.getProbeLatencyNanos());
      probeHost(host);
    }
  }

  /** Reports, in one batch, the suspects that are due. Runs every {@link #CHECK_INTERVAL}. */
  public void checkSuspects() {
    long nowNanos = timer.getTimeNanos();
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
            .thenRun(() -> host.recordResponse(timer.getTimeNanos()));
  }
}
