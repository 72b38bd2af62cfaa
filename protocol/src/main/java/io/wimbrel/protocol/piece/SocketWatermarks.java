package io.wimbrel.protocol.piece;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.wimbrel.protocol.link.LinkScheduler;

/**
 * Fits a socket's low watermarks to the slices, so that a slice takes one write and wakes its
 * receiver at most twice (journal/cpu-bound-repair.md). Confined to the event loop.
 */
final class SocketWatermarks {
  private static final IntegerUnixChannelOption SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

  /** More unsent bytes on a slow link would delay an urgent frame, and could not be cancelled. */
  private static final int MIN_UNSENT_BYTES = 16 << 10;

  private static final int MIN_FAST_SLICE_BYTES = 256 << 10;

  /** Credit limits the sender, so a smaller TCP window would only add window updates. */
  private static final int RECEIVE_WINDOW_BYTES = 16 << 20;

  private final Channel channel;
  private long unsentBytes;
  private int awaitedBytes = 1;
  private boolean windowEnlarged;

  SocketWatermarks(Channel channel) {
    this.channel = channel;
    setSliceBytes(LinkScheduler.MIN_SLICE_BYTES);
  }

  /** Lets the socket hold about one unsent slice, if both links are fast. */
  void setSliceBytes(int sliceBytes) {
    long byteCount =
        sliceBytes >= MIN_FAST_SLICE_BYTES ? Integer.highestOneBit(sliceBytes) : MIN_UNSENT_BYTES;
    if (byteCount != unsentBytes && channel.isOpen()) {
      unsentBytes = byteCount;
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, byteCount);
    }
  }

  /** Makes the socket readable only once it holds missingBytes, which the peer has written. */
  void awaitBytes(int missingBytes) {
    int byteCount = Math.max(1, missingBytes);
    if (byteCount == awaitedBytes || !channel.isOpen()) {
      return;
    }
    if (!windowEnlarged) {
      // Linux enlarges the window to hold the watermark. Unlike SO_RCVBUF, this keeps tuning on.
      windowEnlarged = true;
      channel.config().setOption(SO_RCVLOWAT, RECEIVE_WINDOW_BYTES);
    }
    awaitedBytes = byteCount;
    channel.config().setOption(SO_RCVLOWAT, byteCount);
  }
}
