package io.wimbrel.protocol.link;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Schedules one direction of a link across all of its connections. It grants one slice at a time to
 * the most urgent flow, at the pace of the {@link RateController}. A sender writes what is granted;
 * a receiver passes its grants to the sender as credit.
 */
public final class LinkScheduler {
  public static final int MIN_SLICE_BYTES = 4 << 10;
  public static final int MAX_SLICE_BYTES = 1 << 20;

  /**
   * Every flow that can use a grant gets a few bytes this often. So a transfer that waits for more
   * urgent ones makes progress, and one timeout tells it from a transfer that has failed.
   */
  public static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(3);

  /** Covers the keepalive interval of a busy link, and three times as long for the round trip. */
  public static final Duration PROGRESS_TIMEOUT = KEEPALIVE_INTERVAL.multipliedBy(4);

  private static final int KEEPALIVE_BYTES = 128;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final TaskTimer timer;
  private final RateController controller;
  private final FlowQueue queue = new FlowQueue();
  private long arrivalCount;
  private long inFlightBytes;

  /** A leaky bucket: grants fill it, and it drains at the controller's rate. */
  private double bucketBytes;

  private long bucketTimeNanos;
  private boolean tickScheduled;
  private boolean grantScheduled;

  LinkScheduler(RateController.Settings settings, TaskTimer timer) {
    this.timer = timer;
    bucketTimeNanos = timer.getTimeNanos();
    controller = new RateController(settings, bucketTimeNanos);
  }

  /**
   * Adds a flow of totalBytes, which must be positive. It gets grants once it has a limit.
   *
   * @param peer equal for all flows with the same host or client at their other end
   * @param grantListener runs after each grant, on any thread and under this scheduler's lock, so
   *     it must only schedule work
   */
  public synchronized Flow openFlow(
      Object peer, Priority priority, int totalBytes, Runnable grantListener) {
    long nowNanos = timer.getTimeNanos();
    if (queue.getFlows().isEmpty()) {
      controller.markIdle(nowNanos);
    }
    var flow = new Flow(this, peer, priority, arrivalCount++, totalBytes, grantListener);
    flow.grantTimeNanos = nowNanos;
    queue.addFlow(flow);
    scheduleTick();
    return flow;
  }

  /** Returns the size in which grants should be sent, so that deliveries arrive evenly. */
  public synchronized int getSliceBytes() {
    return controller.getSliceBytes();
  }

  /**
   * Returns the delay that this link's queue adds to the slices of all peers. A peer that took it
   * for its own would lower its rate, and delay the urgent flows too.
   */
  public synchronized long getSharedDelayNanos() {
    return controller.getSharedDelayNanos();
  }

  /** Returns whether a flow could move now, but must wait for this link. */
  public synchronized boolean hasWaitingFlow() {
    return queue.findNextFlow() != null;
  }

  /** Returns what a new flow of byteCount bytes would meet. */
  public synchronized LinkLoad computeLoad(Priority priority, int byteCount) {
    long nowNanos = timer.getTimeNanos();
    long bytesPerSecond = controller.getBytesPerSecond(nowNanos);
    // The other bytes in flight have left the link.
    long queuedBytes = Math.min(inFlightBytes, (long) (bucketBytes + controller.getQueuedBytes()));
    return new LinkLoad(
        queuedBytes + queue.computeBacklogBytes(priority, byteCount, bytesPerSecond),
        bytesPerSecond);
  }

  synchronized void setLimit(Flow flow, int offset) {
    flow.limitBytes = Math.min(offset, flow.totalBytes);
    queue.updateFlow(flow);
    long nowNanos = timer.getTimeNanos();
    grantSlices(nowNanos);
    // While TCP limits a connection, its flows have a limit only between two ticks.
    grantDueKeepalive(flow, nowNanos);
  }

  synchronized void recordDelivery(Flow flow, int offset, long queueNanos, long receiptQueueNanos) {
    int byteCount = Math.min(offset, flow.grantedBytes) - flow.deliveredBytes;
    if (flow.closed || byteCount <= 0) {
      return;
    }
    long nowNanos = timer.getTimeNanos();
    if (flow.deliveredBytes < flow.timedOffset && offset >= flow.timedOffset) {
      controller.recordLatency(nowNanos - flow.timedGrantNanos);
    }
    // Receipts that waited behind the reverse traffic arrive together, which would inflate the
    // rate.
    controller.recordDelivery(flow, byteCount, queueNanos, nowNanos - receiptQueueNanos);
    changeFlow(
        flow,
        () -> {
          flow.deliveredBytes += byteCount;
          if (controller.isProgress(
              flow.deliveredBytes - flow.progressOffset, flow.getInFlightBytes())) {
            flow.stalled = false;
            flow.progressTimeNanos = nowNanos;
            flow.progressOffset = flow.deliveredBytes;
          }
        });
    if (flow.deliveredBytes == flow.totalBytes) {
      closeFlow(flow);
    } else {
      grantSlices(nowNanos);
    }
  }

  synchronized void setPriority(Flow flow, Priority priority) {
    if (!flow.closed) {
      queue.moveFlow(flow, priority);
    }
  }

  synchronized void closeFlow(Flow flow) {
    if (!flow.closed) {
      changeFlow(flow, () -> flow.closed = true);
      grantSlices(timer.getTimeNanos());
    }
  }

  private void grantSlices(long nowNanos) {
    // Delivered bytes have left the link, however slow the controller believes it to be.
    bucketBytes =
        Math.clamp(
            bucketBytes - (nowNanos - bucketTimeNanos) * controller.getBytesPerNano(),
            0,
            (double) inFlightBytes);
    bucketTimeNanos = nowNanos;
    for (Flow flow = queue.findNextFlow(); flow != null; flow = queue.findNextFlow()) {
      double excessBytes = bucketBytes - controller.getBurstBytes();
      if (excessBytes > 0 || inFlightBytes > controller.getWindowBytes()) {
        controller.markLimited();
        scheduleGrant((long) (excessBytes / controller.getBytesPerNano()));
        return;
      }
      int byteCount = grantBytes(flow, controller.getSliceBytes(), nowNanos);
      queue.chargeGrant(flow, byteCount, controller.getBytesPerSecond(nowNanos));
    }
  }

  /** Resumes after delayNanos, unless a delivery must come first or the next tick does. */
  private void scheduleGrant(long delayNanos) {
    if (!grantScheduled && delayNanos >= 0 && delayNanos < TICK_NANOS) {
      grantScheduled = true;
      var _ = timer.scheduleTask(Math.max(MIN_PAUSE_NANOS, delayNanos + 1), this::resumeGrants);
    }
  }

  private synchronized void resumeGrants() {
    grantScheduled = false;
    grantSlices(timer.getTimeNanos());
  }

  private void grantDueKeepalive(Flow flow, long nowNanos) {
    if (flow.isReady()
        && flow.getInFlightBytes() == 0
        && nowNanos - flow.grantTimeNanos >= KEEPALIVE_INTERVAL.toNanos()) {
      var _ = grantBytes(flow, KEEPALIVE_BYTES, nowNanos);
    }
  }

  /** Grants about sliceBytes, and returns the exact number. */
  private int grantBytes(Flow flow, int sliceBytes, long nowNanos) {
    int byteCount = chooseSliceLength(flow.limitBytes - flow.grantedBytes, sliceBytes);
    int grantedBytes = flow.grantedBytes + byteCount;
    if (flow.getInFlightBytes() == 0) {
      flow.progressTimeNanos = nowNanos;
    }
    if (flow.deliveredBytes >= flow.timedOffset) {
      flow.timedOffset = grantedBytes;
      flow.timedGrantNanos = nowNanos;
    }
    flow.grantTimeNanos = nowNanos;
    bucketBytes += byteCount;
    changeFlow(flow, () -> flow.grantedBytes = grantedBytes);
    flow.grantListener.run();
    return byteCount;
  }

  /** Returns the length of the next slice of availableBytes. It includes a short remainder. */
  public static int chooseSliceLength(int availableBytes, int sliceBytes) {
    return availableBytes <= sliceBytes + sliceBytes / 8 ? availableBytes : sliceBytes;
  }

  /** Applies change to flow, and updates what is derived from its state. */
  private void changeFlow(Flow flow, Runnable change) {
    inFlightBytes -= flow.getWindowBytes();
    change.run();
    inFlightBytes += flow.getWindowBytes();
    queue.updateFlow(flow);
  }

  private void scheduleTick() {
    if (!tickScheduled && !queue.getFlows().isEmpty()) {
      tickScheduled = true;
      var _ = timer.scheduleTask(TICK_NANOS, this::handleTick);
    }
  }

  /** Takes flows of silent or slow peers out of the window, and grants keepalive bytes. */
  private synchronized void handleTick() {
    long nowNanos = timer.getTimeNanos();
    for (Flow flow : queue.getFlows()) {
      if (flow.getWindowBytes() > 0
          && nowNanos - flow.progressTimeNanos > controller.getStallTimeoutNanos()) {
        changeFlow(flow, () -> flow.stalled = true);
        controller.markStalled();
      }
      grantDueKeepalive(flow, nowNanos);
    }
    grantSlices(nowNanos);
    tickScheduled = false;
    scheduleTick();
  }
}
