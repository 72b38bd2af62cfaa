package io.wimbrel.metadata.detection;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The latencies of a host's most recent probes. Not thread-safe. */
final class LatencyWindow {
  private static final int CAPACITY = 7;

  /** Answers this close together were queued behind one stall, and only the last one counts. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The newest sample is first. */
  private final long[] samplesNanos = new long[CAPACITY];

  private long[] sortedNanos = {0};
  private int sampleCount;
  private long lastSentNanos;
  private long lastAnswerNanos;

  void addSample(long sentNanos, long answerNanos) {
    if (sampleCount == 0 || !continuesBurst(sentNanos, answerNanos)) {
      System.arraycopy(samplesNanos, 0, samplesNanos, 1, CAPACITY - 1);
      sampleCount = Math.min(CAPACITY, sampleCount + 1);
    }
    samplesNanos[0] = answerNanos - sentNanos;
    lastSentNanos = sentNanos;
    lastAnswerNanos = answerNanos;
    sortedNanos = Arrays.copyOf(samplesNanos, sampleCount);
    Arrays.sort(sortedNanos);
  }

  /** A slow link spreads the burst after a long stall, but less than its probes were spread. */
  private boolean continuesBurst(long sentNanos, long answerNanos) {
    long gapNanos = answerNanos - lastAnswerNanos;
    return gapNanos < BURST_NANOS
        || (lastAnswerNanos - sentNanos > HostObservation.TOLERATED_STALL_NANOS
            && gapNanos < (sentNanos - lastSentNanos) / 2);
  }

  /** Makes the next sample replace all earlier ones. */
  void expireSamples() {
    sampleCount = 0;
  }

  long getMinimumNanos() {
    return sortedNanos[0];
  }

  long getMaximumNanos() {
    return sortedNanos[sortedNanos.length - 1];
  }

  long getMedianNanos() {
    return sortedNanos[(sortedNanos.length - 1) / 2];
  }

  /** Returns the second highest sample, which excludes one retransmission or handshake. */
  long getPeakNanos() {
    return sortedNanos[Math.max(0, sortedNanos.length - 2)];
  }
}
