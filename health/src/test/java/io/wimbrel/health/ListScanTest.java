package io.wimbrel.health;

import static io.wimbrel.health.ChunkStates.PAGE_SIZE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListScanTest {
  private static final int PAGE_COUNT = 5;
  private static final int START_PAGE = 1;

  /** Four differences of up to 14 bits are decoded from one word. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8, 11, 13, 14, 15, 19})
  void changesEachListedChunkOnceAcrossBlocksPagesAndRuns(
      int differenceBits, @TempDir Path directory) {
    var random = new Random(differenceBits);
    var loaded = new IntArrayList();
    for (int chunk = 0;
        chunk < PAGE_COUNT * PAGE_SIZE;
        chunk += random.nextInt(1, 1 << differenceBits)) {
      loaded.add(chunk);
    }
    var listed = new BitSet();
    loaded.intStream().forEach(listed::set);
    byte[][] pages = new byte[PAGE_COUNT - START_PAGE][PAGE_SIZE];
    try (var index = new HostPieceIndex(directory, 70)) {
      index.loadInBulk(() -> listed.stream().forEach(chunk -> index.appendEntry(4, chunk, false)));
      for (int step = 0; step < Math.min(500, loaded.size() / 8); step++) {
        int chunk =
            step % 2 == 0
                ? loaded.getInt(random.nextInt(loaded.size()))
                : random.nextInt(PAGE_COUNT * PAGE_SIZE);
        for (int repetition = 0; repetition < 3; repetition++) {
          listed.set(chunk, random.nextBoolean());
          index.appendEntry(4, chunk, !listed.get(chunk));
        }
      }
      new ListScan(index.prefetchLists(LongList.of(4)), START_PAGE * PAGE_SIZE)
          .applyChange(StateChange.GAIN_PIECE, START_PAGE, pages);
    }

    byte[][] expectedPages = new byte[pages.length][PAGE_SIZE];
    listed.clear(0, START_PAGE * PAGE_SIZE);
    listed.stream()
        .forEach(chunk -> expectedPages[chunk / PAGE_SIZE - START_PAGE][chunk % PAGE_SIZE] = 1);
    assertArrayEquals(expectedPages, pages);
  }
}
