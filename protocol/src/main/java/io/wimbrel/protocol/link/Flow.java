package io.wimbrel.protocol.link;

import java.util.concurrent.TimeUnit;

/**
 * One payload that crosses one direction of a link. Its offsets only grow: delivered bytes are at
 * most the granted bytes, and those at most the total.
 */
public final class Flow {

  final Object peer;
  final long arrivalNumber;
  final int totalBytes;
  final Runnable grantListener;
  private final LinkScheduler scheduler;

  Priority priority;
  volatile int grantedBytes;
  int limitBytes;
  int deliveredBytes;
  long grantTimeNanos;

  /** The later of the last progress and the grant that followed a time with nothing in flight. */
  long progressTimeNanos;

  /** The delivered bytes as of the last progress. */
  int progressOffset;

  /** The end of the grant whose latency is being measured, and its time. */
  int timedOffset;

  long timedGrantNanos;
  boolean stalled;

  /** The waiting bytes that the {@link FlowQueue} has counted. */
  int countedBytes;

  boolean closed;

  Flow(
      LinkScheduler scheduler,
      Object peer,
      Priority priority,
      long arrivalNumber,
      int totalBytes,
      Runnable grantListener) {
    this.scheduler = scheduler;
    this.peer = peer;
    this.priority = priority;
    this.arrivalNumber = arrivalNumber;
    this.totalBytes = totalBytes;
    this.grantListener = grantListener;
  }

  /** Returns how many bytes, from the start of the payload, may enter the network. */
  public int getGrantedBytes() {
    return grantedBytes;
  }

  /** Sets the offset up to which the flow can use grants. It is 0 at first, and may fall. */
  public void setLimit(int offset) {
    scheduler.setLimit(this, offset);
  }

  /**
   * Records that the bytes below offset have arrived.
   *
   * @param queueNanos the time that the last slice spent in queues
   * @param receiptQueueNanos the same for its receipt; 0 at the receiver
   */
  public void recordDelivery(int offset, long queueNanos, long receiptQueueNanos) {
    scheduler.recordDelivery(this, offset, limitDelay(queueNanos), limitDelay(receiptQueueNanos));
  }

  /** A peer's timestamps are untrusted. */
  private static long limitDelay(long delayNanos) {
    return Math.clamp(delayNanos, 0, TimeUnit.MINUTES.toNanos(1));
  }

  public void setPriority(Priority newPriority) {
    scheduler.setPriority(this, newPriority);
  }

  /** Removes the flow. The delivery of its last byte does that too. */
  public void close() {
    scheduler.closeFlow(this);
  }

  int getInFlightBytes() {
    return grantedBytes - deliveredBytes;
  }

  /** Returns the bytes that count against the window. */
  int getWindowBytes() {
    return stalled || closed ? 0 : getInFlightBytes();
  }

  /** Returns the bytes that have yet to be granted, unless the peer is not taking them. */
  int getWaitingBytes() {
    return stalled || closed ? 0 : totalBytes - grantedBytes;
  }

  boolean isReady() {
    return grantedBytes < limitBytes && !stalled && !closed;
  }
}
