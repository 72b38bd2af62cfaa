package io.wimbrel.transfer.fleet;

import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps a connection to every online host by probing idle ones, so that the first repairs and reads
 * after an outage wait for no handshake. Confined to one periodic task.
 */
public final class HostConnector {
  public static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  /** Also bounds the probes in flight, so that an overloaded network slows the connector. */
  private static final int MAX_PROBES_PER_STEP = 100;

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(120);
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final HostClient client;
  private final HostTracker hosts;
  private final AtomicInteger pendingProbeCount = new AtomicInteger();
  private Iterator<TrackedHost> remainingHosts = Collections.emptyIterator();
  private long nextPassNanos = System.nanoTime();

  public HostConnector(HostClient client, HostTracker hosts) {
    this.client = client;
    this.hosts = hosts;
  }

  public void probeIdleHosts() {
    long nowNanos = System.nanoTime();
    if (!remainingHosts.hasNext() && nowNanos - nextPassNanos >= 0) {
      // In a common order, all processes would connect to one host at the same time.
      var shuffledHosts = new ArrayList<>(hosts.listHosts());
      Collections.shuffle(shuffledHosts);
      remainingHosts = shuffledHosts.iterator();
      nextPassNanos = nowNanos + PASS_INTERVAL_NANOS;
    }
    int probeCount = pendingProbeCount.get();
    while (probeCount < MAX_PROBES_PER_STEP && remainingHosts.hasNext()) {
      TrackedHost host = remainingHosts.next();
      if (host.isOnline() && !host.hasRespondedSince(nowNanos - IDLE_NANOS)) {
        probeCount++;
        pendingProbeCount.incrementAndGet();
        var _ =
            client
                .probeHost(host.getRecord(), PROBE_TIMEOUT)
                .whenComplete((_, _) -> pendingProbeCount.decrementAndGet())
                .thenRun(() -> host.recordResponse(System.nanoTime()));
      }
    }
  }
}
