package io.wimbrel.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Saves and loads a state machine's snapshot. The library ignores errors when it closes and syncs a
 * download, and RocksDB opens a truncated manifest as an older state. Each file's metadata
 * therefore holds its size and the applied index.
 */
final class SnapshotFiles {
  /** The subdirectory of a snapshot that holds the state machine's files. */
  static final String STATE_DIRECTORY = "state";

  private SnapshotFiles() {}

  /** Also syncs the files, which the library does not do. */
  static void writeSnapshot(ReplicatedStateMachine<?> stateMachine, SnapshotWriter writer)
      throws IOException {
    Path directory = Path.of(writer.getPath(), STATE_DIRECTORY);
    stateMachine.saveSnapshot(directory);
    DurableFiles.syncDirectoryContents(directory);
    for (Path file : DurableFiles.listDirectory(directory)) {
      var metadata =
          ByteBuffer.allocate(2 * Long.BYTES)
              .putLong(Files.size(file))
              .putLong(stateMachine.getAppliedIndex());
      writer.addFile(
          STATE_DIRECTORY + "/" + file.getFileName(),
          LocalFileMeta.newBuilder().setUserMeta(ByteString.copyFrom(metadata.flip())).build());
    }
  }

  static void loadSnapshot(ReplicatedStateMachine<?> stateMachine, SnapshotReader reader)
      throws IOException {
    for (var file : readFileMetadata(reader).entrySet()) {
      requireEqual(
          "the size of " + file.getKey(),
          file.getValue().getLong(0),
          Files.size(Path.of(reader.getPath(), file.getKey())));
    }
    long expectedIndex = readAppliedIndex(reader);
    Path directory = Path.of(reader.getPath(), STATE_DIRECTORY);
    DurableFiles.syncDirectoryContents(directory);
    stateMachine.loadSnapshot(directory);
    if (expectedIndex != 0) {
      requireEqual("the applied index", expectedIndex, stateMachine.getAppliedIndex());
    }
  }

  static void verifySnapshot(ReplicatedStateMachine<?> stateMachine, SnapshotReader reader)
      throws IOException {
    stateMachine.verifySnapshot(
        Path.of(reader.getPath(), STATE_DIRECTORY), readAppliedIndex(reader));
  }

  /** Returns 0 for a snapshot without file metadata. */
  private static long readAppliedIndex(SnapshotReader reader) {
    return readFileMetadata(reader).values().stream()
        .mapToLong(metadata -> metadata.getLong(Long.BYTES))
        .findAny()
        .orElse(0);
  }

  private static Map<String, ByteBuffer> readFileMetadata(SnapshotReader reader) {
    Map<String, ByteBuffer> metadataByName = new HashMap<>();
    for (String name : reader.listFiles()) {
      // Snapshots of release 0.1.0 have no file metadata.
      if (reader.getFileMeta(name) instanceof LocalFileMeta file && file.hasUserMeta()) {
        metadataByName.put(name, ByteBuffer.wrap(file.getUserMeta().toByteArray()));
      }
    }
    return metadataByName;
  }

  private static void requireEqual(String name, long expected, long actual) throws IOException {
    if (actual != expected) {
      throw new IOException(
          "the snapshot is damaged: %s must be %d, but was %d".formatted(name, expected, actual));
    }
  }
}
