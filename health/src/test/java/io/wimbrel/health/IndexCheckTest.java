package io.wimbrel.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexCheckTest {
  private static final int CHUNK_COUNT = 100;
  private static final int HOST_ID = 7;
  private static final long LIST_KEY = PieceKind.REGULAR.getListKey(HOST_ID);

  private final Path directory;
  private final HostPieceIndex index;

  /** Leaves 60 entries in a run and 40 in the delta. */
  IndexCheckTest(@TempDir Path directory) {
    this.directory = directory;
    index = new HostPieceIndex(directory, 60);
    for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex++) {
      index.appendEntry(LIST_KEY, chunkIndex, false);
    }
  }

  @AfterEach
  void closeIndex() {
    index.close();
  }

  @Test
  void ignoresWritesAndCompactionAfterOpening() {
    IndexCheck check = index.openCheck();
    index.loadInBulk(() -> index.appendEntry(LIST_KEY, 5, true));

    assertThat(listMismatches(check)).isEmpty();
  }

  @Test
  void reportsMissingEntryAndListWithoutRecords() {
    index.appendEntry(LIST_KEY, 5, true);
    index.appendEntry(PieceKind.UNREADABLE.getListKey(8), 5, false);

    assertThat(listMismatches(index.openCheck()))
        .containsExactly(
            "index of the regular pieces of host 7: lists 99 chunks, recounted 100",
            "index of the unreadable pieces of host 8: lists 1 chunks, recounted 0");
  }

  @Test
  void reportsWrongChunkInListOfCorrectLength() {
    index.appendEntry(LIST_KEY, 5, true);
    index.appendEntry(LIST_KEY, CHUNK_COUNT, false);

    assertThat(listMismatches(index.openCheck()))
        .containsExactly(
            "index of the regular pieces of host 7: lists other chunks than the chunk table");
  }

  @Test
  void reportsCorruptBlock() throws IOException {
    Path run = directory.resolve("health-run-0");
    byte[] bytes = Files.readAllBytes(run);
    bytes[PostingBlock.HEADER_BYTES] ^= 1;
    Files.write(run, bytes);

    assertThat(listMismatches(index.openCheck()))
        .singleElement()
        .asString()
        .contains("host 7", "checksum mismatch in block 0");
  }

  private static List<String> listMismatches(IndexCheck check) {
    var mismatches = new ArrayList<String>();
    try (check) {
      for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex++) {
        try (var batch = check.openBatch()) {
          batch.addRecord(chunkIndex, new ChunkPieces(new int[] {HOST_ID, 0}, 0, 0));
        }
      }
      check.reportMismatches(mismatches::add);
    }
    return mismatches;
  }
}
