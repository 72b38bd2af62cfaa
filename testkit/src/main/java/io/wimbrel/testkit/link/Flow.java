package io.wimbrel.testkit.link;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * One direction of one connection: the sender's unsent bytes, and its packets on the link. While
 * the FIFO is full each flow has one packet waiting to enter it, so busy connections get equal
 * shares, as under TCP. Not thread-safe.
 */
final class Flow {
  /** Linux's default limit of a TCP send buffer. */
  private static final int WINDOW_BYTES = 4 << 20;

  private record Packet(List<ByteBuf> buffers, int byteCount, double endOffset, long sentNanos) {}

  private final LinkQueue link;
  private final Queue<ByteBuf> unsentBuffers = new ArrayDeque<>(2);
  private final Deque<Packet> packets = new ArrayDeque<>(2);
  private long unsentBytes;
  private long inFlightBytes;
  private long propagationNanos;

  Flow(LinkQueue link) {
    this.link = link;
  }

  void setConditions(LinkConditions conditions, long nowNanos) {
    link.setBandwidth(conditions.bandwidthMbit(), nowNanos);
    propagationNanos = Math.round(conditions.roundTripMs() * 1e6 / 2);
  }

  /** Takes ownership of buffer. */
  void addBytes(ByteBuf buffer) {
    unsentBytes += buffer.readableBytes();
    unsentBuffers.add(buffer);
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  boolean isEmpty() {
    return unsentBuffers.isEmpty() && packets.isEmpty();
  }

  /** Moves unsent bytes to the link, as far as its buffer and the window allow. */
  void sendPackets(long nowNanos) {
    while (getSendDelayNanos(nowNanos) <= 0) {
      int maxBytes = link.getPacketBytes();
      var buffers = new ArrayList<ByteBuf>(2);
      int byteCount = 0;
      while (byteCount < maxBytes && !unsentBuffers.isEmpty()) {
        ByteBuf buffer =
            unsentBuffers.element().readableBytes() > maxBytes - byteCount
                ? unsentBuffers.element().readRetainedSlice(maxBytes - byteCount)
                : unsentBuffers.remove();
        byteCount += buffer.readableBytes();
        buffers.add(buffer);
      }
      unsentBytes -= byteCount;
      inFlightBytes += byteCount;
      packets.add(new Packet(buffers, byteCount, link.appendPacket(byteCount, nowNanos), nowNanos));
    }
  }

  /** Passes the next packet's buffers to receiver and returns true, if that packet has arrived. */
  boolean deliverPacket(long nowNanos, Consumer<ByteBuf> receiver) {
    if (getArrivalDelayNanos(nowNanos) > 0) {
      return false;
    }
    Packet packet = packets.remove();
    inFlightBytes -= packet.byteCount;
    packet.buffers.forEach(receiver);
    return true;
  }

  /** Returns the time until a packet can be sent, or Long.MAX_VALUE if time does not decide it. */
  long getSendDelayNanos(long nowNanos) {
    if (unsentBuffers.isEmpty() || inFlightBytes >= WINDOW_BYTES) {
      return Long.MAX_VALUE;
    }
    return packets.isEmpty()
        ? 0
        : getDepartureDelayNanos(packets.getLast(), nowNanos) - LinkQueue.BUFFER_NANOS;
  }

  /** Returns the time until the next packet arrives, or Long.MAX_VALUE if there is none. */
  long getArrivalDelayNanos(long nowNanos) {
    return packets.isEmpty()
        ? Long.MAX_VALUE
        : getDepartureDelayNanos(packets.element(), nowNanos) + propagationNanos;
  }

  /** Frees all bytes. The packets that were sent still occupy the link. */
  void discardBytes() {
    unsentBuffers.forEach(ByteBuf::release);
    unsentBuffers.clear();
    packets.forEach(packet -> packet.buffers.forEach(ByteBuf::release));
    packets.clear();
    unsentBytes = 0;
    inFlightBytes = 0;
  }

  private long getDepartureDelayNanos(Packet packet, long nowNanos) {
    return Math.max(
        packet.sentNanos - nowNanos, link.getDepartureNanos(packet.endOffset) - nowNanos);
  }
}
