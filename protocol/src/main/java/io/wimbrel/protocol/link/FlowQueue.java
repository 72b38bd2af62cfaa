package io.wimbrel.protocol.link;

import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the flow that gets the next slice. Classes share the link by weighted fair queueing.
 * Within a class, the lowest health goes first, and then the oldest flow.
 */
final class FlowQueue {
  private static final Comparator<Flow> FLOW_ORDER =
      Comparator.<Flow>comparingInt(flow -> flow.priority.health())
          .thenComparingLong(flow -> flow.arrivalNumber);

  /**
   * The more urgent of the repair classes that have flows doubles its weight after each such time
   * in which it completed none. On a slow link, a small share would let no repair finish.
   */
  private static final long PROMOTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_DOUBLING_COUNT = 8;

  /**
   * The promoted weight is limited to the clients'. For urgent repair that limit also doubles, once
   * clients have competed for this many intervals: with half of a slow link, a repair would take
   * twice as long.
   */
  private static final int EQUAL_SHARE_INTERVAL_COUNT = 3;

  private static final int MAX_LIMIT_DOUBLING_COUNT = 3;

  /** A flow that needs the whole link for this long would be promoted anyway, so it is at once. */
  private static final long LONG_FLOW_SECONDS = 5;

  /** A commit needs two such flows in sequence, so urgent ones get almost the whole link. */
  private static final int LONG_URGENT_FLOW_WEIGHT = 16 * TrafficClass.CLIENT.weight;

  private static final class ClassQueue {
    final TrafficClass trafficClass;
    final NavigableSet<Flow> readyFlows = new TreeSet<>(FLOW_ORDER);
    int flowCount;
    double virtualTime;
    long completionTimeNanos;

    /** The class has had flows since this time. */
    long busyTimeNanos;

    ClassQueue(TrafficClass trafficClass) {
      this.trafficClass = trafficClass;
    }
  }

  private final Map<TrafficClass, ClassQueue> queues = new EnumMap<>(TrafficClass.class);
  private final Set<Flow> flows = new LinkedHashSet<>();
  private double virtualTime;

  /** bytesPerSecond is 0 if the link's capacity is unknown. */
  static boolean isLongFlow(int totalBytes, long bytesPerSecond) {
    return bytesPerSecond > 0 && totalBytes / bytesPerSecond >= LONG_FLOW_SECONDS;
  }

  Collection<Flow> getFlows() {
    return flows;
  }

  void addFlow(Flow flow, long nowNanos) {
    flows.add(flow);
    ClassQueue queue = getQueue(flow.priority);
    if (queue.flowCount++ == 0) {
      queue.completionTimeNanos = nowNanos;
      queue.busyTimeNanos = nowNanos;
    }
  }

  /** A flow that moves to a class without flows keeps its promotion. */
  void moveFlow(Flow flow, Priority priority, long nowNanos) {
    long completionTimeNanos = getQueue(flow.priority).completionTimeNanos;
    removeFlow(flow, nowNanos);
    flow.priority = priority;
    addFlow(flow, completionTimeNanos);
    updateFlow(flow);
  }

  void removeFlow(Flow flow, long nowNanos) {
    flows.remove(flow);
    ClassQueue queue = getQueue(flow.priority);
    queue.readyFlows.remove(flow);
    queue.flowCount--;
    if (flow.deliveredBytes == flow.totalBytes) {
      queue.completionTimeNanos = nowNanos;
    }
  }

  /** Call it after every change of flow's state. */
  void updateFlow(Flow flow) {
    ClassQueue queue = getQueue(flow.priority);
    if (!flow.isReady()) {
      queue.readyFlows.remove(flow);
    } else if (queue.readyFlows.add(flow)) {
      // A class saves no share while it has nothing to send.
      queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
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

  void chargeGrant(Flow flow, int byteCount, long nowNanos) {
    ClassQueue queue = getQueue(flow.priority);
    queue.virtualTime += byteCount / getWeight(queue, nowNanos);
    virtualTime = queue.virtualTime;
    for (ClassQueue other : queues.values()) {
      if (!other.readyFlows.isEmpty()) {
        virtualTime = Math.min(virtualTime, other.virtualTime);
      }
    }
  }

  /** Returns the bytes of other flows that the link would carry before a new flow ends. */
  long computeBacklogBytes(Priority priority, int byteCount, long bytesPerSecond, long nowNanos) {
    Map<TrafficClass, Long> bytesByClass = new EnumMap<>(TrafficClass.class);
    long aheadBytes = 0;
    long inFlightBytes = 0;
    for (Flow flow : flows) {
      inFlightBytes += flow.getWindowBytes();
      long waitingBytes = flow.stalled ? 0 : flow.totalBytes - flow.grantedBytes;
      if (flow.priority.trafficClass() != priority.trafficClass()) {
        bytesByClass.merge(flow.priority.trafficClass(), waitingBytes, Long::sum);
      } else if (flow.priority.health() <= priority.health()) {
        aheadBytes += waitingBytes;
      }
    }
    double weight =
        isLongFlow(byteCount, bytesPerSecond)
            ? getLongFlowWeight(priority.trafficClass())
            : getWeight(getQueue(priority), nowNanos);
    double bytesPerWeight = (aheadBytes + byteCount) / weight;
    long backlogBytes = aheadBytes + inFlightBytes;
    for (ClassQueue queue : queues.values()) {
      backlogBytes +=
          Math.min(
              bytesByClass.getOrDefault(queue.trafficClass, 0L),
              (long) (bytesPerWeight * getWeight(queue, nowNanos)));
    }
    return backlogBytes;
  }

  private double getWeight(ClassQueue queue, long nowNanos) {
    TrafficClass promoted = hasUrgentFlows() ? TrafficClass.URGENT_REPAIR : TrafficClass.REPAIR;
    if (queue.trafficClass != promoted || queue.flowCount == 0) {
      return queue.trafficClass.weight;
    }
    if (!queue.readyFlows.isEmpty() && queue.readyFlows.first().longRunning) {
      return getLongFlowWeight(promoted);
    }
    int doublingCount = countDoublings(nowNanos - queue.completionTimeNanos);
    ClassQueue clients = queues.get(TrafficClass.CLIENT);
    int competingCount =
        promoted != TrafficClass.URGENT_REPAIR || clients == null || clients.flowCount == 0
            ? 0
            : Math.min(doublingCount, countDoublings(nowNanos - clients.busyTimeNanos));
    int limitDoublingCount =
        Math.clamp(competingCount + 1L - EQUAL_SHARE_INTERVAL_COUNT, 0, MAX_LIMIT_DOUBLING_COUNT);
    return Math.min(
        TrafficClass.CLIENT.weight << limitDoublingCount,
        queue.trafficClass.weight << doublingCount);
  }

  private int getLongFlowWeight(TrafficClass trafficClass) {
    return switch (trafficClass) {
      case URGENT_REPAIR -> LONG_URGENT_FLOW_WEIGHT;
      case REPAIR -> hasUrgentFlows() ? trafficClass.weight : TrafficClass.CLIENT.weight;
      case CLIENT, MAINTENANCE -> trafficClass.weight;
    };
  }

  private boolean hasUrgentFlows() {
    ClassQueue urgent = queues.get(TrafficClass.URGENT_REPAIR);
    return urgent != null && urgent.flowCount > 0;
  }

  private static int countDoublings(long elapsedNanos) {
    return Math.clamp(elapsedNanos / PROMOTION_INTERVAL_NANOS, 0, MAX_DOUBLING_COUNT);
  }

  private ClassQueue getQueue(Priority priority) {
    return queues.computeIfAbsent(priority.trafficClass(), ClassQueue::new);
  }
}
