package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.NewChunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardRecoveryTest extends ShardFixture {
  private static final int FILE_COUNT = 100;

  private Path followerDirectory;
  private Path snapshot;

  @BeforeEach
  void saveSnapshotAndContinue() throws IOException {
    followerDirectory = directory.resolve("follower");
    snapshot = directory.resolve("snapshot");
    IntStream.range(0, FILE_COUNT).forEach(index -> shard.putChunk("d/" + index, 1, 2, 3, 4, 5));
    shard.beginUpload("e/hidden", "u", true);
    shard.uploadPart("e/hidden", "u", 1, shard.createChunk(1, 6, 7, 8));
    shard.stateMachine.saveSnapshot(snapshot);
    shard.setOnline(false, 1);
    shard.deleteFile("d/0");
  }

  @Test
  void restartsAfterSnapshotWithoutScanningChunks() throws IOException {
    try (var follower = new TestShard(followerDirectory)) {
      follower.stateMachine.loadSnapshot(snapshot);
    }
    DurableFiles.deleteTree(snapshot);

    assertThat(restartAndCatchUp()).isLessThan(FILE_COUNT);
  }

  @Test
  void returnsToCheckpointWhenStoreIsAheadOfIt() throws IOException {
    createFollowerWithCheckpointAtSnapshot();
    try (var follower = new TestShard(followerDirectory)) {
      assertThat(follower.stateMachine.getAppliedIndex()).isEqualTo(shard.entries.size() - 2);
    }

    assertThat(restartAndCatchUp()).isLessThan(FILE_COUNT);
  }

  @Test
  void rebuildsHealthWhenCheckpointIsDamaged() throws IOException {
    createFollowerWithCheckpointAtSnapshot();
    for (Path file : listHealthFiles(followerDirectory.resolve("checkpoint"))) {
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }

    assertThat(restartAndCatchUp()).isGreaterThan(FILE_COUNT);
  }

  @Test
  void stopsAndRebuildsAfterQueryFindsDamagedIndex() {
    restartAndCatchUp();
    shard.deleteFile("d/1");
    try (var follower = new TestShard(followerDirectory)) {
      var failure = new UncheckedIOException(new IOException("checksum mismatch"));
      assertThatThrownBy(() ->
              follower.replica.callLocked(_ -> {
                throw failure;
              }))
          .isSameAs(failure);
      assertThatThrownBy(() -> follower.replayLog(shard)).hasMessageContaining("is damaged");
    }

    assertThat(restartAndCatchUp()).isGreaterThan(FILE_COUNT);
  }

  @Test
  void stopsAndRebuildsAfterIndexFlushFailsDuringSnapshot() throws IOException {
    try (var follower = new TestShard(followerDirectory)) {
      follower.replayLog(shard);
      Path conflictingFile = Files.createFile(followerDirectory.resolve("health"));
      assertThatThrownBy(() -> follower.stateMachine.saveSnapshot(directory.resolve("failed")))
          .isInstanceOf(UncheckedIOException.class);
      Files.delete(conflictingFile);

      assertThatThrownBy(() -> follower.replica.callLocked(health -> health.countHostPieces(1)))
          .hasMessageContaining("has stopped");
    }

    assertThat(restartAndCatchUp()).isGreaterThan(FILE_COUNT);
  }

  @Test
  void loadsSnapshotThatHasOnlyTheStore() throws IOException {
    for (Path file : listHealthFiles(snapshot)) {
      Files.delete(file);
    }
    try (var follower = new TestShard(followerDirectory)) {
      follower.stateMachine.loadSnapshot(snapshot);
      follower.replayLog(shard);

      assertThat(follower.assertConsistent()).isEqualTo(shard.assertConsistent());
      assertThat(follower.getHealth("e")).isEqualTo(3);
    }
  }

  @Test
  void stopsInsteadOfSkippingRepairOfDamagedRecord() throws IOException {
    shard.putFile(
        "large",
        Stream.generate(() -> shard.createChunk(2, 3, 4, 5)).limit(500).toArray(NewChunk[]::new));
    FileChunk chunk = shard.getFile("large").getChunks(250);
    // The leader's own snapshot would share its blocks in the process's cache.
    Path damagedSnapshot = directory.resolve("damaged");
    try (var source = new TestShard(directory.resolve("source"))) {
      source.replayLog(shard);
      source.stateMachine.saveSnapshot(damagedSnapshot);
    }
    for (Path file : DurableFiles.listDirectory(damagedSnapshot)) {
      byte[] content = Files.readAllBytes(file);
      int offset = Bytes.indexOf(content, chunk.getRecord().toByteArray());
      if (offset >= 0) {
        content[offset] ^= 1;
        Files.write(file, content);
      }
    }
    Rpcs.await(shard.replica.commitRepairs(List.of(shard.createCommit(chunk, 4, 6).build())));
    assertThat(shard.getFile("large").getChunks(250).getHealth()).isEqualTo(5);

    try (var follower = new TestShard(followerDirectory)) {
      follower.stateMachine.loadSnapshot(damagedSnapshot);

      assertThatThrownBy(() -> follower.replayLog(shard))
          .hasStackTraceContaining("checksum mismatch");
    }
  }

  @Test
  void refusesChangedErasureScheme() {
    restartAndCatchUp();

    assertThatThrownBy(() ->
            new ShardStateMachine(
                0, TestShard.createConfig(7), followerDirectory, EventSink.DISABLED))
        .hasMessageContaining("must remain 2 and 6");
  }

  /** Leaves the files of a replica that crashed after its store flushed beyond the snapshot. */
  private void createFollowerWithCheckpointAtSnapshot() throws IOException {
    restartAndCatchUp();
    Path checkpoint = followerDirectory.resolve("checkpoint");
    DurableFiles.deleteTree(checkpoint);
    Files.createDirectory(checkpoint);
    for (Path file : DurableFiles.listDirectory(snapshot)) {
      Files.copy(file, checkpoint.resolve(file.getFileName()));
    }
  }

  /** Asserts that the follower reaches the leader's state, and returns the rows read to open it. */
  private long restartAndCatchUp() {
    try (var follower = new TestShard(followerDirectory)) {
      follower.replayLog(shard);
      follower.assertConsistent();
      assertThat(follower.dumpRows()).isEqualTo(shard.dumpRows());
      return follower.replica.getReadCounts().get("recovery");
    }
  }

  private static List<Path> listHealthFiles(Path directory) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .filter(file -> file.getFileName().toString().startsWith("health-"))
        .toList();
  }
}
