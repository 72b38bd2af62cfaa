package io.wimbrel.metadata.backup;

import io.wimbrel.metadata.backup.v1.BackupBlock;
import io.wimbrel.metadata.backup.v1.BackupManifest;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;

/** Writes the snapshots of a full backup as the seeds of a data directory. */
final class BackupUnpacker {
  private BackupUnpacker() {}

  /**
   * Returns the time after which the backup has no write, or its start for a backup from before
   * feature level 4. Throws IllegalArgumentException if it is damaged or does not match config.
   */
  static Instant unpackBackup(BackupReader reader, Path dataDirectory, ClusterConfig config)
      throws IOException {
    var manifest = BackupManifest.parseFrom(reader.readRecord());
    FeatureLevels.requireSupportedLevel("it", manifest.getFeatureLevel());
    MetadataBackup.createManifest(config, Instant.EPOCH, manifest.getFeatureLevel())
        .getRequiredConfigMap()
        .forEach((key, value) -> {
          if (manifest.getRequiredConfigOrThrow(key) != value) {
            throw new IllegalArgumentException(
                "it needs %s %d, but the configuration has %d"
                    .formatted(key, manifest.getRequiredConfigOrThrow(key), value));
          }
        });
    long completedAtMs = manifest.getCreatedAtMs();
    for (byte[] record = reader.readRecord(); record.length > 0; record = reader.readRecord()) {
      BackupBlock block = BackupBlock.parseFrom(record);
      if (block.getCompletedAtMs() == 0) {
        appendBlock(dataDirectory, block);
      } else {
        completedAtMs = block.getCompletedAtMs();
      }
    }
    return Instant.ofEpochMilli(completedAtMs);
  }

  private static void appendBlock(Path dataDirectory, BackupBlock block) throws IOException {
    Path seed = RaftRuntime.getSeedDirectory(dataDirectory, block.getGroupIndex());
    if (block.getRestartGroup()) {
      DurableFiles.deleteTree(seed);
      return;
    }
    if (!block.getFileName().matches("\\w[\\w.-]*")) {
      throw new IllegalArgumentException(
          "it has the invalid file name '" + block.getFileName() + "'");
    }
    DurableFiles.createDirectories(seed);
    Files.write(
        seed.resolve(block.getFileName()),
        block.getData().toByteArray(),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
