package io.wimbrel.metadata.repair;

import io.wimbrel.transfer.host.HostClient.ProbeResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Finds hosts that lack space although their status still accepts pieces. A status lags by up to
 * one probe interval, in which every repair without a target would read its record. Thread-safe.
 */
final class CapacityCheck {
  /** With more accepting hosts, all targets of a chunk do not fill within one probe interval. */
  static final int MAX_HOST_COUNT = 128;

  /** A host that does not answer in this time is assumed to accept pieces. */
  static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

  private final int maxPieces;
  private final IntFunction<CompletableFuture<ProbeResult>> prober;
  private CompletableFuture<RefusingHosts> lastCheck =
      CompletableFuture.completedFuture(RefusingHosts.NONE);

  CapacityCheck(int maxPieces, IntFunction<CompletableFuture<ProbeResult>> prober) {
    this.maxPieces = maxPieces;
    this.prober = prober;
  }

  /**
   * Returns those of hostIds that lack space, or none as soon as so many have space that every
   * chunk has a target. Concurrent calls share one round of probes.
   */
  synchronized CompletableFuture<RefusingHosts> findRefusingHosts(int[] hostIds) {
    if (hostIds.length == 0) {
      return CompletableFuture.completedFuture(RefusingHosts.NONE);
    }
    if (!lastCheck.isDone()) {
      return lastCheck;
    }
    var check = new CompletableFuture<RefusingHosts>();
    var refusing = new RefusingHosts(ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet());
    var writableCount = new AtomicInteger();
    var probes = new CompletableFuture<?>[hostIds.length];
    for (int i = 0; i < hostIds.length; i++) {
      int hostId = hostIds[i];
      probes[i] =
          prober
              .apply(hostId)
              .thenAccept(result -> {
                if (result.full()) {
                  refusing.fullHostIds().add(hostId);
                } else if (result.defersRoutineRepair()) {
                  refusing.deferringHostIds().add(hostId);
                } else if (writableCount.incrementAndGet() > maxPieces) {
                  check.complete(RefusingHosts.NONE);
                }
              });
    }
    var _ = CompletableFuture.allOf(probes).whenComplete((_, _) -> check.complete(refusing));
    lastCheck = check;
    return check;
  }
}
