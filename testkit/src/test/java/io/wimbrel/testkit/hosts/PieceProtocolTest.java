package io.wimbrel.testkit.hosts;

import static io.wimbrel.testkit.hosts.HostFixture.TIMEOUT;
import static io.wimbrel.testkit.hosts.HostFixture.assertFails;
import static io.wimbrel.testkit.hosts.HostFixture.createPiece;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceOpener;
import io.wimbrel.codec.ReedSolomonCodec;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.transfer.host.HostException.Code;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PieceProtocolTest {
  private HostFixture fixture;
  private HostRecord host;

  @BeforeEach
  void startHost(@TempDir Path directory) {
    fixture = new HostFixture(directory);
    host = fixture.addHost(HostSpec.newBuilder());
  }

  @AfterEach
  void stopHost() {
    fixture.close();
  }

  @Test
  void readsPiecesAndRangesOfEverySize() {
    for (int length : new int[] {Frame.MAX_PIECE_BYTES, 0, 1, 281, 12_288, 32_769, 1 << 20}) {
      byte[] piece = createPiece(length, length);
      fixture.writePiece(host, length, 1, piece).join();
      assertThat(fixture.readPiece(host, length).join()).isEqualTo(piece);
      byte[] range =
          fixture
              .client
              .readPiece(
                  host,
                  new PieceKey(1, length, 2),
                  length / 4,
                  length / 2,
                  Priority.CLIENT,
                  TIMEOUT)
              .join();
      assertThat(range).isEqualTo(Arrays.copyOfRange(piece, length / 4, length / 4 + length / 2));
    }
    assertFails(fixture.readPiece(host, 77), Code.NOT_FOUND);
  }

  @Test
  void opensOnlyTheExactPieceWhileItArrives() {
    for (int length : new int[] {65_529, 131_064, 3_000_000}) {
      ReedSolomonCodec codec =
          new ChunkCodecFactory(new ErasureScheme(1, 2))
              .createReedSolomonCodec(1, new byte[ChunkCodecFactory.KEY_BYTES], length);
      byte[] plaintext = createPiece(length, length);
      byte[] sealed = codec.encodePieces(plaintext)[0];
      codec.getCipher().sealPiece(0, sealed);
      for (int otherLength : new int[] {0, codec.getLayout().getFrameEnd(0), sealed.length - 1}) {
        assertThat(streamPieces(codec, Arrays.copyOf(sealed, otherLength))).containsOnlyNulls();
      }
      for (int offset : new int[] {0, 4, sealed.length / 2, sealed.length - 1}) {
        byte[] damaged = sealed.clone();
        damaged[offset] ^= 1;
        assertThat(streamPieces(codec, damaged)).containsOnlyNulls();
      }
      assertThat(streamPieces(codec, sealed))
          .allMatch(piece ->
              Arrays.equals(piece, piece.length - length, piece.length, plaintext, 0, length));
    }
  }

  /** Stores sealedPiece, and opens it in pipelined reads between cancelled ones. */
  private List<byte[]> streamPieces(ReedSolomonCodec codec, byte[] sealedPiece) {
    fixture.writePiece(host, 1, 1, sealedPiece).join();
    List<CompletableFuture<byte[]>> pieces = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      PieceOpener opener = codec.getCipher().createOpener(0);
      var read =
          fixture.client.streamPiece(host, new PieceKey(1, 1, 2), opener, Priority.CLIENT, TIMEOUT);
      if (index % 3 == 0) {
        LockSupport.parkNanos(300_000);
        read.cancel(false);
      } else {
        pieces.add(read.thenApply(opener::finishPiece));
      }
    }
    return pieces.stream().map(CompletableFuture::join).toList();
  }

  @Test
  void appliesBackpressureToBurstsAboveTheMemoryAndRequestLimits() {
    byte[] largePiece = createPiece(0, 1 << 20);
    IntStream.range(0, 20_000)
        .mapToObj(
            id -> fixture.writePiece(host, id, 1, id < 150 ? largePiece : createPiece(id, 100)))
        .toList()
        .forEach(CompletableFuture::join);
    var reads = IntStream.range(149, 20_000).mapToObj(id -> fixture.readPiece(host, id)).toList();
    for (int id = 149; id < 20_000; id++) {
      assertThat(reads.get(id - 149).join())
          .isEqualTo(id < 150 ? largePiece : createPiece(id, 100));
    }
  }

  @Test
  void readsSmallPiecesThatBypassedThePageCache() {
    IntStream.range(0, 2000)
        .mapToObj(id -> fixture.writePiece(host, id, 1, createPiece(id, 4000 + id)))
        .toList()
        .forEach(CompletableFuture::join);
    for (int pass = 0; pass < 2; pass++) {
      var reads = IntStream.range(0, 2000).mapToObj(id -> fixture.readPiece(host, id)).toList();
      for (int id = 0; id < reads.size(); id++) {
        assertThat(reads.get(id).join()).isEqualTo(createPiece(id, 4000 + id));
      }
    }
  }

  @Test
  void completesEveryBatchedCallWhenTheClientCloses() {
    var reads = IntStream.range(0, 20_000).mapToObj(id -> fixture.readPiece(host, id)).toList();
    fixture.closeClient();
    assertThat(reads.stream().filter(read -> !read.isDone()).count()).isZero();
  }

  @Test
  void keepsIdentityAndPiecesButChangesBootIdOnRestart() {
    long bootId = fixture.writePiece(host, 1, 1, createPiece(1, 100)).join();
    assertThat(fixture.client.probeHost(host, TIMEOUT).join().bootId()).isEqualTo(bootId);
    fixture.restartProcess();
    await()
        .ignoreExceptions()
        .until(() -> fixture.client.probeHost(host, TIMEOUT).join().bootId() != bootId);
    assertThat(fixture.readPiece(host, 1).join()).isEqualTo(createPiece(1, 100));
  }

  @Test
  void rejectsAClientWithAnotherHostsKey() {
    HostRecord wrongKey =
        host.toBuilder()
            .setSecretKey(fixture.addHost(HostSpec.newBuilder()).getSecretKey())
            .build();
    assertFails(fixture.writePiece(wrongKey, 1, 1, createPiece(1, 100)), Code.UNREACHABLE);
    assertThat(fixture.control.listHosts()).allMatch(state -> state.getPieceCount() == 0);
  }

  @Test
  void trashesOnlyBelowTheFenceAndRestores() {
    fixture.writePiece(host, 1, 4, createPiece(1, 100)).join();
    fixture.writePiece(host, 2, 5, createPiece(2, 100)).join();
    assertFails(fixture.writePiece(host, 2, 4, createPiece(3, 100)), Code.STALE_EPOCH);
    List<InventoryEntry> all = fixture.client.listPieces(host, 1, 0, TIMEOUT).join().entries();
    assertThat(fixture.client.trashPieces(host, 1, all, 5, true, TIMEOUT).join()).hasSize(1);
    assertThat(fixture.client.trashPieces(host, 1, all, 5, false, TIMEOUT).join())
        .containsExactly(new InventoryEntry(1, 2, 100, false));
    assertFails(fixture.readPiece(host, 1), Code.NOT_FOUND);
    assertThat(
            fixture.client.expirePieces(host, 1, all, Duration.ofHours(1), false, TIMEOUT).join())
        .isEmpty();
    assertThat(fixture.client.restorePieces(host, 1, all, TIMEOUT).join()).hasSize(1);
    assertThat(fixture.client.expirePieces(host, 1, all, Duration.ZERO, false, TIMEOUT).join())
        .isEmpty();
    assertThat(fixture.readPiece(host, 1).join()).isEqualTo(createPiece(1, 100));
    assertThat(fixture.readPiece(host, 2).join()).isEqualTo(createPiece(2, 100));
  }

  @Test
  void refusesPiecesBeyondTheCapacity() {
    HostRecord small = fixture.addHost(HostSpec.newBuilder().setCapacityBytes(150));
    fixture.writePiece(small, 1, 1, createPiece(1, 100)).join();
    assertFails(fixture.writePiece(small, 2, 1, createPiece(2, 100)), Code.FULL);
    assertThat(fixture.client.probeHost(small, TIMEOUT).join())
        .matches(probe -> probe.full() && probe.freeBytes() == 50);
  }

  @Test
  void rewritesAStoredPieceOnAHostAtCapacity() {
    HostRecord small = fixture.addHost(HostSpec.newBuilder().setCapacityBytes(100));
    fixture.writePiece(small, 1, 1, createPiece(1, 100)).join();
    fixture.writePiece(small, 1, 2, createPiece(2, 100)).join();
    assertFails(fixture.writePiece(small, 1, 3, createPiece(3, 101)), Code.FULL);
    assertThat(fixture.readPiece(small, 1).join()).isEqualTo(createPiece(2, 100));
  }

  @Test
  void failsOnAPeerThatSendsGarbageOrRefusesTheConnection() throws IOException {
    HostRecord peer;
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      peer = host.toBuilder().setAddress("127.0.0.1:" + listener.getLocalPort()).build();
      var read = fixture.readPiece(peer, 1);
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(createPiece(1, 200));
        assertFails(read, Code.UNAUTHENTICATED);
      }
    }
    assertFails(fixture.readPiece(peer, 1), Code.UNREACHABLE);
  }
}
