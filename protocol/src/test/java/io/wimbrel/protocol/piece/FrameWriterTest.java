package io.wimbrel.protocol.piece;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultFileRegion;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameWriterTest {
  @Test
  void releasesARegionThatIsWrittenToAClosedSocket(@TempDir Path directory) {
    var eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try {
      var channel = new EpollSocketChannel();
      eventLoops.register(channel).syncUninterruptibly();
      channel.close().syncUninterruptibly();
      var writer = new FrameWriter(channel, null);
      var region = new DefaultFileRegion(directory.resolve("segment").toFile(), 0, 1);

      eventLoops.submit(() -> writer.writeRegion(region)).syncUninterruptibly();

      assertThat(region.refCnt()).isZero();
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
