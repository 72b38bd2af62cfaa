package io.wimbrel.metadata.maintenance.inventory;

import com.google.common.collect.Maps;
import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.metadata.maintenance.context.HostRegistry;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which hosts a shard leader reconciles, during one term. A host is due at first, and after
 * it restarts, returns, fails an audit or is released. Performs no I/O. Thread-safe.
 */
public final class ReconciliationSchedule {
  /** The delay between a host's attempts doubles up to this, which bounds the work it can cause. */
  public static final Duration MAX_DELAY = Duration.ofSeconds(60);

  /** A host is overdue after this long if an attempt has failed. */
  static final Duration MAX_FAILING_AGE = Duration.ofMinutes(3);

  /** Allows for the first passes of all shards of a node, which scan one after another. */
  private static final Duration MAX_WAITING_AGE = Duration.ofHours(1);

  private static final Duration MIN_DELAY = Duration.ofSeconds(1);
  private static final Duration SLOW_DURATION = Duration.ofSeconds(30);

  /** How an attempt ended. */
  enum Outcome {
    FAILED,
    COMPLETE,
    /** The listing was complete, and lacked a referenced piece. */
    LISTED_LOSS
  }

  private record HostVersion(long bootId, boolean reachable, boolean suspect, boolean quarantined) {
    HostVersion(HostRecord host) {
      this(
          host.getStatus().getBootId(),
          HostRegistry.isReachable(host),
          HostConditions.isSuspect(host),
          host.getStatus().getQuarantined());
    }
  }

  private static final class Entry {
    HostVersion version = new HostVersion(HostRecord.getDefaultInstance());
    HostStatus status = HostStatus.getDefaultInstance();
    @Nullable Outcome lastOutcome;

    /** The host is due until a pass that started at this sequence number or later completes it. */
    long requiredSequence;

    /** The sequence number at which the host's last return or restart was observed. */
    long returnSequence;

    long completedSequence;
    long dueNanos;
    long endNanos;
    long delayNanos;
    boolean started;
    boolean slow;

    boolean isDue() {
      return version.reachable && completedSequence < requiredSequence;
    }

    boolean isOverdue() {
      return isDue()
          && dueNanos
              > (lastOutcome == Outcome.FAILED ? MAX_FAILING_AGE : MAX_WAITING_AGE).toNanos();
    }
  }

  private final Map<Integer, Entry> entries = new HashMap<>();
  private final LongSupplier clockNanos;
  private long sequence;
  private long observationNanos;

  ReconciliationSchedule(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    observationNanos = clockNanos.getAsLong();
  }

  synchronized void observeHosts(ClusterSnapshot snapshot) {
    long elapsedNanos = clockNanos.getAsLong() - observationNanos;
    observationNanos += elapsedNanos;
    entries.keySet().removeIf(hostId -> snapshot.findHost(hostId) == null);
    for (HostRecord host : snapshot.getHosts()) {
      Entry entry = getEntry(host);
      entry.dueNanos += entry.isDue() ? elapsedNanos : 0;
      var version = new HostVersion(host);
      boolean returned = HostConditions.hasReturnedBetween(entry.status, host.getStatus());
      if (returned || !version.equals(entry.version)) {
        entry.version = version;
        entry.requiredSequence = ++sequence;
      }
      entry.returnSequence = returned ? sequence : entry.returnSequence;
      entry.status = host.getStatus();
    }
  }

  public synchronized void requestHost(int hostId) {
    getEntry(hostId).requiredSequence = ++sequence;
  }

  /** Makes every host due: an offline one when it returns, and a responsive one at once. */
  synchronized void requestAllHosts() {
    sequence++;
    for (Entry entry : entries.values()) {
      entry.requiredSequence = sequence;
      entry.delayNanos = entry.slow ? entry.delayNanos : 0;
    }
  }

  /** Returns those of the hosts that may start now: responsive ones first, then the longest due. */
  synchronized List<HostRecord> listStartableHosts(List<HostRecord> hosts) {
    long nowNanos = clockNanos.getAsLong();
    return hosts.stream()
        .filter(host -> {
          Entry entry = getEntry(host);
          return entry.isDue()
              && !entry.started
              && (entry.lastOutcome == null || nowNanos - entry.endNanos >= entry.delayNanos);
        })
        .sorted(
            Comparator.comparing(this::isSlow).thenComparingLong(host -> -getEntry(host).dueNanos))
        .toList();
  }

  /** Call it before a pass reads references. Returns the argument for {@link #finishAttempt}. */
  synchronized long startAttempts(List<HostRecord> hosts) {
    hosts.forEach(host -> getEntry(host).started = true);
    return sequence;
  }

  synchronized void finishAttempt(
      HostRecord host, long startSequence, Outcome outcome, long durationNanos) {
    Entry entry = getEntry(host);
    long nowNanos = clockNanos.getAsLong();
    boolean failed = outcome == Outcome.FAILED;
    boolean repeated = failed || nowNanos - entry.endNanos < 2 * MAX_DELAY.toNanos();
    entry.delayNanos =
        Math.clamp(repeated ? 2 * entry.delayNanos : 0, MIN_DELAY.toNanos(), MAX_DELAY.toNanos());
    entry.endNanos = nowNanos;
    entry.lastOutcome = outcome;
    entry.started = false;
    entry.slow = failed || durationNanos > SLOW_DURATION.toNanos();
    if (failed) {
      entry.requiredSequence = ++sequence;
    } else {
      entry.completedSequence = Math.max(entry.completedSequence, startSequence);
      entry.dueNanos = 0;
    }
  }

  /** Returns whether the host's last attempt failed or took longer than SLOW_DURATION. */
  synchronized boolean isSlow(HostRecord host) {
    return getEntry(host).slow;
  }

  /** Returns whether a reconciliation has completed since the host's record became as given. */
  public synchronized boolean isReconciled(HostRecord host) {
    Entry entry = getEntry(host);
    return entry.version.equals(new HostVersion(host))
        && entry.completedSequence >= entry.requiredSequence;
  }

  /** Returns whether the host returned in this term, as of status, and was not listed since. */
  synchronized boolean hasUnlistedReturn(HostStatus status) {
    Entry entry = getEntry(status.getHostId());
    return entry.completedSequence < entry.returnSequence
        || HostConditions.hasReturnedBetween(entry.status, status);
  }

  synchronized boolean hasCompletedListing(int hostId) {
    return getEntry(hostId).completedSequence > 0;
  }

  synchronized boolean isStarted(HostRecord host) {
    return getEntry(host).started;
  }

  public synchronized boolean hasListedLoss(int hostId) {
    return getEntry(hostId).lastOutcome == Outcome.LISTED_LOSS;
  }

  synchronized List<Integer> listOverdueHostIds() {
    return List.copyOf(Maps.filterValues(entries, Entry::isOverdue).keySet());
  }

  private Entry getEntry(HostRecord host) {
    return getEntry(host.getStatus().getHostId());
  }

  private Entry getEntry(int hostId) {
    return entries.computeIfAbsent(hostId, _ -> new Entry());
  }
}
