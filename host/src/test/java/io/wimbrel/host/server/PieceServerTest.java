package io.wimbrel.host.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.v1.HostRecord;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PieceServerTest implements FrameCodec.Listener {
  @TempDir private static Path secretsDirectory;

  private final HostRecord host = HostIdentities.createIdentity();
  private final PieceServer server = new PieceServer(1, 1500, Duration.ofSeconds(1));
  private final BlockingQueue<Exchange> exchanges = new LinkedBlockingQueue<>();
  private final int port = openListener(server);
  private int creditBytes;

  @AfterEach
  void closeServer() {
    server.close();
  }

  @Test
  void reportsTheBacklogOfAllHostsOfTheProcess() throws Exception {
    try (var sharedServer = new PieceServer();
        Socket first = openSocket(openListener(sharedServer));
        Socket second = openSocket(openListener(sharedServer))) {
      sendWrite(first, 0);
      LinkScheduler busyHost = exchanges.take().getHost().link().outbound();
      sendWrite(second, 0);
      LinkScheduler idleHost = exchanges.take().getHost().link().outbound();

      var _ = busyHost.openFlow(first, Priority.CLIENT, 1 << 20, () -> {});

      assertThat(idleHost.computeLoad(Priority.CLIENT, 1).backlogBytes()).isEqualTo(1 << 20);
    }
  }

  @Test
  void closesStalledConnectionsAndFreesTheirMemory() throws Exception {
    try (Socket unauthenticated = openSocket(port);
        Socket stalled = openSocket(port)) {
      sendWrite(stalled, 1);
      assertThat(stalled.getInputStream().read()).isEqualTo(-1);
      assertThat(unauthenticated.getInputStream().readAllBytes()).hasSize(FrameCodec.HELLO_BYTES);
    }
    try (Socket socket = openSocket(port)) {
      sendWrite(socket, 0);
      assertThat(exchanges.poll(30, TimeUnit.SECONDS).getPayload()).hasSize(1000);
    }
  }

  @Test
  void admitsAWriteOnlyOnceMemoryIsFree() throws Exception {
    try (var admissionServer = new PieceServer(1, 1500, Duration.ofMinutes(1));
        Socket first = openSocket(openListener(admissionServer));
        Socket second = openSocket(first.getPort())) {
      sendWrite(first, 0);
      sendWrite(second, 0);
      Exchange admitted = exchanges.poll(30, TimeUnit.SECONDS);
      assertThat(exchanges.poll(200, TimeUnit.MILLISECONDS)).isNull();
      admitted.sendStatus(Frame.Type.OK);
      assertThat(exchanges.poll(30, TimeUnit.SECONDS)).isNotNull();
    }
  }

  @Test
  void acceptsAWriteThatTakesLongerThanTheStallTimeout() throws Exception {
    try (var largeServer = new PieceServer(1, 4 << 20, Duration.ofSeconds(1));
        Socket socket = openSocket(openListener(largeServer))) {
      ByteBuf stream = encodeWrite(socket, Frame.MAX_INLINE_BYTES);
      while (stream.isReadable()) {
        stream.readBytes(socket.getOutputStream(), Math.min(stream.readableBytes(), 250));
        Thread.sleep(100);
      }
      stream.release();
      assertThat(exchanges.poll(30, TimeUnit.SECONDS).getPayload()).hasSize(Frame.MAX_INLINE_BYTES);
    }
  }

  @Test
  void givesTheMemoryOfAStalledSlicedWriteToASlowOne() throws Exception {
    int payloadBytes = 1 << 20;
    try (var largeServer = new PieceServer(1, 3 * payloadBytes / 2, Duration.ofSeconds(1));
        Socket stalled = openSocket(openListener(largeServer))) {
      sendFrame(stalled, exchangeHellos(stalled), Frame.Type.WRITE, 0, payloadBytes);
      assertThat(stalled.getInputStream().readAllBytes()).as("credit").isNotEmpty();

      try (Socket socket = openSocket(stalled.getPort())) {
        FrameCodec codec = exchangeHellos(socket);
        sendFrame(socket, codec, Frame.Type.WRITE, 0, payloadBytes);
        int offset = 0;
        while (offset < payloadBytes) {
          awaitCredit(socket, codec, offset);
          int length = Math.min(creditBytes - offset, 30_000);
          sendFrame(socket, codec, Frame.Type.SLICE, offset, length);
          offset += length;
          Thread.sleep(length / 300);
        }
        assertThat(exchanges.poll(30, TimeUnit.SECONDS).getPayload()).hasSize(payloadBytes);
      }
    }
  }

  @Test
  void keepsAWaitingWriteAliveAndGivesItTheMemoryOfAPausedClient() throws Exception {
    byte[] payload = new byte[100_000];
    new Random(1).nextBytes(payload);
    try (var smallServer = new PieceServer(1, 150_000, Duration.ofMinutes(10));
        Socket paused = openSocket(openListener(smallServer));
        Socket socket = openSocket(paused.getPort())) {
      FrameCodec pausedCodec = exchangeHellos(paused);
      sendFrame(paused, pausedCodec, Frame.Type.WRITE, 0, payload.length);
      awaitCredit(paused, pausedCodec, 0);
      creditBytes = 0;
      FrameCodec codec = exchangeHellos(socket);
      sendFrame(socket, codec, Frame.Type.WRITE, 0, payload.length);

      List<Integer> offsets = new ArrayList<>();
      for (int offset = 0; offset < payload.length; offset = creditBytes) {
        awaitCredit(socket, codec, offset);
        offsets.add(creditBytes);
        var slice =
            new Frame(
                Frame.Type.SLICE,
                Priority.CLIENT,
                1,
                Frame.NO_KEY,
                offset,
                0,
                creditBytes - offset);
        ByteBuf bytes =
            codec.encodeFrame(
                Unpooled.buffer(), slice, Arrays.copyOfRange(payload, offset, creditBytes));
        bytes.readBytes(socket.getOutputStream(), bytes.readableBytes()).release();
      }

      assertThat(offsets.getFirst()).as("keepalive credit").isLessThan(100);
      assertThat(exchanges.poll(30, TimeUnit.SECONDS).getPayload()).isEqualTo(payload);
    }
  }

  @Test
  void servesAClientWhileIdlePeersWithoutAKeyFillTheConnectionLimit() throws Exception {
    List<Socket> idleSockets = new ArrayList<>();
    try (var idleServer = new PieceServer(1, 1500, Duration.ofMinutes(10))) {
      int idlePort = openListener(idleServer);
      while (idleSockets.size() < 4096) {
        idleSockets.add(openSocket(idlePort));
        idleSockets.getLast().getInputStream().skipNBytes(FrameCodec.HELLO_BYTES);
      }

      try (Socket socket = openSocket(idlePort)) {
        sendWrite(socket, 0);
        assertThat(exchanges.poll(30, TimeUnit.SECONDS)).isNotNull();
      }
      assertThat(idleSockets.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  /** The offsets are those of the priority, the payload length's last byte and the tag. */
  @ParameterizedTest
  @ValueSource(ints = {1, Frame.HEADER_BYTES - 1, Frame.HEADER_BYTES + Long.BYTES})
  void closesTheConnectionAfterACorruptPriorityFrame(int corruptOffset) throws Exception {
    try (var idleServer = new PieceServer(1, 1500, Duration.ofMinutes(1));
        Socket socket = openSocket(openListener(idleServer))) {
      FrameCodec codec = exchangeHellos(socket);
      sendFrame(socket, codec, Frame.Type.PRIORITY, 0, 0);
      sendFrame(socket, codec, Frame.Type.PROBE, 0, 0);
      assertThat(exchanges.poll(30, TimeUnit.SECONDS))
          .as("request after a valid frame")
          .isNotNull();

      var frame = new Frame(Frame.Type.PRIORITY, Priority.CLIENT, 1, Frame.NO_KEY, 0, 0, 0);
      ByteBuf bytes = codec.encodeFrame(Unpooled.buffer(), frame, Frame.NO_PAYLOAD);
      bytes.setByte(corruptOffset, bytes.getByte(corruptOffset) ^ 1);
      bytes.readBytes(socket.getOutputStream(), bytes.readableBytes()).release();

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private void awaitCredit(Socket socket, FrameCodec codec, int offset) throws IOException {
    while (creditBytes == offset) {
      codec.decodeBytes(
          Unpooled.buffer(1).writeByte(new DataInputStream(socket.getInputStream()).readByte()));
    }
  }

  private FrameCodec exchangeHellos(Socket socket) throws IOException {
    var codec = new FrameCodec(FrameCodec.Side.CLIENT, host, this);
    codec.decodeBytes(
        Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(FrameCodec.HELLO_BYTES)));
    codec.encodeHello().readBytes(socket.getOutputStream(), FrameCodec.HELLO_BYTES);
    return codec;
  }

  private static void sendFrame(
      Socket socket, FrameCodec codec, Frame.Type type, int offset, int length) throws IOException {
    var frame = new Frame(type, Priority.CLIENT, 1, Frame.NO_KEY, offset, 0, length);
    ByteBuf bytes = codec.encodeFrame(Unpooled.buffer(), frame, new byte[frame.getInlineLength()]);
    bytes.readBytes(socket.getOutputStream(), bytes.readableBytes()).release();
  }

  private int openListener(PieceServer target) {
    return target
        .openListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            host,
            new HostSecrets(secretsDirectory, host),
            exchanges::add)
        .port();
  }

  private static Socket openSocket(int port) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
    return socket;
  }

  private void sendWrite(Socket socket, int omittedBytes) throws IOException {
    ByteBuf stream = encodeWrite(socket, 1000);
    stream.readBytes(socket.getOutputStream(), stream.readableBytes() - omittedBytes).release();
  }

  private ByteBuf encodeWrite(Socket socket, int payloadBytes) throws IOException {
    FrameCodec codec = exchangeHellos(socket);
    return Unpooled.wrappedBuffer(
        codec.encodeFrame(
            Unpooled.buffer(),
            new Frame(Frame.Type.CANCEL, Priority.CLIENT, 1, Frame.NO_KEY, 0, 0, 0),
            Frame.NO_PAYLOAD),
        codec.encodeFrame(
            Unpooled.buffer(),
            new Frame(Frame.Type.WRITE, Priority.CLIENT, 2, Frame.NO_KEY, 0, 0, payloadBytes),
            new byte[payloadBytes]));
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    return FrameCodec.Admission.ACCEPT;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    if (frame.type() == Frame.Type.CREDIT) {
      creditBytes = (int) frame.firstArgument();
    }
  }
}
