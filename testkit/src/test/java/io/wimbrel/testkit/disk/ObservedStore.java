package io.wimbrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.host.store.PieceWrite;
import io.wimbrel.host.store.RankedQueue;
import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A store of one host on a {@link FaultyDisk}, with a settable clock. */
final class ObservedStore implements AutoCloseable {
  static final int PIECE_BYTES = 10_000;
  static final int RECORD_BYTES = PIECE_BYTES + 48;
  static final int PIECES_PER_SEGMENT = 10;

  final FaultyDisk disk = new FaultyDisk();
  volatile Instant time = Instant.ofEpochSecond(1000);
  private final Path directory;
  private PieceStore store;
  private HostIndex host;

  ObservedStore(Path directory) {
    this.directory = directory;
    restartStore();
  }

  void restartStore() {
    close();
    disk.readFiles.clear();
    store =
        PieceStore.open(
            disk, directory, PIECES_PER_SEGMENT * RECORD_BYTES, () -> time, EventSink.DISABLED);
    host = store.openHost(1, Long.MAX_VALUE);
  }

  void writePieces(int startId, int endId) {
    for (int id = startId; id < endId; id++) {
      assertThat(writePiece(id)).isEqualTo(Frame.Type.OK);
    }
  }

  Frame.Type writePiece(int id) {
    var status = new CompletableFuture<Frame.Type>();
    store.writePiece(
        new PieceWrite(
            host,
            toKey(id),
            1,
            ByteBuffer.wrap(createPiece(id)),
            RankedQueue.CLIENT_RANK,
            /* uncached= */ false,
            /* routine= */ false,
            status::complete));
    return status.join();
  }

  void changePieces(StateChange change, LongStream chunkIds) {
    store.changePieces(host, chunkIds.mapToObj(ObservedStore::toKey).toList(), change).join();
  }

  /** Verifies every listed piece, and returns by chunk id whether it is in the trash. */
  Map<Long, Boolean> readPieces() {
    Map<Long, Boolean> pieces = new TreeMap<>();
    for (InventoryEntry entry : StoreContents.listPieces(host, 0)) {
      verifyPiece(entry.chunkId());
      pieces.put(entry.chunkId(), entry.trashed());
    }
    return pieces;
  }

  void verifyPiece(long chunkId) {
    byte[] actual = StoreContents.readPiece(store, host, toKey(chunkId), PIECE_BYTES);
    assertThat(Arrays.mismatch(actual, createPiece(chunkId))).as("piece %d", chunkId).isEqualTo(-1);
  }

  long countStoredPieces() {
    return host.getUsage().pieceCount();
  }

  @Override
  public void close() {
    if (store != null) {
      store.close();
    }
  }

  private static PieceKey toKey(long chunkId) {
    return new PieceKey(0, chunkId, 0);
  }

  private static byte[] createPiece(long chunkId) {
    byte[] piece = new byte[PIECE_BYTES];
    new SplittableRandom(chunkId).nextBytes(piece);
    return piece;
  }
}
