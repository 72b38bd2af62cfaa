package io.wimbrel.metadata.backup;

import io.wimbrel.metadata.backup.v1.BackupBlock;
import io.wimbrel.metadata.backup.v1.BackupManifest;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;

/** Unpacks a backup into the empty data directory of a stopped metadata node. */
public final class MetadataRestore {
  private MetadataRestore() {}

  /**
   * Returns the backup's start time. The node sees the files only once the whole backup has been
   * authenticated. Throws IllegalArgumentException for a backup or directory that cannot be used.
   *
   * @param allowRevokedKeys whether to proceed if the record of later revocations is missing
   */
  public static Instant restoreBackup(
      Path backupFile,
      Path dataDirectory,
      ClusterConfig config,
      byte[] masterKey,
      boolean allowRevokedKeys)
      throws IOException {
    Path raftDirectory = RaftRuntime.getRaftDirectory(dataDirectory);
    if (DurableFiles.exists(raftDirectory)) {
      throw new IllegalArgumentException(
          dataDirectory + " already holds metadata; restore needs an empty data directory");
    }
    if (!Files.isRegularFile(backupFile)) {
      throw new IllegalArgumentException("backup " + backupFile + " is not a file");
    }
    Path staging = dataDirectory.resolve("restore-staging");
    DurableFiles.deleteTree(staging);
    try (InputStream input = Files.newInputStream(backupFile)) {
      var reader = new BackupReader(input, masterKey);
      var manifest = BackupManifest.parseFrom(reader.readRecord());
      Instant startTime = Instant.ofEpochMilli(manifest.getCreatedAtMs());
      FeatureLevels.requireSupportedLevel("it", manifest.getFeatureLevel());
      MetadataBackup.createManifest(config, startTime, manifest.getFeatureLevel())
          .getRequiredConfigMap()
          .forEach((key, value) -> {
            if (manifest.getRequiredConfigOrThrow(key) != value) {
              throw new IllegalArgumentException(
                  "it needs %s %d, but the configuration has %d"
                      .formatted(key, manifest.getRequiredConfigOrThrow(key), value));
            }
          });
      copyKeys(
          List.of(
              backupFile.toAbsolutePath().resolveSibling(""), Path.of(config.backupDirectory())),
          staging,
          masterKey,
          !allowRevokedKeys && manifest.getFeatureLevel() >= FeatureLevels.LEVEL_2);
      for (byte[] record = reader.readRecord(); record.length > 0; record = reader.readRecord()) {
        appendBlock(staging, BackupBlock.parseFrom(record));
      }
      long issuedIndex = getSeedKeys(staging, masterKey).readCounters().logIndex();
      for (int groupIndex = 0; groupIndex <= config.shardCount(); groupIndex++) {
        RaftRuntime.writeSeedIndexFloor(staging, groupIndex, issuedIndex);
        DurableFiles.syncDirectoryContents(RaftRuntime.getSeedDirectory(staging, groupIndex));
      }
      DurableFiles.renamePath(RaftRuntime.getRaftDirectory(staging), raftDirectory);
      return startTime;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot restore " + backupFile + ": " + e.getMessage(), e);
    } finally {
      DurableFiles.deleteTree(staging);
    }
  }

  /** Returns the highest log index that backup_directory records, or 0 if it cannot be read. */
  public static long readIssuedLogIndex(ClusterConfig config, byte[] masterKey) {
    try {
      return new KeyDirectory(Path.of(config.backupDirectory()), masterKey)
          .readCounters()
          .logIndex();
    } catch (IOException _) {
      return 0;
    }
  }

  /** Returns the keys that accompany the restored cluster group until it is created. */
  static KeyDirectory getSeedKeys(Path dataDirectory, byte[] masterKey) {
    return new KeyDirectory(
        RaftRuntime.getSeedDirectory(dataDirectory, MetadataGroups.CLUSTER_GROUP_INDEX), masterKey);
  }

  private static void copyKeys(
      List<Path> backupDirectories, Path staging, byte[] masterKey, boolean required)
      throws IOException {
    List<KeyDirectory> sources =
        backupDirectories.stream()
            .distinct()
            .map(directory -> new KeyDirectory(directory, masterKey))
            .filter(keys -> !Files.notExists(keys.getPath()))
            .toList();
    if (required && sources.isEmpty()) {
      throw new IllegalArgumentException(
          "the directory 'keys' is in none of %s, so keys that were revoked after the backup would be valid again; copy it from the cluster's backup_directory, or pass --allow-revoked-keys"
              .formatted(backupDirectories));
    }
    for (KeyDirectory source : sources) {
      source.copyFiles(getSeedKeys(staging, masterKey));
    }
  }

  private static void appendBlock(Path staging, BackupBlock block) throws IOException {
    Path seed = RaftRuntime.getSeedDirectory(staging, block.getGroupIndex());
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
