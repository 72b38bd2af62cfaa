package io.wimbrel.testkit.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultFileRegion;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs in simulated time. The link carries 1,000 bytes per millisecond, 10 ms in each direction.
 */
class LinkHandlerTest {
  private static final int PACKET_BYTES = 4000;

  private final MockTicker clock = Ticker.newMockTicker();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private LinkConditions conditions = new LinkConditions(false, 20, 8);
  private final HandlerInstaller link = LinkHandler.createLink(() -> conditions, clock);

  @BeforeEach
  void installLink() {
    link.installHandlers();
  }

  @AfterEach
  void closeChannels() {
    conditions = LinkConditions.UNLIMITED;
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void deliversBothDirectionsProgressivelyAfterThePropagationDelay() {
    EmbeddedChannel channel = openChannel();
    var _ = sendBytes(channel, 500_000);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[500_000]));
    advanceTime(13);
    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(channel.inboundMessages()).isEmpty();
    advanceTime(397);
    assertThat(countBytes(channel.outboundMessages())).isBetween(400_000 - PACKET_BYTES, 400_000);
    assertThat(countBytes(channel.inboundMessages())).isBetween(400_000 - PACKET_BYTES, 400_000);
  }

  @Test
  void queuesASmallMessageBehindTheFullBufferOfAnotherConnection() {
    var _ = sendBytes(openChannel(), 5_000_000);
    EmbeddedChannel probe = openChannel();
    var _ = sendBytes(probe, 50);
    advanceTime(210);
    assertThat(probe.outboundMessages()).isEmpty();
    advanceTime(10);
    assertThat(countBytes(probe.outboundMessages())).isEqualTo(50);
  }

  @Test
  void dividesTheRateByConnectionWhateverTheMessageSize() {
    var _ = sendBytes(openChannel(), 2_000_000);
    EmbeddedChannel channel = openChannel();
    for (int index = 0; index < 10_000; index++) {
      var _ = sendBytes(channel, 100);
    }
    advanceTime(1214);
    assertThat(countBytes(channel.outboundMessages())).isCloseTo(500_000, within(2 * PACKET_BYTES));
  }

  @Test
  void blocksTheSenderAndThePeerWhileTheBuffersAreFull() {
    EmbeddedChannel channel = openChannel();
    ChannelFuture write = sendBytes(channel, 1_000_000);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[700_000]));
    advanceTime(400);
    assertThat(List.of(write.isDone(), channel.isWritable(), channel.config().isAutoRead()))
        .containsOnly(false);
    advanceTime(200);
    assertThat(List.of(write.isSuccess(), channel.isWritable(), channel.config().isAutoRead()))
        .containsOnly(true);
  }

  @Test
  void holdsArrivedBytesWhileTheApplicationDoesNotRead() {
    EmbeddedChannel channel = openChannel();
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[100]));
    channel.config().setAutoRead(false);
    advanceTime(500);
    assertThat(channel.inboundMessages()).isEmpty();
    channel.config().setAutoRead(true);
    advanceTime(1);
    assertThat(countBytes(channel.inboundMessages())).isEqualTo(100);
  }

  @Test
  void carriesAFileRegionInOrderAndAtTheRate(@TempDir Path directory) throws IOException {
    byte[] expected = new byte[100_000];
    new Random(1).nextBytes(expected);
    Path file = Files.write(directory.resolve("piece"), expected);
    EmbeddedChannel channel = openChannel();
    channel.writeOutbound(
        Unpooled.wrappedBuffer(expected, 0, 7),
        new DefaultFileRegion(file.toFile(), 7, 99_990),
        new DefaultFileRegion(file.toFile(), 0, 0),
        Unpooled.wrappedBuffer(expected, 99_997, 3));
    advanceTime(109);
    assertThat(countBytes(channel.outboundMessages())).isLessThan(expected.length);
    advanceTime(1);
    ByteBuf received = Unpooled.copiedBuffer(channel.outboundMessages().toArray(ByteBuf[]::new));
    assertThat(ByteBufUtil.getBytes(received)).isEqualTo(expected);
  }

  @Test
  void keepsTheLinkBusyWithThePacketsOfAClosedConnection() {
    EmbeddedChannel closedChannel = openChannel();
    ChannelFuture write = sendBytes(closedChannel, 5_000_000);
    var _ = closedChannel.close();
    assertThat(write.cause()).isInstanceOf(IOException.class);
    EmbeddedChannel channel = openChannel();
    var _ = sendBytes(channel, 50);
    advanceTime(210);
    assertThat(channel.outboundMessages()).isEmpty();
  }

  @Test
  void appliesANewRateToQueuedBytes() {
    conditions = new LinkConditions(false, 0, 1e-6);
    EmbeddedChannel channel = openChannel();
    var _ = sendBytes(channel, 10_000);
    advanceTime(1000);
    assertThat(channel.outboundMessages()).isEmpty();
    conditions = new LinkConditions(false, 0, 8);
    advanceTime(111);
    assertThat(countBytes(channel.outboundMessages())).isEqualTo(10_000);
  }

  @Test
  void passesNeitherBytesNorACloseWhileDown() {
    EmbeddedChannel channel = openChannel();
    EmbeddedChannel closedChannel = openChannel();
    var _ = sendBytes(channel, 100);
    conditions = new LinkConditions(true, 0, 0);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[100]));
    var _ = closedChannel.pipeline().close();
    advanceTime(1000);
    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(channel.inboundMessages()).isEmpty();
    assertThat(closedChannel.isOpen()).isTrue();
    conditions = LinkConditions.UNLIMITED;
    advanceTime(101);
    assertThat(countBytes(channel.outboundMessages())).isEqualTo(100);
    assertThat(countBytes(channel.inboundMessages())).isEqualTo(100);
    assertThat(closedChannel.isOpen()).isFalse();
  }

  @Test
  void addsNoHandlerBeforeALimitApplies() {
    var channel = new EmbeddedChannel();
    LinkHandler.createLink(() -> conditions, clock).addConnection(channel.pipeline());
    assertThat(channel.pipeline().first()).isNull();
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel channel = EmbeddedChannel.builder().ticker(clock).build();
    link.addConnection(channel.pipeline());
    channels.add(channel);
    return channel;
  }

  private static ChannelFuture sendBytes(EmbeddedChannel channel, int byteCount) {
    return channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[byteCount]));
  }

  private void advanceTime(int millis) {
    for (int step = 0; step < millis; step++) {
      clock.advanceMillis(1);
      channels.forEach(EmbeddedChannel::runPendingTasks);
    }
  }

  private static int countBytes(Queue<Object> messages) {
    return messages.stream().mapToInt(message -> ((ByteBuf) message).readableBytes()).sum();
  }
}
