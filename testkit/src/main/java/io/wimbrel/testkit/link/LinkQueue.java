package io.wimbrel.testkit.link;

import java.util.concurrent.TimeUnit;

/**
 * The FIFO of one direction of a link, shared by all connections. It stores no data: a packet gets
 * an offset in the sequence of transmitted bytes, from which its departure time follows, also after
 * a change of the rate. Thread-safe.
 */
final class LinkQueue {
  /** The FIFO holds the bytes that the link transmits in this time. */
  static final long BUFFER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Packets grow with the rate up to this transmission time, which bounds the timer frequency. */
  private static final long PACKET_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final int MIN_PACKET_BYTES = 1460;
  private static final int MAX_PACKET_BYTES = 64 << 10;

  /** 0 while the rate is unlimited. */
  private double nanosPerByte;

  private long baseTimeNanos;
  private double baseOffset;
  private double tailOffset;

  LinkQueue(long nowNanos) {
    baseTimeNanos = nowNanos;
  }

  /** Sets the rate for every byte that has not departed; a bandwidthMbit of 0 is unlimited. */
  synchronized void setBandwidth(double bandwidthMbit, long nowNanos) {
    double newNanosPerByte = bandwidthMbit == 0 ? 0 : 8000 / bandwidthMbit;
    if (newNanosPerByte != nanosPerByte) {
      baseOffset = getDepartedOffset(nowNanos);
      baseTimeNanos = nowNanos;
      tailOffset = Math.max(tailOffset, baseOffset);
      nanosPerByte = newNanosPerByte;
    }
  }

  synchronized int getPacketBytes() {
    return (int) Math.clamp(PACKET_NANOS / nanosPerByte, MIN_PACKET_BYTES, MAX_PACKET_BYTES);
  }

  /** Appends a packet, and returns the offset of its end. */
  synchronized double appendPacket(int byteCount, long nowNanos) {
    tailOffset = Math.max(tailOffset, getDepartedOffset(nowNanos)) + byteCount;
    return tailOffset;
  }

  synchronized long getDepartureNanos(double offset) {
    return baseTimeNanos + Math.round((offset - baseOffset) * nanosPerByte);
  }

  private double getDepartedOffset(long nowNanos) {
    return nanosPerByte == 0 ? tailOffset : baseOffset + (nowNanos - baseTimeNanos) / nanosPerByte;
  }
}
