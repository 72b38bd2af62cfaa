package io.wimbrel.host.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PieceTableTest {
  private final PieceTable table = new PieceTable();
  private final Random random = new Random(1);

  @Test
  void matchesAMapUnderRandomChanges() {
    Map<PieceKey, PieceTable.Entry> expected = new HashMap<>();
    for (int step = 1; step < 200_000; step++) {
      var key = new PieceKey(0, random.nextInt(100), random.nextInt(62));
      var entry =
          new PieceTable.Entry(
              step,
              random.nextInt(Frame.MAX_PIECE_BYTES + 1),
              random.nextLong(),
              random.nextLong(RecordHeader.DELETED));
      if (random.nextInt(10) < (step / 50_000 % 2 == 0 ? 9 : 1)) {
        assertThat(table.putEntry(key, entry)).isEqualTo(expected.put(key, entry));
      } else {
        assertThat(table.removeEntry(key)).isEqualTo(expected.remove(key));
      }
    }
  }

  @Test
  void listsEachUnchangedPieceOnceWhileTheTableGrowsAndShrinks() {
    var entry = new PieceTable.Entry(8, 1, 1, RecordHeader.LIVE);
    LongStream.range(0, 10_000).forEach(id -> table.putEntry(new PieceKey(0, id, 0), entry));
    List<InventoryEntry> listed = new ArrayList<>();
    long cursor = 0;
    int pageCount = 0;
    do {
      cursor = table.listEntries(cursor, listed);
      pageCount++;
      for (long id = 0; id < 50_000; id++) {
        var _ =
            pageCount % 2 == 1
                ? table.putEntry(new PieceKey(0, id, 1), entry)
                : table.removeEntry(new PieceKey(0, id, 1));
      }
    } while (cursor != 0);
    assertThat(pageCount).isGreaterThan(3);
    assertThat(
            listed.stream()
                .filter(piece -> piece.pieceIndex() == 0)
                .mapToLong(InventoryEntry::chunkId)
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, 10_000).toArray());
  }
}
