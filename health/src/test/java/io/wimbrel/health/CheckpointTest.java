package io.wimbrel.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
  private static final HealthOptions OPTIONS = new HealthOptions(1, 2, 1, 16, 100);
  private static final int CHUNK_COUNT = 100;

  private final Path working;
  private final Path checkpoint;

  CheckpointTest(@TempDir Path directory) {
    working = directory.resolve("working");
    checkpoint = directory.resolve("checkpoint");
    try (var health = ShardHealth.createEmpty(working, OPTIONS)) {
      setHostsOnline(health, true);
      health.addDirectory(0, ShardHealth.ROOT);
      health.addFile(0, 0);
      health.loadInBulk(() -> addChunks(health, 0));
      health.writeCheckpoint(checkpoint, 42);
    }
  }

  @Test
  void discardsLaterChangesAndPartialRunsAfterCrash() throws IOException {
    try (var health = ShardHealth.openCheckpoint(working, OPTIONS, checkpoint)) {
      addChunks(health, 20_000);
    }
    Files.write(working.resolve("health-run-999"), new byte[] {1, 2, 3});

    try (var health = ShardHealth.openCheckpoint(working, OPTIONS, checkpoint)) {
      assertThat(health.getCheckpointLogIndex()).isEqualTo(42);
      setHostsOnline(health, false);
      assertThat(health.getHistogram()).containsExactly(CHUNK_COUNT, 0, 0);
      assertThat(working.resolve("health-run-999")).doesNotExist();
    }
  }

  @Test
  void continuesAfterCheckpointIsDeleted() throws IOException {
    try (var health = ShardHealth.openCheckpoint(working, OPTIONS, checkpoint)) {
      Files.delete(checkpoint.resolve("health-run-0"));
      Files.delete(checkpoint.resolve("health-state"));
      health.writeCheckpoint(checkpoint, 43);
    }
    assertThat(openAndLoseAllHosts()).containsExactly(CHUNK_COUNT, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"health-state", "health-run-0"})
  void detectsBitFlipsAndTruncation(String fileName) throws IOException {
    Path file = checkpoint.resolve(fileName);
    byte[] original = Files.readAllBytes(file);
    var random = new Random(1);
    for (int offset = 0; offset < original.length; offset += offset < 400 ? 1 : 9973) {
      byte[] flipped = original.clone();
      flipped[offset] = (byte) (flipped[offset] ^ (1 << random.nextInt(8)));
      Files.write(file, flipped);
      assertCorruptionDetected(offset);
      Files.write(file, Arrays.copyOf(original, offset));
      assertCorruptionDetected(offset);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"health-state", "health-run-0"})
  void rejectsIncompleteCheckpoint(String fileName) throws IOException {
    Files.move(checkpoint.resolve(fileName), checkpoint.resolve(fileName + ".tmp"));
    assertThatThrownBy(this::openAndLoseAllHosts)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(fileName);
  }

  @Test
  void rejectsRunOfAnotherCheckpoint() throws IOException {
    Path other = checkpoint.resolveSibling("other");
    try (var health = ShardHealth.openCheckpoint(working, OPTIONS, checkpoint)) {
      health.loadInBulk(() -> addChunks(health, 20_000));
      health.writeCheckpoint(other, 43);
    }
    Files.move(
        other.resolve("health-run-0"),
        checkpoint.resolve("health-run-0"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(this::openAndLoseAllHosts).hasMessageContaining("another checkpoint");
  }

  @Test
  void rejectsAnotherErasureScheme() {
    assertThatThrownBy(
            () -> ShardHealth.openCheckpoint(working, new HealthOptions(10, 30, 25), checkpoint))
        .hasMessageContaining("dataPieces 1 and totalPieces 2");
  }

  private void assertCorruptionDetected(int offset) {
    assertThatThrownBy(this::openAndLoseAllHosts, "offset %d", offset)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("is corrupt");
  }

  private long[] openAndLoseAllHosts() {
    try (var health = ShardHealth.openCheckpoint(working, OPTIONS, checkpoint)) {
      setHostsOnline(health, false);
      return health.getHistogram();
    }
  }

  private static void addChunks(ShardHealth health, int firstChunkIndex) {
    for (int i = 0; i < CHUNK_COUNT; i++) {
      health.addChunk(firstChunkIndex + i * i, 0, new ChunkPieces(new int[] {1, 2}, 0, 0));
    }
  }

  private static void setHostsOnline(ShardHealth health, boolean online) {
    health.updateHosts(
        IntStream.of(1, 2).mapToObj(id -> new HostState(id, online, false, false)).toList());
  }
}
