package io.wimbrel.host.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.wimbrel.host.store.DiskReadQueue;
import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostRecord;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PieceServiceTest implements FrameCodec.Listener {
  private static final int BLOCK_BYTES = 4096;
  private static final PieceKey KEY = new PieceKey(0, 1, 0);

  @TempDir private Path directory;
  @AutoClose private final ResourceStack resources = new ResourceStack();
  @AutoClose private final Socket socket = new Socket();
  private final HostRecord host = HostIdentities.createIdentity();
  private final FrameCodec codec = new FrameCodec(FrameCodec.Side.CLIENT, host, this);
  private final Map<Long, byte[]> responses = new HashMap<>();
  private final byte[] piece = new byte[Frame.MAX_INLINE_BYTES];
  private PieceStore store;
  private HostIndex hostIndex;
  private PieceServer server;
  private long lastSequence;
  private Frame.Type lastStatus;

  @BeforeEach
  void storePiece() throws IOException {
    store = resources.addResource(PieceStore.open(directory, EventSink.DISABLED));
    hostIndex = store.openHost(1, Long.MAX_VALUE);
    server = resources.addResource(new PieceServer());
    connectToHost();
    new Random(1).nextBytes(piece);
    awaitResponse(sendRequest(Frame.Type.WRITE, false, 0, piece));
  }

  @Test
  void servesTrashOnlyToClientReadsUntilItExpires() throws IOException {
    store.changePieces(hostIndex, List.of(KEY), new StateChange.Trash(1, false)).join();
    assertThat(awaitResponse(sendRead(false))).isEqualTo(piece);
    awaitResponse(sendRead(true));
    assertThat(lastStatus).isEqualTo(Frame.Type.NOT_FOUND);

    store.changePieces(hostIndex, List.of(KEY), new StateChange.Expire(0, false)).join();
    awaitResponse(sendRead(false));
    assertThat(lastStatus).isEqualTo(Frame.Type.NOT_FOUND);
  }

  @Test
  void readsEvictedPagesOutsideTheEventLoop() throws IOException {
    // Other file systems may reject a direct write, or pass it through the page cache.
    boolean canEvict = Files.getFileStore(directory).type().matches("ext4|xfs");

    // A miss starts read-ahead, which can finish within the same system call.
    int deferredCount = 0;
    for (int round = 0; round < 20; round++) {
      assertThat(isReadDeferred()).as("cached read is deferred").isFalse();
      if (canEvict) {
        evictBlock(BLOCK_BYTES);
      }
      deferredCount += isReadDeferred() ? 1 : 0;
    }

    assertThat(deferredCount > 0).as("a read was deferred").isEqualTo(canEvict);
  }

  /** Verifies a read, and returns whether a probe overtook it while the read threads were busy. */
  private boolean isReadDeferred() throws IOException {
    var barrier = new CompletableFuture<Void>();
    for (int index = 0; index < DiskReadQueue.THREAD_COUNT; index++) {
      server.executeRead(0, barrier::join);
    }
    long readSequence;
    try {
      readSequence = sendRead(false);
      probeHost();
    } finally {
      barrier.complete(null);
    }
    boolean deferred = !responses.containsKey(readSequence);
    assertThat(awaitResponse(readSequence)).isEqualTo(piece);
    return deferred;
  }

  /** Rewrites a block with direct I/O, which invalidates its cached page. */
  private void evictBlock(long offset) throws IOException {
    ByteBuffer block = ByteBuffer.allocateDirect(2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    try (var segment =
        FileChannel.open(
            directory.resolve("0000000001.log"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            ExtendedOpenOption.DIRECT)) {
      segment.read(block.limit(BLOCK_BYTES), offset);
      assertThat(segment.write(block.flip(), offset)).isEqualTo(BLOCK_BYTES);
    }
  }

  private void connectToHost() throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    var service = new PieceService(server, store, hostIndex);
    PieceServer.Listener listener =
        server.openListener(
            new InetSocketAddress(address, 0),
            0,
            host,
            new HostSecrets(directory.resolve("secrets"), host),
            service);
    socket.connect(new InetSocketAddress(address, listener.port()));
    socket.setSoTimeout(30_000);
    codec.decodeBytes(
        Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(FrameCodec.HELLO_BYTES)));
    sendBytes(codec.encodeHello());
    probeHost();
  }

  private void probeHost() throws IOException {
    awaitResponse(sendRequest(Frame.Type.PROBE, false, 0, Frame.NO_PAYLOAD));
  }

  private long sendRead(boolean background) throws IOException {
    return sendRequest(Frame.Type.READ, background, piece.length, Frame.NO_PAYLOAD);
  }

  private long sendRequest(Frame.Type type, boolean background, int readLength, byte[] payload)
      throws IOException {
    var request =
        new Frame(
            type,
            background ? Priority.MAINTENANCE : Priority.CLIENT,
            ++lastSequence,
            KEY,
            0,
            readLength,
            payload.length);
    sendBytes(codec.encodeFrame(Unpooled.buffer(), request, payload));
    return lastSequence;
  }

  private void sendBytes(ByteBuf bytes) throws IOException {
    bytes.readBytes(socket.getOutputStream(), bytes.readableBytes()).release();
  }

  private byte[] awaitResponse(long sequence) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    while (!responses.containsKey(sequence)) {
      codec.decodeBytes(Unpooled.wrappedBuffer(new byte[] {input.readByte()}));
    }
    return responses.get(sequence);
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    return FrameCodec.Admission.ACCEPT;
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    lastStatus = frame.type();
    responses.put(frame.sequence(), payload);
  }
}
