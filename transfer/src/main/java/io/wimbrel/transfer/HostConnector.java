package io.wimbrel.transfer;

import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a connection to every online host by probing idle ones, so that the first repairs and reads
 * after an outage wait for no handshake. Confined to one periodic task.
 */
final class HostConnector {
  static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_PROBES_PER_STEP = 100;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(120);
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final HostClient client;
  private final HostTable hosts;
  private Iterator<TrackedHost> remainingHosts = Collections.emptyIterator();
  private long nextPassNanos = System.nanoTime();

  HostConnector(HostClient client, HostTable hosts) {
    this.client = client;
    this.hosts = hosts;
  }

  void probeIdleHosts() {
    long nowNanos = System.nanoTime();
    if (!remainingHosts.hasNext() && nowNanos - nextPassNanos >= 0) {
      remainingHosts = hosts.listHosts().iterator();
      nextPassNanos = nowNanos + PASS_INTERVAL_NANOS;
    }
    int probeCount = 0;
    while (probeCount < MAX_PROBES_PER_STEP && remainingHosts.hasNext()) {
      TrackedHost host = remainingHosts.next();
      if (host.isOnline() && !host.hasRespondedSince(nowNanos - IDLE_NANOS)) {
        probeCount++;
        var _ =
            client
                .probeHost(host.getRecord(), PROBE_TIMEOUT)
                .thenRun(() -> host.recordResponse(System.nanoTime()));
      }
    }
  }
}
