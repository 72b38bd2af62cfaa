package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.admission.FairQueue;
import io.wimbrel.gateway.http.ClientConnection;
import io.wimbrel.gateway.http.S3Error;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds buffer memory, and shares it among subscribers through a {@link FairQueue}. Waiters
 * reclaim the memory of requests that stall, for a client or for hosts. A reservation larger than
 * the budget takes all of it, so any chunk size makes progress.
 *
 * <p>While the first waiter needs memory that slow clients must yield, other subscribers' requests
 * may use the free memory (backfilling). That ends once only backfilled memory is in its way.
 *
 * <p>With a {@link Grouping}, those rules apply within each group, and no group takes all memory.
 */
public final class MemoryBudget {
  private static final Duration STALL_CHECK_INTERVAL = Duration.ofMillis(200);

  /** A reservation of at most this fraction of the budget may overtake larger waiters. */
  private static final int SMALL_RESERVATION_DIVISOR = 256;

  private static final int MAX_SMALL_RESERVATION_BYTES = 1 << 20;

  /** A subscriber's clients may hold this multiple of the memory that stays free. */
  private static final int SHARE_FACTOR = 3;

  /** A subscriber that holds at most this fraction of the budget holds little. */
  private static final int SMALL_HOLDER_DIVISOR = 64;

  /** Transfers release their memory within seconds, so optional ones need leave only this much. */
  private static final long MAX_CLUSTER_HEADROOM_BYTES = 64 << 20;

  /** After this many stall timeouts a preempted waiter counts as new, so that it cannot starve. */
  private static final int PREEMPTED_WAIT_TIMEOUTS = 6;

  /** The order of one subscriber's waiters. */
  private enum Rank {
    STARTED,
    NEW,
    PREEMPTED
  }

  private record Owner(Group group, String subscriberName) {}

  /** Whose progress releases the memory. */
  enum Holder {
    /** Clients may stall, so each subscriber has a share, and waiters reclaim stalled memory. */
    CLIENT,
    /** Every transfer progresses or fails by itself, so waiters need no timeout. */
    CLUSTER
  }

  /**
   * Separates requests by the resource that they wait for, so that a slow one delays only its own.
   *
   * @param classifier returns one of a bounded number of keys
   * @param shareFactor a group may hold this multiple of the memory that stays free
   */
  record Grouping(
      Function<Requester, Object> classifier,
      int shareFactor,
      Supplier<BacklogLimit> backlogLimitFactory) {
    Grouping(Function<Requester, Object> classifier, int shareFactor) {
      this(classifier, shareFactor, BacklogLimit::createUnlimited);
    }
  }

  private static final class Group {
    final BacklogLimit backlogLimit;
    long reservedBytes;
    long backfilledBytes;

    Group(BacklogLimit backlogLimit) {
      this.backlogLimit = backlogLimit;
    }

    boolean holdsOnlyBackfilledBytes() {
      return reservedBytes == backfilledBytes;
    }
  }

  /** Requested or reserved memory. Closing is idempotent and safe on any thread. */
  public final class Reservation implements AutoCloseable {
    private final Requester requester;
    private final Group group;
    private final Owner owner;
    private final long bytes;
    private final boolean started;

    /** The request has waited a stall timeout for its client, and may have just yielded. */
    private final boolean slowClient;

    private final CompletableFuture<Boolean> granted = new CompletableFuture<>();

    /** Guarded by the budget. */
    private Rank rank;

    /** It was granted before a waiter that did not fit. Guarded by the budget. */
    private boolean backfilled;

    /** The client's total wait at the last check for a yield; negative before the first. */
    private long checkedWaitNanos = -1;

    private Reservation(Requester requester, long bytes, boolean started) {
      this.started = started;
      this.requester = requester;
      slowClient =
          holder == Holder.CLIENT
              && requester.connection().getTotalWaitedNanos()
                  >= requester.connection().getStallTimeout().toNanos();
      group = getGroup(requester);
      owner = new Owner(group, requester.getSubscriberName());
      rank = requester.isPreempted() ? Rank.PREEMPTED : started ? Rank.STARTED : Rank.NEW;
      this.bytes = Math.min(bytes, capacityBytes);
    }

    /**
     * Returns whether a slow client should give this memory up, because its subscriber holds more
     * than a waiting one then would. That is checked once per stall timeout of waiting for the
     * client. Call it on the request's thread, before each transfer to or from the client.
     */
    public boolean shouldYield() {
      ClientConnection connection = requester.connection();
      long waitedNanos = connection.getTotalWaitedNanos();
      if (checkedWaitNanos < 0) {
        checkedWaitNanos = waitedNanos;
      }
      if (waitedNanos - checkedWaitNanos < connection.getStallTimeout().toNanos()) {
        return false;
      }
      checkedWaitNanos = waitedNanos;
      return exceedsWaiter();
    }

    /** Returns whether the subscriber holds more than a waiting one would after its grant. */
    boolean exceedsWaiter() {
      return hasWaiterBelow(this);
    }

    boolean coversBytes(long requiredBytes) {
      return bytes >= Math.min(requiredBytes, capacityBytes);
    }

    @Override
    public void close() {
      releaseMemory(this);
      granted.cancel(false);
      notifyWaiters();
    }
  }

  private final long capacityBytes;
  private final @Nullable Grouping grouping;
  private final Holder holder;
  private final Duration waitTimeout;
  private final FairQueue<Owner, Reservation> queue = new FairQueue<>();
  private final Set<Reservation> reservations = new LinkedHashSet<>();
  private final Map<Object, Group> groupsByKey = new HashMap<>();
  private final Group defaultGroup = new Group(BacklogLimit.createUnlimited());
  private long reservedBytes;
  private long backfilledBytes;

  MemoryBudget(long capacityBytes, Holder holder, Duration waitTimeout) {
    this(capacityBytes, holder, waitTimeout, null);
  }

  MemoryBudget(
      long capacityBytes, Holder holder, Duration waitTimeout, @Nullable Grouping grouping) {
    this.grouping = grouping;
    this.capacityBytes = capacityBytes;
    this.holder = holder;
    this.waitTimeout = waitTimeout;
  }

  /**
   * Waits for memory. To exclude deadlock, the caller must hold no reservation of this budget that
   * only its own progress releases.
   *
   * @param started whether the request has transferred bytes; otherwise it fails with SlowDown when
   *     clients have held the memory for waitTimeout
   */
  Reservation reserveBytes(Requester requester, long bytes, boolean started) {

    Reservation reservation = requestMemory(new Reservation(requester, bytes, started));
    try {
      requester.connection().awaitResult(reservation.granted);
      return reservation;
    } catch (RuntimeException e) {
      reservation.close();
      throw e;
    }
  }

  /** As {@link #reserveBytes}, without blocking. The memory is held until lifetime completes. */
  CompletableFuture<?> reserveBytesUntil(
      Requester requester, long bytes, CompletableFuture<?> lifetime) {
    Reservation reservation = requestMemory(new Reservation(requester, bytes, false));
    var _ = lifetime.whenComplete((_, _) -> reservation.close());
    return reservation.granted;
  }

  /**
   * Never waits. Without memory, it reclaims that of a stalled holder, if any, and throws SlowDown.
   * Such memory is never yielded, so the last quarter is only for subscribers that hold little.
   */
  Reservation reserveBytesOrFail(Requester requester, long bytes) {
    var reservation = new Reservation(requester, bytes, false);
    if (tryGrantOutsideReserve(reservation)) {
      return reservation;
    }
    reclaimStalledMemory(reservation);
    throw S3Error.SLOW_DOWN.createException(
        bytes + " bytes of gateway_memory_mib are not available");
  }

  /** Reserves memory for optional work, if nothing waits and {@link #hasSpareBytes} holds. */
  synchronized @Nullable Reservation tryReserveSpareBytes(Requester requester, long bytes) {
    return queue.getWaiterCount() == 0 && hasSpareBytes(requester, bytes)
        ? tryReserveBytes(requester, bytes)
        : null;
  }

  /**
   * Returns whether optional work of bytes would leave headroom in its group's limit. Beside other
   * subscribers, the requester's must also keep to its share of the rest.
   */
  synchronized boolean hasSpareBytes(Requester requester, long bytes) {
    Group group = getGroup(requester);
    long limitBytes = computeGroupLimitBytes(group, group.reservedBytes + getFreeBytes(), false);
    long headroomBytes =
        holder == Holder.CLUSTER
            ? Math.min(limitBytes / 4, MAX_CLUSTER_HEADROOM_BYTES)
            : limitBytes / 4;
    long spareBytes = limitBytes - headroomBytes - group.reservedBytes - bytes;
    long heldBytes = queue.getHeldAmount(new Owner(group, requester.getSubscriberName()));
    return spareBytes >= 0
        && (heldBytes == group.reservedBytes || heldBytes <= SHARE_FACTOR * spareBytes)
        && streamWaiters().noneMatch(waiter -> waiter.group == group);
  }

  /** Reserves bytes if they are free and within the subscriber's share. */
  @Nullable Reservation tryReserveBytes(Requester requester, long bytes) {
    var reservation = new Reservation(requester, bytes, false);
    return tryGrantMemory(reservation, capacityBytes) ? reservation : null;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  synchronized long getFreeBytes() {
    return capacityBytes - reservedBytes;
  }

  private synchronized Group getGroup(Requester requester) {
    if (grouping == null) {
      return defaultGroup;
    }
    Supplier<BacklogLimit> factory = grouping.backlogLimitFactory();
    return groupsByKey.computeIfAbsent(
        grouping.classifier().apply(requester), _ -> new Group(factory.get()));
  }

  private Reservation requestMemory(Reservation reservation) {
    synchronized (this) {
      if ((isSmall(reservation) || queue.getWaiterCount() == 0)
          && fitsGroup(reservation)
          && tryGrantMemory(reservation, capacityBytes)) {
        reservation.granted.complete(true);
        return reservation;
      }
      queue.addWaiter(reservation.owner, reservation);
    }
    notifyWaiters();
    if (holder == Holder.CLIENT || reservation.requester.download()) {
      scheduleCheck(reservation, System.nanoTime());
    }
    return reservation;
  }

  private synchronized boolean tryGrantOutsideReserve(Reservation reservation) {
    boolean mayUseReserve =
        reservedBytes == 0
            || getSubscriberBytes(reservation) + reservation.bytes
                <= capacityBytes / SMALL_HOLDER_DIVISOR;
    return tryGrantMemory(reservation, mayUseReserve ? capacityBytes : capacityBytes / 4 * 3);
  }

  private boolean isSmall(Reservation reservation) {
    return reservation.bytes
        <= Math.min(capacityBytes / SMALL_RESERVATION_DIVISOR, MAX_SMALL_RESERVATION_BYTES);
  }

  /** Backfilled memory must not cost a waiter the precedence that it has in an empty group. */
  private boolean fitsGroupAsFirstWaiter(Reservation waiter) {
    return waiter.group.holdsOnlyBackfilledBytes() || fitsGroup(waiter);
  }

  private boolean fitsGroup(Reservation reservation) {
    return fitsGroup(reservation, reservation.group.reservedBytes, getFreeBytes());
  }

  private boolean fitsGroup(Reservation reservation, long groupBytes, long freeBytes) {
    boolean preferred = isSmall(reservation) || getSubscriberBytes(reservation) == 0;
    return groupBytes == 0
        || groupBytes + reservation.bytes
            <= computeGroupLimitBytes(reservation.group, groupBytes + freeBytes, preferred);
  }

  /**
   * A preferred reservation may double the backlog, and halve the memory that the group leaves
   * free. So it need not wait for the slow transfers of a few subscribers.
   */
  private long computeGroupLimitBytes(Group group, long availableBytes, boolean preferred) {
    if (grouping == null) {
      return capacityBytes;
    }
    long factor = preferred ? 2 : 1;
    return Math.min(
        factor * group.backlogLimit.getLimitBytes(),
        availableBytes - availableBytes / (factor * (grouping.shareFactor() + 1)));
  }

  /** Grants reservation if it fits its subscriber's share and keeps the total within limitBytes. */
  private synchronized boolean tryGrantMemory(Reservation reservation, long limitBytes) {
    if (reservedBytes + reservation.bytes > limitBytes || !fitsShare(reservation)) {
      return false;
    }
    queue.recordGrant(reservation.owner, reservation, reservation.bytes);
    reservations.add(reservation);
    reservation.requester.recordProgress();
    addReservedBytes(reservation, reservation.bytes);
    return true;
  }

  /**
   * A waiter whose group holds only backfilled memory can block all groups, so it counts whatever
   * its size.
   */
  private synchronized boolean hasWaiterBelow(Reservation reservation) {
    long heldBytes = getSubscriberBytes(reservation);
    return streamWaiters()
        .filter(waiter -> mayDelay(reservation, waiter))
        .anyMatch(waiter ->
            waiter.group.holdsOnlyBackfilledBytes()
                || getSubscriberBytes(waiter) + waiter.bytes < heldBytes);
  }

  /** A group takes no memory from one that holds less. */
  private static boolean mayDelay(Reservation reservation, Reservation waiter) {
    return reservation.group.reservedBytes >= waiter.group.reservedBytes;
  }

  private void reclaimStalledMemory(Reservation waiter) {
    boolean reclaimed =
        holder == Holder.CLIENT
            && listRevocableReservations(waiter).stream()
                .anyMatch(held -> held.requester.connection().reclaimMemoryIfStalled());
    if (!reclaimed) {
      var _ = listPreemptibleRequests(waiter).stream().anyMatch(Requester::preemptIfStalled);
    }
  }

  private void scheduleCheck(Reservation waiter, long startNanos) {
    CompletableFuture.delayedExecutor(STALL_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
        .execute(() -> checkWaiter(waiter, startNanos));
  }

  private void checkWaiter(Reservation waiter, long startNanos) {
    if (waiter.granted.isDone()) {
      return;
    }
    long waitedNanos = System.nanoTime() - startNanos;
    if (holder == Holder.CLUSTER || waiter.started || waitedNanos < waitTimeout.toNanos()) {
      scheduleCheck(waiter, startNanos);
      promoteIfDue(waiter, waitedNanos);
      reclaimStalledMemory(waiter);
    } else if (waiter.granted.completeExceptionally(
        S3Error.SLOW_DOWN.createException(
            "%d bytes of gateway_memory_mib did not become available within %d s"
                .formatted(waiter.bytes, waitTimeout.toSeconds())))) {
      waiter.close();
    }
  }

  private synchronized void promoteIfDue(Reservation waiter, long waitedNanos) {
    if (waiter.rank == Rank.PREEMPTED
        && waitedNanos / PREEMPTED_WAIT_TIMEOUTS
            > waiter.requester.connection().getStallTimeout().toNanos()) {
      waiter.rank = Rank.NEW;
    }
  }

  private synchronized List<Reservation> listRevocableReservations(Reservation waiter) {
    return reservations.stream().filter(held -> mayRevoke(held, waiter)).toList();
  }

  /** A subscriber cannot reclaim memory from one that holds less. */
  private boolean mayRevoke(Reservation reservation, Reservation waiter) {
    return mayDelay(reservation, waiter)
        && getSubscriberBytes(reservation) >= getSubscriberBytes(waiter);
  }

  /**
   * Returns the newer half of the group's requests, newest first. Links serve the oldest transfer
   * first, so a preemption discards few bytes, and the older half ensures progress.
   */
  private synchronized List<Requester> listPreemptibleRequests(Reservation waiter) {
    if (waiter.rank == Rank.PREEMPTED || !waiter.requester.download()) {
      return List.of();
    }
    List<Requester> requesters =
        reservations.stream()
            .filter(held -> held.group == waiter.group && mayRevoke(held, waiter))
            .map(held -> held.requester)
            .distinct()
            .toList();
    return requesters.reversed().stream()
        .limit(requesters.size() / 2)
        .filter(requester -> requester != waiter.requester)
        .toList();
  }

  /** Completes the futures outside the lock, because their callbacks send host requests. */
  private void notifyWaiters() {
    for (Reservation next = grantNextWaiter(); next != null; next = grantNextWaiter()) {
      next.granted.complete(true);
    }
  }

  /** Only a group's first waiter has a claim, so that smaller ones cannot starve it. */
  private synchronized @Nullable Reservation grantNextWaiter() {
    if (queue.getWaiterCount() == 0) {
      return null;
    }
    Map<Group, Reservation> candidatesByGroup = new LinkedHashMap<>();
    streamWaiters()
        .filter(this::fitsShare)
        .forEach(waiter -> candidatesByGroup.putIfAbsent(waiter.group, waiter));
    Reservation next =
        candidatesByGroup.values().stream()
            .filter(this::fitsGroupAsFirstWaiter)
            .findFirst()
            .orElse(null);
    if (holder == Holder.CLIENT && (next == null || next.bytes > getFreeBytes())) {
      next = chooseBackfill(candidatesByGroup.values());
    }
    return next != null && tryGrantMemory(next, capacityBytes) ? next : null;
  }

  /**
   * Marks and returns a waiter that fits now, and may precede all candidates that it would wait
   * for.
   */
  private @Nullable Reservation chooseBackfill(Collection<Reservation> candidates) {
    Reservation chosen =
        streamWaiters()
            .filter(
                waiter -> waiter.bytes <= getFreeBytes() && fitsShare(waiter) && fitsGroup(waiter))
            .filter(waiter -> !waiter.slowClient)
            .filter(waiter ->
                candidates.stream()
                    .filter(candidate ->
                        candidate != waiter
                            && (candidate.group == waiter.group
                                || fitsGroupAsFirstWaiter(candidate)))
                    .filter(candidate ->
                        candidate.bytes > getFreeBytes() || !fitsGroupAsFirstWaiter(candidate))
                    .allMatch(candidate -> mayOvertake(waiter, candidate)))
            .findFirst()
            .orElse(null);
    if (chosen != null) {
      chosen.backfilled = true;
    }
    return chosen;
  }

  /** A grant to the subscriber of blocked would cost that its rank, so it could wait forever. */
  private boolean mayOvertake(Reservation waiter, Reservation blocked) {
    long freeBytes = getFreeBytes() + backfilledBytes;
    long groupBytes = blocked.group.reservedBytes - blocked.group.backfilledBytes;
    return !waiter.owner.subscriberName().equals(blocked.owner.subscriberName())
        && (blocked.bytes > freeBytes || !fitsGroup(blocked, groupBytes, freeBytes));
  }

  /** Returns the waiters in service order. */
  private Stream<Reservation> streamWaiters() {
    return queue
        .streamQueues()
        .flatMap(waiters -> waiters.stream().sorted(Comparator.comparing(waiter -> waiter.rank)));
  }

  private boolean fitsShare(Reservation reservation) {
    long subscriberBytes = getSubscriberBytes(reservation);
    return holder == Holder.CLUSTER
        || subscriberBytes == 0
        || subscriberBytes + reservation.bytes
            <= SHARE_FACTOR * (capacityBytes - reservedBytes - reservation.bytes);
  }

  private long getSubscriberBytes(Reservation reservation) {
    return queue.getHeldAmount(reservation.owner);
  }

  private synchronized void releaseMemory(Reservation reservation) {
    queue.removeWaiter(reservation.owner, reservation);
    if (reservations.remove(reservation)) {
      queue.recordRelease(reservation.owner, reservation.bytes);
      addReservedBytes(reservation, -reservation.bytes);
      if (!reservation.requester.isPreempted()) {
        reservation.group.backlogLimit.recordFinishedBytes(reservation.bytes);
      }
    }
  }

  private void addReservedBytes(Reservation reservation, long bytes) {
    reservedBytes += bytes;
    reservation.group.reservedBytes += bytes;
    if (reservation.backfilled) {
      backfilledBytes += bytes;
      reservation.group.backfilledBytes += bytes;
    }
  }
}
