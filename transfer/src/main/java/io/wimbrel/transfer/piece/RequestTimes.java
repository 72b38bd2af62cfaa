package io.wimbrel.transfer.piece;

import java.util.concurrent.atomic.LongAdder;

/** Measures for what the transfers of one direction wait. Thread-safe. */
public final class RequestTimes {
  /**
   * The running operations, and the durations of the requests that succeeded since the last sample.
   *
   * @param queuedNanos the part that the backlogs of the hosts' links explain
   * @param serviceNanos the part that idle links would have needed
   * @param otherNanos the rest: the hosts' disks, or this process's link and processors
   */
  public record Sample(long operationCount, long queuedNanos, long serviceNanos, long otherNanos) {}

  /** Requests that begin together, and more urgent ones, make a report this much too low. */
  private static final int MAX_REPORT_ERROR_FACTOR = 3;

  private final LongAdder operationCount = new LongAdder();
  private final LongAdder queuedNanos = new LongAdder();
  private final LongAdder serviceNanos = new LongAdder();
  private final LongAdder otherNanos = new LongAdder();

  void beginOperation() {
    operationCount.increment();
  }

  void endOperation() {
    operationCount.decrement();
  }

  /** Without a report, the host's probe latency stands for its link: a probe needs no disk. */
  void recordSuccess(PieceRequest request, long nowNanos) {
    long elapsedNanos = nowNanos - request.startNanos;
    long expectedNanos =
        request.hasReport()
            ? request.prediction.reportedNanos()
            : request.host.getProbeLatencyNanos();
    long linkNanos = Math.min(elapsedNanos, MAX_REPORT_ERROR_FACTOR * expectedNanos);
    long idleNanos = Math.min(linkNanos, request.prediction.idleNanos());
    queuedNanos.add(linkNanos - idleNanos);
    serviceNanos.add(idleNanos);
    otherNanos.add(elapsedNanos - linkNanos);
  }

  Sample takeSample() {
    return new Sample(
        operationCount.sum(),
        queuedNanos.sumThenReset(),
        serviceNanos.sumThenReset(),
        otherNanos.sumThenReset());
  }
}
