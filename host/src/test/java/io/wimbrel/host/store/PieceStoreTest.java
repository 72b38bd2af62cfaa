package io.wimbrel.host.store;

import static io.wimbrel.host.store.StoreFixture.createPiece;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.PieceKey;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PieceStoreTest {
  private static final int BLOCK_BYTES = 4096;

  @TempDir private Path directory;
  private StoreFixture fixture;

  @BeforeEach
  void openStore() {
    fixture = new StoreFixture(directory, 64 << 10);
  }

  @AfterEach
  void closeStore() {
    fixture.close();
  }

  @Test
  void keepsTheAcknowledgedPieceWhenItsOverwriteIsTorn() throws IOException {
    fixture.writePiece(1, 1).join();
    Path segment = fixture.listSegments().getFirst();
    byte[] acknowledged = Files.readAllBytes(segment);
    fixture.writePiece(1, 2).join();
    byte[] complete = Files.readAllBytes(segment);
    System.arraycopy(acknowledged, 0, complete, 0, acknowledged.length);
    for (int length = acknowledged.length; length < complete.length - 8; length += 23) {
      // A power loss leaves a short file, or a file of full length whose end was never written.
      for (int fileLength : new int[] {length, complete.length}) {
        fixture.close();
        Files.write(segment, Arrays.copyOf(Arrays.copyOf(complete, length), fileLength));
        fixture.openStore();
        fixture.writePiece(2, 1).join();
        reopenStore();
        assertThat(fixture.readPiece(1)).isEqualTo(createPiece(1, 1));
        assertThat(fixture.readPiece(2)).isEqualTo(createPiece(2, 1));
      }
    }
  }

  @Test
  void storesAnyMixOfCachedAndUncachedPieces() throws IOException {
    fixture.close();
    fixture = new StoreFixture(directory, 12 << 20);
    var random = new Random(1);
    // The first record ends on a block boundary, and the second exceeds the append buffer.
    int[] lengths = {(256 << 10) - 56, (5 << 20) + 1, 1, 128 << 10, 4095, 700_001, 0};
    List<byte[]> pieces = new ArrayList<>();
    for (int batchSize = 1; batchSize <= 8; batchSize++) {
      List<CompletableFuture<Frame.Type>> writes = new ArrayList<>();
      for (int count = 0; count < batchSize; count++) {
        int id = pieces.size();
        byte[] piece = new byte[lengths[id % lengths.length]];
        random.nextBytes(piece);
        pieces.add(piece);
        writes.add(fixture.writePiece(id, 1, piece, id % 3 != 2));
      }
      assertThat(writes).allMatch(write -> write.join() == Frame.Type.OK);
      assertStored(pieces);
    }
    reopenStore();
    assertStored(pieces);
  }

  @Test
  void reportsAnUncachedWriteAsCachedOnlyAfterALoad() throws IOException {
    fixture.writePiece(1, 1, new byte[200_000], true).join();
    if (hasCacheControl()) {
      assertThat(loadSmallRange(1)).isFalse();
    }
    // The kernel may evict a page between two of them.
    int cachedCount = 0;
    for (int count = 0; count < 1000; count++) {
      cachedCount += loadSmallRange(1) ? 1 : 0;
    }
    assertThat(cachedCount).isGreaterThan(900);
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 32_000, 87_000, 500_000})
  void loadsNoPageOutsideTheRequestedRanges(int rangeBytes) throws IOException {
    int pieceBytes = 4 << 20;
    fixture.writePiece(1, 1, new byte[pieceBytes], true).join();
    int coldCount = countCachedBlocks(pieceBytes);

    // Consecutive ranges are what makes Linux read ahead most.
    for (int index = 0; index < 3; index++) {
      PieceRange range = openRange(200_000 + index * rangeBytes, rangeBytes);
      for (int attempt = 0; attempt < 20; attempt++) {
        var _ = range.tryReadCachedBytes();
      }
      range.loadPages();
      range.release();
    }

    assertThat(countCachedBlocks(pieceBytes) - coldCount)
        .isLessThanOrEqualTo(3 * rangeBytes / BLOCK_BYTES + 2);
    assertThat(coldCount < 100 || !hasCacheControl()).isTrue();
  }

  private int countCachedBlocks(int pieceBytes) throws IOException {
    int cachedCount = 0;
    for (int offset = 0; offset < pieceBytes; offset += BLOCK_BYTES) {
      PieceRange range = openRange(offset, 1);
      cachedCount += range.isCached() ? 1 : 0;
      range.release();
    }
    return cachedCount;
  }

  private PieceRange openRange(int offset, int length) throws IOException {
    return fixture.store.openRange(fixture.host, new PieceKey(0, 1, 1), offset, length, false);
  }

  @Test
  void failsToLoadARangeBeyondTheEndOfATruncatedSegment() throws IOException {
    fixture.writePiece(1, 1, new byte[200_000], false).join();
    try (var file = FileChannel.open(fixture.listSegments().getFirst(), StandardOpenOption.WRITE)) {
      file.truncate(101_000);
    }
    assertThatThrownBy(() -> loadSmallRange(1)).hasMessageContaining("ends before offset");
  }

  @Test
  void nonBlockingReadReturnsTheStoredBytes() throws IOException {
    byte[] piece = new byte[4000];
    new Random(1).nextBytes(piece);
    fixture.writePiece(1, 1, piece, true).join();
    PieceRange range = openRange(100, 500);
    try {
      range.loadPages();
      byte[] content = null;
      for (int attempt = 0; attempt < 100 && content == null; attempt++) {
        content = range.tryReadCachedBytes();
      }
      if (content != null || hasCacheControl()) {
        assertThat(content).isEqualTo(Arrays.copyOfRange(piece, 100, 600));
      }
    } finally {
      range.release();
    }
  }

  @Test
  void reportsACachedWriteAsCached() throws IOException {
    // The kernel may evict a page at any time.
    int cachedCount = 0;
    for (int chunkId = 1; chunkId <= 10; chunkId++) {
      fixture.writePiece(chunkId, 1, new byte[200_000], false).join();
      cachedCount += loadSmallRange(chunkId) ? 1 : 0;
    }
    assertThat(cachedCount).isGreaterThan(5);
  }

  /** Returns whether the file system is known to implement direct I/O and RWF_NOWAIT. */
  private boolean hasCacheControl() throws IOException {
    return Files.getFileStore(directory).type().matches("ext4|xfs");
  }

  /** Returns whether the range was expected in the page cache before it was loaded. */
  private boolean loadSmallRange(long chunkId) throws IOException {
    PieceRange range =
        fixture.store.openRange(fixture.host, new PieceKey(0, chunkId, 1), 100_000, 5000, false);
    try {
      boolean cached = range.isCached();
      range.loadPages();
      return cached;
    } finally {
      range.release();
    }
  }

  @Test
  void rejectsALowerEpochAlsoAfterARestart() throws IOException {
    var first = fixture.writePiece(1, 5);
    assertThat(fixture.writePiece(1, 4).join()).isEqualTo(Frame.Type.STALE_EPOCH);
    assertThat(first.join()).isEqualTo(Frame.Type.OK);
    reopenStore();
    assertThat(fixture.readPiece(1)).isEqualTo(createPiece(1, 5));
  }

  @Test
  void expiresTrashOnlyAfterItsRetentionAndNeverARewrittenPiece() throws IOException {
    LongStream.of(1, 2, 3).forEach(id -> fixture.writePiece(id, 1).join());
    assertThat(fixture.changePieces(new StateChange.Trash(2, false), 1, 2, 3)).isEqualTo(3);
    reopenStore();
    fixture.writePiece(2, 2).join();
    assertThat(fixture.changePieces(new StateChange.Trash(2, false), 2)).isZero();
    fixture.changePieces(new StateChange.Restore(), 3);
    fixture.timeSeconds.addAndGet(99);
    assertThat(fixture.changePieces(new StateChange.Expire(100, false), 1, 2, 3)).isZero();
    fixture.timeSeconds.incrementAndGet();
    assertThat(fixture.changePieces(new StateChange.Expire(100, true), 1, 2, 3)).isOne();
    assertThat(fixture.changePieces(new StateChange.Expire(100, false), 1, 2, 3)).isOne();
    reopenStore();
    assertThat(fixture.host.getUsage()).isEqualTo(new HostIndex.Usage(2, 405, 0));
    assertThat(fixture.readPiece(2)).isEqualTo(createPiece(2, 2));
    assertThat(fixture.readPiece(3)).isEqualTo(createPiece(3, 1));
  }

  @Test
  void reclaimsSpaceAndKeepsPiecesTrashAndOpenRanges() throws IOException {
    LongStream.range(0, 4000)
        .mapToObj(id -> fixture.writePiece(id, 1))
        .toList()
        .forEach(CompletableFuture::join);
    PieceRange openRange =
        fixture.store.openRange(fixture.host, new PieceKey(0, 0, 1), 0, 1000, false);
    fixture.changePieces(new StateChange.Trash(2, false), 10);
    fixture.changePieces(
        new StateChange.Drop(), LongStream.range(0, 4000).filter(id -> id % 10 != 0).toArray());
    await()
        .until(() ->
            fixture.listSegments().stream().mapToLong(file -> file.toFile().length()).sum()
                < 200_000);
    assertThat(StoreFixture.readRange(openRange)).isEqualTo(createPiece(0, 1));
    openRange.release();
    PieceRange trashed =
        fixture.store.openRange(fixture.host, new PieceKey(0, 10, 1), 0, 1000, true);
    assertThat(StoreFixture.readRange(trashed)).isEqualTo(createPiece(10, 1));
    trashed.release();
    reopenStore();
    assertThat(fixture.changePieces(new StateChange.Restore(), 10)).isOne();
    for (long id = 0; id < 4000; id++) {
      assertThat(fixture.readPiece(id)).isEqualTo(id % 10 == 0 ? createPiece(id, 1) : null);
    }
  }

  @Test
  void failsWritesDuringAStorageErrorAndThenRecovers() throws IOException {
    Path obstacle = Files.createDirectories(directory.resolve("0000000002.log/obstacle"));
    long id = 0;
    while (id < 1000 && fixture.writePiece(id, 1).join() == Frame.Type.OK) {
      id++;
    }
    assertThat(fixture.writePiece(id, 1).join()).isEqualTo(Frame.Type.STORAGE_ERROR);
    assertThat(fixture.readPiece(id)).isNull();
    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    assertThat(fixture.writePiece(id, 1).join()).isEqualTo(Frame.Type.OK);
    reopenStore();
    assertThat(fixture.host.getUsage().pieceCount()).isEqualTo(id + 1);
  }

  @Test
  void reservesTheLastFivePercentForRepair() {
    fixture.host = fixture.store.openHost(43, 2000);
    assertThat(fixture.writePiece(1, 1, new byte[1900], false).join()).isEqualTo(Frame.Type.OK);
    fixture.changePieces(new StateChange.Trash(2, false), 1);
    assertThat(fixture.writePiece(2, 1, new byte[100], false).join()).isEqualTo(Frame.Type.FULL);
    fixture.rank = 12;
    assertThat(fixture.writePiece(2, 1, new byte[100], false).join()).isEqualTo(Frame.Type.OK);
    assertThat(fixture.writePiece(3, 1, new byte[1], false).join()).isEqualTo(Frame.Type.FULL);
    assertThat(fixture.store.getSpace(fixture.host)).isEqualTo(new HostSpace(100, 1900, 0));
  }

  @Test
  void separatesHostsThatShareTheLog() throws IOException {
    fixture.writePiece(1, 1).join();
    reopenStore();
    fixture.host = fixture.store.openHost(43, 1000);
    assertThat(fixture.readPiece(1)).isNull();
  }

  @Test
  void refusesADirectoryThatIsInUse() {
    assertThatThrownBy(() -> PieceStore.open(directory, EventSink.DISABLED))
        .hasMessageContaining("in use");
  }

  private void assertStored(List<byte[]> pieces) throws IOException {
    for (int id = 0; id < pieces.size(); id++) {
      assertThat(Arrays.mismatch(fixture.readPiece(id), pieces.get(id)))
          .as("piece %d", id)
          .isEqualTo(-1);
    }
  }

  private void reopenStore() {
    fixture.close();
    fixture.openStore();
  }
}
