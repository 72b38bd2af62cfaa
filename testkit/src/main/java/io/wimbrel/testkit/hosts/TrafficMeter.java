package io.wimbrel.testkit.hosts;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.v1.HostTrafficSampled;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Records the bytes on a process's piece connections from the kernel's TCP counters, so it adds
 * nothing to their data path. It misses the bytes between a connection's last sample and its close.
 */
final class TrafficMeter implements AutoCloseable {
  // Offsets of tcpi_bytes_acked and tcpi_bytes_received in Linux's struct tcp_info.
  private static final int SENT_BYTES_OFFSET = 120;
  private static final int RECEIVED_BYTES_OFFSET = 128;
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", 6, 11, RECEIVED_BYTES_OFFSET + Long.BYTES);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_CONNECTIONS_PER_SAMPLE = 2500;

  private record Sample(Channel channel, long sentBytes, long receivedBytes) {}

  private record Bytes(long sent, long received) {
    Bytes addBytes(Bytes other) {
      return new Bytes(sent + other.sent, received + other.received);
    }
  }

  private final EventSink events;
  private final Queue<Sample> lastSamples = new ConcurrentLinkedQueue<>();
  private final PeriodicTask task;
  private boolean recording;

  TrafficMeter(EventSink events) {
    this.events = events;
    task = PeriodicTask.start("traffic-meter", SAMPLE_INTERVAL, this::sampleNextConnections);
  }

  void addConnection(Channel channel) {
    lastSamples.add(new Sample(channel, 0, 0));
  }

  synchronized void setRecording(boolean enabled) {
    sampleConnections(lastSamples.size());
    recording = enabled;
  }

  @Override
  public void close() {
    task.close();
  }

  private synchronized void sampleNextConnections() {
    if (recording) {
      sampleConnections(Math.min(MAX_CONNECTIONS_PER_SAMPLE, lastSamples.size()));
    } else {
      lastSamples.removeIf(sample -> !sample.channel().isOpen());
    }
  }

  private void sampleConnections(int connectionCount) {
    var bytesByPort = new HashMap<Integer, Bytes>();
    for (int index = 0; index < connectionCount; index++) {
      Sample last = lastSamples.remove();
      Sample next = readCounters(last.channel());
      if (next == null) {
        continue;
      }
      lastSamples.add(next);
      if (!next.equals(last)
          && next.channel().localAddress() instanceof InetSocketAddress address) {
        bytesByPort.merge(
            address.getPort(),
            new Bytes(
                next.sentBytes() - last.sentBytes(), next.receivedBytes() - last.receivedBytes()),
            Bytes::addBytes);
      }
    }
    var traffic = HostTrafficSampled.newBuilder();
    bytesByPort.forEach((port, bytes) ->
        traffic
            .setSentBytes(traffic.getSentBytes() + bytes.sent())
            .setReceivedBytes(traffic.getReceivedBytes() + bytes.received())
            .addHostPorts(port)
            .addHostSentBytes(bytes.sent())
            .addHostReceivedBytes(bytes.received()));
    if (recording) {
      events.recordEvent(traffic::build);
    }
  }

  /** Returns null if channel is closed. */
  private static @Nullable Sample readCounters(Channel channel) {
    try {
      ByteBuffer info = channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
      // The descriptor of a channel that closed meanwhile may already belong to another.
      return channel.isOpen()
          ? new Sample(
              channel, info.getLong(SENT_BYTES_OFFSET), info.getLong(RECEIVED_BYTES_OFFSET))
          : null;
    } catch (ChannelException e) {
      if (channel.isOpen()) {
        throw e;
      }
      return null;
    }
  }
}
