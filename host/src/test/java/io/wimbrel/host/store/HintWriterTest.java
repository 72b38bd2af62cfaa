package io.wimbrel.host.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An earlier host is emulated by a store whose index files are deleted after it closes. */
class HintWriterTest {
  private static final int PIECES_PER_SEGMENT = 10;
  private static final int SEGMENT_BYTES = 2500;

  @TempDir Path directory;
  @TempDir Path savedHintDirectory;

  @Test
  void startReadsNoHeaderOfAHintedSegment() throws IOException {
    appendPieces(0, 35, 1);
    assertThat(writeHints(DiskAccess.SYSTEM)).isEqualTo(3);
    appendPieces(35, 55, 1);
    assertThat(writeHints(DiskAccess.SYSTEM)).isEqualTo(2);
    for (Path segment : listFiles(".log").subList(0, 5)) {
      // A scan would skip the first record, whose disk id this is.
      invertByte(segment, 16);
    }

    assertStored(0, 55, 1);
    assertThat(listFiles(".hint")).isEmpty();
    assertStored(0, 55, 1);
    assertThat(writeHints(DiskAccess.SYSTEM)).isZero();
  }

  @Test
  void findsPiecesThatWereOverwrittenOrMovedAfterwards() throws IOException {
    appendPieces(0, 35, 1);
    writeHints(DiskAccess.SYSTEM);
    appendPieces(0, PIECES_PER_SEGMENT, 1);
    Files.delete(listFiles(".log").getFirst());
    appendPieces(29, 30, 2);

    assertStored(0, 29, 1);
    assertStored(29, 30, 2);
  }

  @Test
  void skipsASegmentThatIsDeletedAfterItWasListed() throws IOException {
    appendPieces(0, 35, 1);
    Path first = listFiles(".log").getFirst();
    DiskAccess compactingDisk =
        (path, options) -> {
          Files.deleteIfExists(first);
          return DiskAccess.SYSTEM.openFile(path, options);
        };

    assertThat(writeHints(compactingDisk)).isEqualTo(2);
    assertThat(first).doesNotExist();
    assertStored(PIECES_PER_SEGMENT, 35, 1);
  }

  @Test
  void servesTrashedPiecesBecauseTheHostMayHaveRestoredThem() throws IOException {
    for (Path file :
        DurableFiles.listDirectory(Path.of("src/test/resources/host-logs/without-index"))) {
      Files.copy(file, directory.resolve(file.getFileName()));
    }
    writeHints(DiskAccess.SYSTEM);

    assertStored(2, 14, 1);
  }

  @Test
  void omitsASegmentWhoseSuccessorMayStillBeRolledBack() throws IOException {
    appendPieces(0, 15, 1);
    Path successor = Files.write(directory.resolve("0000000003.log"), new byte[8]);
    assertThat(writeHints(DiskAccess.SYSTEM)).isOne();
    Files.delete(successor);
    appendPieces(15, 35, 1);

    assertStored(0, 35, 1);
  }

  @Test
  void scansTheRangesOfDamagedAndTornBlocks() throws IOException {
    int pieceCount = 4 * IndexBlock.MAX_PIECE_COUNT - 1;
    try (var fixture = new StoreFixture(directory, PieceStore.DEFAULT_SEGMENT_BYTES)) {
      LongStream.range(0, pieceCount)
          .mapToObj(id -> fixture.writePiece(id, 1))
          .toList()
          .forEach(CompletableFuture::join);
    }
    appendPieces(pieceCount, pieceCount + 1, 1);
    assertThat(writeHints(DiskAccess.SYSTEM)).isOne();
    Path hints = listFiles(".hint").getFirst();
    byte[] content = Files.readAllBytes(hints);
    Files.write(hints, Arrays.copyOf(content, content.length - 1));
    invertByte(hints, content.length / 3);

    assertStored(0, pieceCount + 1, 1);
    assertStored(0, pieceCount + 1, 1);
  }

  @Test
  void rejectsADirectoryWithoutALog() {
    assertThatThrownBy(() -> writeHints(DiskAccess.SYSTEM))
        .hasMessage(directory + " must contain a piece log, but has none");
    assertThat(directory).isEmptyDirectory();
  }

  private int writeHints(DiskAccess disk) throws IOException {
    try (var writer = new HintWriter(disk, directory, 100)) {
      return writer.writeHints(_ -> {});
    }
  }

  private void appendPieces(long startId, long endId, long epoch) throws IOException {
    List<Path> hints = listFiles(".hint");
    for (Path file : hints) {
      Files.move(file, savedHintDirectory.resolve(file.getFileName()));
    }
    try (var fixture = new StoreFixture(directory, SEGMENT_BYTES)) {
      LongStream.range(startId, endId).forEach(id -> fixture.writePiece(id, epoch).join());
    }
    for (Path file : listFiles(".index")) {
      Files.delete(file);
    }
    for (Path file : hints) {
      Files.move(savedHintDirectory.resolve(file.getFileName()), file);
    }
  }

  private void assertStored(long startId, long endId, long epoch) throws IOException {
    try (var fixture = new StoreFixture(directory, SEGMENT_BYTES)) {
      for (long id = startId; id < endId; id++) {
        assertThat(fixture.readPiece(id)).isEqualTo(StoreFixture.createPiece(id, epoch));
      }
    }
  }

  private List<Path> listFiles(String suffix) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  private static void invertByte(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] = (byte) ~content[offset];
    Files.write(file, content);
  }
}
