package io.wimbrel.host.store;

import io.netty.util.ReferenceCountUtil;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.PieceKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A store with one host, small segments and a settable clock. */
final class StoreFixture implements AutoCloseable {
  final AtomicLong timeSeconds = new AtomicLong(1000);
  private final Path directory;
  private final int segmentBytes;
  PieceStore store;
  HostIndex host;
  int rank = RankedQueue.CLIENT_RANK;

  StoreFixture(Path directory, int segmentBytes) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    openStore();
  }

  void openStore() {
    store =
        PieceStore.open(
            DiskAccess.SYSTEM,
            directory,
            segmentBytes,
            () -> Instant.ofEpochSecond(timeSeconds.get()),
            EventSink.DISABLED);
    host = store.openHost(42, Long.MAX_VALUE);
  }

  static byte[] createPiece(long chunkId, long epoch) {
    byte[] bytes = new byte[200 + (int) (chunkId % 17)];
    new Random(chunkId * 31 + epoch).nextBytes(bytes);
    return bytes;
  }

  CompletableFuture<Frame.Type> writePiece(long chunkId, long epoch) {
    return writePiece(chunkId, epoch, createPiece(chunkId, epoch), false);
  }

  CompletableFuture<Frame.Type> writePiece(
      long chunkId, long epoch, byte[] piece, boolean uncached) {
    var status = new CompletableFuture<Frame.Type>();
    store.writePiece(
        new PieceWrite(
            host,
            new PieceKey(0, chunkId, 1),
            epoch,
            ByteBuffer.wrap(piece),
            rank,
            uncached,
            /* routine= */ false,
            status::complete));
    return status;
  }

  byte[] readPiece(long chunkId) throws IOException {
    PieceRange range =
        store.openRange(host, new PieceKey(0, chunkId, 1), 0, Integer.MAX_VALUE, false);
    try {
      return range == null ? null : readRange(range);
    } finally {
      ReferenceCountUtil.release(range);
    }
  }

  static byte[] readRange(PieceRange range) throws IOException {
    return range.readAllBytes();
  }

  int changePieces(StateChange change, long... chunkIds) {
    return store
        .changePieces(
            host, LongStream.of(chunkIds).mapToObj(id -> new PieceKey(0, id, 1)).toList(), change)
        .join()
        .size();
  }

  List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".log")).sorted().toList();
    }
  }

  @Override
  public void close() {
    store.close();
  }
}
