package io.wimbrel.host.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens committed logs. All hold pieces 0 to 24, of which 1 is overwritten, 2 is trashed and 14 is
 * deleted in the segments. The index file restores piece 3 and trashes piece 4. The hint file makes
 * the trashed pieces stored.
 */
class StoredLogTest {
  @ParameterizedTest
  @CsvSource({"without-index, 3, 2", "index-version-1, 4, 2", "hint-version-1, 3, 0"})
  void opensEveryPieceInItsState(
      String name, long trashedId, int trashedCount, @TempDir Path directory) throws IOException {
    Path source = Path.of("src/test/resources/host-logs", name);
    for (Path file : DurableFiles.listDirectory(source)) {
      Files.copy(file, directory.resolve(file.getFileName()));
    }
    try (var fixture = new StoreFixture(directory, 2500)) {
      for (long id = 0; id < 25; id++) {
        boolean stored = id != 14 && (trashedCount == 0 || (id != 2 && id != trashedId));
        assertThat(fixture.readPiece(id))
            .isEqualTo(stored ? StoreFixture.createPiece(id, id == 1 ? 2 : 1) : null);
      }
      assertThat(fixture.changePieces(new StateChange.Restore(), 2, 14, trashedId))
          .isEqualTo(trashedCount);
      assertThat(fixture.listSegments())
          .hasSize(3)
          .allSatisfy(
              file -> assertThat(file).hasSameBinaryContentAs(source.resolve(file.getFileName())));
    }
  }
}
