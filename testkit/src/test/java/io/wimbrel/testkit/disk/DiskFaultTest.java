package io.wimbrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Range;
import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.piece.Frame;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
  private static final StateChange TRASH = new StateChange.Trash(2, false);
  private static final StateChange DROP = new StateChange.Drop();

  @TempDir private Path directory;
  @AutoClose private ObservedStore store;
  private Path firstSegment;
  private Path indexFile;

  /** Fills three segments and half of a fourth. */
  @BeforeEach
  void writePieces() {
    store = new ObservedStore(directory);
    store.writePieces(0, 35);
    firstSegment = getSegment(1);
    indexFile = directory.resolve("0000000001.index");
  }

  @Test
  void startsWithoutReadingSealedSegments() {
    store.restartStore();
    assertThat(store.disk.readFiles).containsOnly(indexFile, getSegment(4));
    assertThat(store.readPieces()).hasSize(35);
  }

  @Test
  void changesStatesWithOneSyncAndNoRead() {
    store.disk.readFiles.clear();
    store.disk.syncCount.set(0);
    store.changePieces(TRASH, LongStream.range(0, 35));
    store.changePieces(new StateChange.Expire(1, false), LongStream.range(0, 35));
    assertThat(store.disk.syncCount).hasValue(1);
    assertThat(store.disk.readFiles).isEmpty();
  }

  @Test
  void servesASegmentWithAnyBitOfItsHeaderFlipped() throws IOException {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      deleteIndexFiles();
      flipBit(firstSegment, bit / 8, bit % 8);
      store.restartStore();
      assertThat(store.readPieces()).hasSize(35);
      flipBit(firstSegment, bit / 8, bit % 8);
    }
  }

  @Test
  void refusesASegmentOfAnotherFormat() throws IOException {
    store.close();
    Files.write(getSegment(5), Arrays.copyOf(new byte[] {'W', 'B', 'H', 'L', 0, 0, 0, 2}, 1000));
    assertThatThrownBy(store::restartStore).hasMessageContaining("must be 1, but was 2");
    assertThat(getSegment(5)).hasSize(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void startsWithABadSectorAndRegainsItsPieceOnceItIsReadable(int segmentId) throws IOException {
    deleteIndexFiles();
    store.disk.unreadableRanges.put(getSegment(segmentId), Range.closed(0L, 511L));
    store.restartStore();
    store.writePieces(35, 50);
    assertThat(store.readPieces()).hasSize(49).doesNotContainKey(10L * (segmentId - 1));
    store.disk.unreadableRanges.clear();
    store.restartStore();
    assertThat(store.readPieces()).hasSize(50);
  }

  @Test
  void keepsAWhollyUnreadableSegment() throws IOException {
    deleteIndexFiles();
    store.disk.unreadableRanges.put(firstSegment, Range.all());
    store.restartStore();
    store.changePieces(DROP, LongStream.range(10, 15));
    awaitDeletion(getSegment(2));
    store.disk.unreadableRanges.clear();
    store.restartStore();
    assertThat(store.readPieces()).hasSize(30);
  }

  @Test
  void keepsASegmentWithGarbageAndARangeThatTheStartCouldNotRead() throws IOException {
    deleteIndexFiles();
    store.disk.unreadableRanges.put(firstSegment, Range.closed(0L, 511L));
    store.restartStore();
    store.disk.unreadableRanges.clear();
    // The first segment has more garbage, so its compaction would precede that of the second.
    store.changePieces(DROP, LongStream.range(1, 15));
    awaitDeletion(getSegment(2));

    store.restartStore();

    assertThat(store.readPieces()).containsKey(0L);
  }

  @Test
  void indexCompactionLosesNoPieceThatTheStartCouldNotRead() {
    store.disk.unreadableRanges.put(indexFile, Range.all());
    store.disk.unreadableRanges.put(firstSegment, Range.all());
    store.restartStore();
    store.disk.unreadableRanges.clear();
    // Over 16,384 obsolete changes make the compaction due.
    for (int round = 0; round < 350; round++) {
      store.changePieces(TRASH, LongStream.range(10, 35));
      store.changePieces(new StateChange.Restore(), LongStream.range(10, 35));
    }
    awaitDeletion(indexFile);

    store.restartStore();

    assertThat(store.readPieces()).hasSize(35);
  }

  @Test
  void keepsAPieceThatIsFirstUnreadableInTheSecondCompactionAttempt() {
    store.disk.unreadableRanges.put(firstSegment, Range.closed(54_272L, 54_783L));
    store.disk.unwritableFiles = path -> path.toString().endsWith(".log");
    store.changePieces(DROP, LongStream.concat(LongStream.range(0, 4), LongStream.range(10, 20)));
    awaitDeletion(getSegment(2));
    await().until(() -> store.disk.failedWriteCount.get() > 0);
    store.disk.unwritableFiles = _ -> false;
    store.writePieces(35, 36);

    store.time = Instant.ofEpochSecond(5000);
    // The third segment has less garbage, so its attempt follows that of the first.
    store.changePieces(DROP, LongStream.range(20, 23));
    awaitDeletion(getSegment(3));
    store.disk.unreadableRanges.clear();

    assertThat(store.readPieces()).hasSize(19).containsKey(5L);
  }

  @Test
  void continuesInANewSegmentAfterAWriteError() {
    store.disk.unwritableFiles = getSegment(4)::equals;
    assertThat(store.writePiece(35)).isEqualTo(Frame.Type.STORAGE_ERROR);

    store.writePieces(35, 40);
    store.restartStore();

    assertThat(store.readPieces()).hasSize(40);
  }

  @Test
  void keepsNoSegmentForEachFailedBatch() throws IOException {
    store.disk.unsyncableFiles = path -> path.toString().endsWith(".log");
    for (int attempt = 0; attempt < 20; attempt++) {
      assertThat(store.writePiece(35)).isEqualTo(Frame.Type.STORAGE_ERROR);
    }
    try (var segments = Files.newDirectoryStream(directory, "*.log")) {
      assertThat(segments).hasSizeLessThanOrEqualTo(5);
    }

    store.disk.unsyncableFiles = _ -> false;
    store.writePieces(35, 40);
    store.restartStore();

    assertThat(store.readPieces()).hasSize(40);
  }

  @Test
  void scansOnlyTheRangeOfADamagedIndexBlock() throws IOException {
    store.changePieces(TRASH, LongStream.of(3));
    flipBit(indexFile, 100, 0);
    store.restartStore();
    assertThat(store.disk.readFiles).containsOnly(indexFile, firstSegment);
    assertThat(store.readPieces()).hasSize(35).containsEntry(3L, true);
    store.restartStore();
    assertThat(store.disk.readFiles).doesNotContain(firstSegment);
  }

  @Test
  void losesNoPieceWithUnreadableOrUnwritableIndexFiles() {
    store.disk.unreadableRanges.put(indexFile, Range.all());
    store.disk.unwritableFiles = path -> path.toString().endsWith(".index");
    store.restartStore();
    store.writePieces(35, 55);
    assertThatThrownBy(() -> store.changePieces(TRASH, LongStream.of(3)))
        .hasMessageContaining("Input/output error");
    store.disk.unwritableFiles = _ -> false;
    store.changePieces(TRASH, LongStream.of(4));
    store.restartStore();
    assertThat(store.readPieces()).hasSize(55).containsEntry(4L, true);
  }

  @Test
  void compactsPastADamagedHeaderAndADamagedPayload() throws IOException {
    flipBit(firstSegment, 5 * ObservedStore.RECORD_BYTES + 30, 0);
    flipBit(firstSegment, 7 * ObservedStore.RECORD_BYTES + 500, 0);
    store.changePieces(DROP, LongStream.range(0, 4));
    awaitDeletion(firstSegment);
    store.restartStore();
    assertThat(store.readPieces()).hasSize(30).containsKey(5L).doesNotContainKey(7L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactsPastABadSectorAndDeletesItsPieceOnlyIfTheErrorPersists(boolean persistent) {
    store.disk.unreadableRanges.put(firstSegment, Range.closed(54_272L, 54_783L));
    store.changePieces(DROP, LongStream.of(0, 1, 2, 3, 10, 11, 12));
    // The first segment has more garbage, so its attempt precedes that of the second.
    awaitDeletion(getSegment(2));
    assertThat(store.countStoredPieces()).isEqualTo(28);
    if (!persistent) {
      store.disk.unreadableRanges.clear();
    }
    store.time = Instant.ofEpochSecond(5000);
    awaitDeletion(firstSegment);
    assertThat(store.readPieces()).hasSize(persistent ? 27 : 28).containsKeys(4L, 6L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void stopsListingThePiecesThatATruncationDestroyed(int segmentId) throws IOException {
    store.changePieces(TRASH, LongStream.of(15));
    store.close();
    try (var file = FileChannel.open(getSegment(segmentId), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - ObservedStore.RECORD_BYTES - 1);
    }
    store.restartStore();
    await().until(() -> store.countStoredPieces() == 32);
    store.writePieces(35, 38);
    store.restartStore();
    await().until(() -> store.countStoredPieces() == 35);
    assertThat(store.readPieces()).hasSize(36);
  }

  @Test
  void findsNewPiecesAfterTheLastSegmentWasLost() throws IOException {
    store.changePieces(TRASH, LongStream.of(15));
    store.close();
    Files.delete(getSegment(4));
    store.restartStore();
    store.writePieces(35, 38);
    store.restartStore();
    assertThat(store.readPieces()).hasSize(33).containsKeys(35L, 36L, 37L);
  }

  @Test
  void compactsLittleGarbageOnANearlyFullFileSystem() {
    store.changePieces(DROP, LongStream.of(0));
    store.disk.usableBytes = 0;
    awaitDeletion(firstSegment);
    assertThat(store.readPieces()).hasSize(34);
  }

  @Test
  void compactsIndexFilesWithoutLosingAStateOrARange() {
    store.changePieces(DROP, LongStream.of(29));
    for (int chunkId = 0; chunkId < 16; chunkId++) {
      store.restartStore();
      store.changePieces(TRASH, LongStream.of(chunkId));
    }
    Map<Long, Boolean> expected = store.readPieces();
    awaitDeletion(directory.resolve("0000000017.index"));
    store.restartStore();
    assertThat(store.disk.readFiles).containsOnly(directory.resolve("0000000018.index"));
    assertThat(store.readPieces()).hasSize(34).isEqualTo(expected);
  }

  private Path getSegment(int id) {
    return directory.resolve("%010d.log".formatted(id));
  }

  private void deleteIndexFiles() throws IOException {
    store.close();
    try (var files = Files.newDirectoryStream(directory, "*.index")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  private static void awaitDeletion(Path file) {
    await().until(() -> Files.notExists(file));
  }

  private static void flipBit(Path file, int offset, int bit) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= (byte) (1 << bit);
    Files.write(file, content, StandardOpenOption.WRITE);
  }
}
