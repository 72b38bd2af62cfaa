package io.wimbrel.transfer.host;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.v1.HostRecord;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The production client reads one piece from a misbehaving host, which the test implements. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostConnectionTest implements FrameCodec.Listener {
  private static final int PIECE_BYTES = 1 << 20;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final NettyHostClient client = new NettyHostClient(eventLoops, NetworkInterceptors.NONE);
  private final HostRecord identity = HostIdentities.createIdentity();
  private final FrameCodec codec = new FrameCodec(FrameCodec.Side.HOST, identity, this);
  private Socket socket;
  private CompletableFuture<byte[]> read;
  private long creditBytes;

  @BeforeEach
  void startRead() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      HostRecord host =
          identity.toBuilder().setAddress("127.0.0.1:" + server.getLocalPort()).build();
      read =
          client.readPiece(
              host, Frame.NO_KEY, 0, PIECE_BYTES, Priority.CLIENT, HostClient.NO_DEADLINE);
      socket = server.accept();
    }
    sendBytes(codec.encodeHello());
    while (creditBytes < PIECE_BYTES && !read.isDone()) {
      codec.decodeBytes(Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(1)));
    }
    sendFrame(Frame.Type.DATA, 0, PIECE_BYTES);
  }

  @AfterEach
  void closeClient() throws IOException {
    socket.close();
    client.close();
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void closesTheConnectionOfAHostThatReadsNoReceipts() {
    assertThatThrownBy(
            () -> {
              for (int offset = 0; offset < PIECE_BYTES; offset++) {
                sendFrame(Frame.Type.DATA_SLICE, offset, 1);
              }
            })
        .isInstanceOf(IOException.class);
    assertThatThrownBy(read::join).hasMessageContaining("the host does not read");
  }

  @Test
  void readWithoutDeadlineFailsAfterTheProgressTimeout() throws IOException {
    sendFrame(Frame.Type.DATA_SLICE, 0, 1);
    assertThatThrownBy(read::join).hasMessageContaining("no progress before the timeout");
  }

  private void sendFrame(Frame.Type type, int offset, int length) throws IOException {
    var frame = new Frame(type, Priority.CLIENT, 1, Frame.NO_KEY, offset, 0, length);
    sendBytes(codec.encodeFrame(Unpooled.buffer(), frame, new byte[frame.getInlineLength()]));
  }

  private void sendBytes(ByteBuf bytes) throws IOException {
    bytes.readBytes(socket.getOutputStream(), bytes.readableBytes()).release();
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    return FrameCodec.Admission.ACCEPT;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    if (frame.type() == Frame.Type.CREDIT) {
      creditBytes = frame.firstArgument();
    }
  }
}
