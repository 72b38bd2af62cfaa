package io.wimbrel.host.store;

import static io.wimbrel.host.store.StoreFixture.createPiece;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;

class LogRecoveryFuzzTest {
  private static final int PIECE_COUNT = 4;

  @TempDir private static Path directory;

  @FuzzTest(maxDuration = "30s")
  void recoversEveryUndamagedRecordAndNoWrongBytes(FuzzedDataProvider data) throws IOException {
    Path segment = directory.resolve("0000000001.log");
    Files.deleteIfExists(segment);
    int[] offsets = new int[PIECE_COUNT + 1];
    offsets[0] = Segment.HEADER_BYTES;
    try (var fixture = new StoreFixture(directory, 1 << 20)) {
      var writes =
          IntStream.range(0, PIECE_COUNT).mapToObj(id -> fixture.writePiece(id, 1)).toList();
      for (int id = 0; id < PIECE_COUNT; id++) {
        writes.get(id).join();
        offsets[id + 1] = offsets[id] + RecordHeader.getRecordBytes(createPiece(id, 1).length);
      }
    }
    byte[] original = Files.readAllBytes(segment);
    byte[] damaged =
        Arrays.copyOf(original, original.length + 99 - data.consumeInt(0, original.length));
    while (data.remainingBytes() > 0) {
      damaged[data.consumeInt(Segment.HEADER_BYTES, damaged.length - 1)] = data.consumeByte();
    }
    Files.write(segment, damaged);
    try (var fixture = new StoreFixture(directory, 1 << 20)) {
      for (int id = 0; id < PIECE_COUNT; id++) {
        int end = offsets[id + 1];
        byte[] piece = fixture.readPiece(id);
        if (piece != null
            || (end <= damaged.length
                && Arrays.equals(original, offsets[id], end, damaged, offsets[id], end))) {
          assertThat(piece).isEqualTo(createPiece(id, 1));
        }
      }
    }
  }
}
