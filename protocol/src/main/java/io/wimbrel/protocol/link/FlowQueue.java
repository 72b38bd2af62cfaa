package io.wimbrel.protocol.link;

import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the flow that gets the next slice. Classes share the link by weighted fair queueing, and
 * repair has a reservation. Within a class, the lowest health goes first, and then the oldest flow.
 */
final class FlowQueue {
  private static final Comparator<Flow> FLOW_ORDER =
      Comparator.<Flow>comparingInt(flow -> flow.priority.health())
          .thenComparingLong(flow -> flow.arrivalNumber);

  /**
   * The most urgent repair flow gets at least the share that moves it in this time. A commit needs
   * a download and then an upload, which the class's weight alone would delay for minutes on a slow
   * link that clients saturate (journal/class-shares.md).
   */
  private static final double MAX_REPAIR_FLOW_SECONDS = 6;

  /** Clients keep the rest of even the slowest link. */
  private static final double MAX_RESERVED_SHARE = 15.0 / 16;

  /** Clients that were idle get these bytes first, so the reservation delays no small request. */
  private static final int CLIENT_BURST_BYTES = 32 << 10;

  private static final class ClassQueue {
    final TrafficClass trafficClass;
    final NavigableSet<Flow> readyFlows = new TreeSet<>(FLOW_ORDER);

    /** The sum of the flows' {@link Flow#getWaitingBytes}, in all and by health. */
    long waitingBytes;

    final long[] waitingBytesByHealth = new long[Priority.MAX_HEALTH + 1];
    double virtualTime;

    ClassQueue(TrafficClass trafficClass) {
      this.trafficClass = trafficClass;
    }
  }

  private final Map<TrafficClass, ClassQueue> queues = new EnumMap<>(TrafficClass.class);
  private final Set<Flow> flows = new LinkedHashSet<>();
  private double virtualTime;

  Collection<Flow> getFlows() {
    return flows;
  }

  void addFlow(Flow flow) {
    flows.add(flow);
    updateFlow(flow);
  }

  void moveFlow(Flow flow, Priority priority) {
    getQueue(flow.priority).readyFlows.remove(flow);
    countWaitingBytes(flow, 0);
    flow.priority = priority;
    updateFlow(flow);
  }

  /** Call it after every change of flow's state. */
  void updateFlow(Flow flow) {
    if (flow.closed) {
      flows.remove(flow);
    }
    countWaitingBytes(flow, flow.getWaitingBytes());
    ClassQueue queue = getQueue(flow.priority);
    if (!flow.isReady()) {
      queue.readyFlows.remove(flow);
    } else if (queue.readyFlows.add(flow)) {
      // A class with nothing to send saves no share, except for the clients' burst.
      double savedBytes = flow.priority.isClient() ? CLIENT_BURST_BYTES : 0;
      queue.virtualTime =
          Math.max(queue.virtualTime, virtualTime - savedBytes / queue.trafficClass.weight);
    }
  }

  @Nullable Flow findNextFlow() {
    ClassQueue next = null;
    for (ClassQueue queue : queues.values()) {
      if (!queue.readyFlows.isEmpty() && (next == null || queue.virtualTime < next.virtualTime)) {
        next = queue;
      }
    }
    return next == null ? null : next.readyFlows.first();
  }

  /** bytesPerSecond is the link's capacity, or 0 if it is unknown. */
  void chargeGrant(Flow flow, int byteCount, long bytesPerSecond) {
    ClassQueue queue = getQueue(flow.priority);
    queue.virtualTime +=
        byteCount / computeWeight(queue.trafficClass, flow.totalBytes, bytesPerSecond);
    virtualTime = queue.virtualTime;
    for (ClassQueue other : queues.values()) {
      if (!other.readyFlows.isEmpty()) {
        virtualTime = Math.min(virtualTime, other.virtualTime);
      }
    }
  }

  /** Returns the waiting bytes that the link would carry before a new flow of byteCount ends. */
  long computeBacklogBytes(Priority priority, int byteCount, long bytesPerSecond) {
    ClassQueue ownQueue = getQueue(priority);
    long backlogBytes = 0;
    for (int health = 0; health <= priority.health(); health++) {
      backlogBytes += ownQueue.waitingBytesByHealth[health];
    }
    double bytesPerWeight =
        (backlogBytes + byteCount)
            / computeWeight(ownQueue.trafficClass, byteCount, bytesPerSecond);
    for (ClassQueue queue : queues.values()) {
      if (queue != ownQueue && queue.waitingBytes > 0) {
        // A new urgent flow takes over the reservation of routine repair.
        int flowBytes =
            queue.readyFlows.isEmpty() || ownQueue.trafficClass == TrafficClass.URGENT_REPAIR
                ? 0
                : queue.readyFlows.first().totalBytes;
        double weight = computeWeight(queue.trafficClass, flowBytes, bytesPerSecond);
        backlogBytes += Math.min(queue.waitingBytes, (long) (bytesPerWeight * weight));
      }
    }
    return backlogBytes;
  }

  /** Returns the weight of trafficClass while it moves a flow of flowBytes. */
  private double computeWeight(TrafficClass trafficClass, int flowBytes, long bytesPerSecond) {
    if (bytesPerSecond == 0 || !hasReservation(trafficClass)) {
      return trafficClass.weight;
    }
    double share =
        Math.min(MAX_RESERVED_SHARE, flowBytes / MAX_REPAIR_FLOW_SECONDS / bytesPerSecond);
    return Math.max(trafficClass.weight, TrafficClass.CLIENT.weight * share / (1 - share));
  }

  private boolean hasReservation(TrafficClass trafficClass) {
    return switch (trafficClass) {
      case URGENT_REPAIR -> true;
      case REPAIR -> {
        ClassQueue urgent = queues.get(TrafficClass.URGENT_REPAIR);
        yield urgent == null || urgent.waitingBytes == 0;
      }
      case CLIENT, MAINTENANCE -> false;
    };
  }

  private void countWaitingBytes(Flow flow, int byteCount) {
    ClassQueue queue = getQueue(flow.priority);
    queue.waitingBytes += byteCount - flow.countedBytes;
    queue.waitingBytesByHealth[flow.priority.health()] += byteCount - flow.countedBytes;
    flow.countedBytes = byteCount;
  }

  private ClassQueue getQueue(Priority priority) {
    return queues.computeIfAbsent(priority.trafficClass(), ClassQueue::new);
  }
}
