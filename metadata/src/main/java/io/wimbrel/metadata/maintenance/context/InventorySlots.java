package io.wimbrel.metadata.maintenance.context;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Bounds the hosts whose inventories are in memory at once. A host decides how long it holds a
 * slot, so slots are scheduled by least attained service: a host that has used far more slot time
 * than a waiting one gets no slot, and loses those that it holds. Thread-safe.
 */
public final class InventorySlots {
  public static final int SLOT_COUNT = 64;

  /** A slot is held at least this long. A full-size listing on a 10 Mbit/s link needs less. */
  static final Duration QUANTUM = Duration.ofSeconds(2);

  /** A revoked attempt starts again, so its allowed time must grow geometrically. */
  private static final int USAGE_FACTOR = 4;

  private static final Duration USAGE_HALF_LIFE = Duration.ofHours(1);

  /** The right to reconcile one host until deadline, which a revocation makes expire. */
  public final class Slot implements AutoCloseable {
    public final HostDeadline deadline;
    private final Request request;
    private final long startNanos = clockNanos.getAsLong();
    private long chargedNanos;

    private Slot(Request request) {
      this.request = request;
      deadline = HostDeadline.startTimer(request.timeout);
    }

    public Duration getAge() {
      return Duration.ofNanos(clockNanos.getAsLong() - startNanos);
    }

    @Override
    public void close() {
      releaseSlot(this);
    }

    private void setCharge(Duration charge) {
      request.host.addUsage(charge.toNanos() - chargedNanos);
      chargedNanos = charge.toNanos();
    }
  }

  /** The waiting hosts of one pass. Concurrent passes share the slots equally. */
  public final class PassQueue {
    private final NavigableSet<Request> requests =
        new TreeSet<>(
            Comparator.comparingLong(Request::getUsageNanos).thenComparingLong(Request::sequence));
    private int heldCount;

    /** The result completes under a lock, so its dependents must run on an executor. */
    public CompletableFuture<Slot> acquireSlot(int hostId, Duration timeout) {
      return addRequest(this, hostId, timeout);
    }

    private long getMinUsageNanos() {
      return requests.first().getUsageNanos();
    }
  }

  private record Request(
      PassQueue queue,
      HostAccount host,
      Duration timeout,
      long sequence,
      CompletableFuture<Slot> result) {
    long getUsageNanos() {
      return host.usageNanos;
    }
  }

  private static final class HostAccount {
    final List<Request> waitingRequests = new ArrayList<>();
    long usageNanos;

    void addUsage(long nanos) {
      waitingRequests.forEach(request -> request.queue.requests.remove(request));
      usageNanos = Math.max(0, usageNanos + nanos);
      waitingRequests.forEach(request -> request.queue.requests.add(request));
    }
  }

  private final LongSupplier clockNanos;
  private final Map<Integer, HostAccount> accountsByHostId = new HashMap<>();
  private final SequencedSet<PassQueue> waitingQueues = new LinkedHashSet<>();
  private final List<Slot> heldSlots = new ArrayList<>();
  private long requestCount;
  private long decayTimeNanos;

  public InventorySlots(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    decayTimeNanos = clockNanos.getAsLong();
  }

  public PassQueue createQueue() {
    return new PassQueue();
  }

  /**
   * Charges the held slots, and revokes those over the limit. Call it several times per QUANTUM.
   */
  public synchronized void revokeSlots() {
    heldSlots.forEach(slot -> slot.setCharge(Comparators.max(QUANTUM, slot.getAge())));
    if (clockNanos.getAsLong() - decayTimeNanos >= USAGE_HALF_LIFE.toNanos()) {
      decayTimeNanos = clockNanos.getAsLong();
      accountsByHostId
          .values()
          .removeIf(host -> host.usageNanos == 0 && host.waitingRequests.isEmpty());
      accountsByHostId.values().forEach(host -> host.addUsage(-Math.ceilDiv(host.usageNanos, 2)));
    }
    revokeNextSlot();
  }

  /** Revokes one slot, so that no more are freed than hosts wait. Its release revokes the next. */
  private void revokeNextSlot() {
    if (!waitingQueues.isEmpty()) {
      heldSlots.stream()
          .filter(slot -> !slot.deadline.isRevoked() && slot.getAge().compareTo(QUANTUM) >= 0)
          .max(Comparator.comparingLong(slot -> slot.request.getUsageNanos()))
          .filter(slot -> slot.request.getUsageNanos() >= computeUsageLimitNanos())
          .ifPresent(slot -> slot.deadline.revokeTime());
    }
  }

  private synchronized CompletableFuture<Slot> addRequest(
      PassQueue queue, int hostId, Duration timeout) {
    HostAccount host = accountsByHostId.computeIfAbsent(hostId, _ -> new HostAccount());
    var request = new Request(queue, host, timeout, requestCount++, new CompletableFuture<>());
    host.waitingRequests.add(request);
    queue.requests.add(request);
    waitingQueues.add(queue);
    grantSlot();
    return request.result;
  }

  private synchronized void releaseSlot(Slot slot) {
    slot.setCharge(slot.getAge());
    heldSlots.remove(slot);
    slot.request.queue.heldCount--;
    grantSlot();
    if (slot.deadline.isRevoked()) {
      revokeNextSlot();
    }
  }

  private void grantSlot() {
    if (heldSlots.size() == SLOT_COUNT || waitingQueues.isEmpty()) {
      return;
    }
    long limitNanos = computeUsageLimitNanos();
    PassQueue queue =
        waitingQueues.stream()
            .filter(candidate -> candidate.getMinUsageNanos() < limitNanos)
            .min(Comparator.comparingInt(candidate -> candidate.heldCount))
            .orElseThrow();
    Request request = queue.requests.removeFirst();
    request.host.waitingRequests.remove(request);
    if (queue.requests.isEmpty()) {
      waitingQueues.remove(queue);
    } else {
      waitingQueues.addLast(queue);
    }
    var slot = new Slot(request);
    // Without an advance charge, every pass would choose the same host at once.
    slot.setCharge(QUANTUM);
    heldSlots.add(slot);
    queue.heldCount++;
    request.result.complete(slot);
  }

  private long computeUsageLimitNanos() {
    return QUANTUM.toNanos()
        + USAGE_FACTOR
            * waitingQueues.stream().mapToLong(PassQueue::getMinUsageNanos).min().orElseThrow();
  }
}
