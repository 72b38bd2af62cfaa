package io.wimbrel.metadata.shard;

import io.wimbrel.health.HealthOptions;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.store.MetadataStore;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store and cached health of one replica, kept at the same log index across restarts. The last
 * snapshot stays hard-linked as a local checkpoint. Opening returns both to that checkpoint, and
 * the Raft log replays the rest; without a usable checkpoint, health is rebuilt from the store. The
 * caller serializes calls, except to {@link #getStore}.
 *
 * <p>Under state/shard-N, store/ holds RocksDB, health/ the working files of the host piece index,
 * and checkpoint/ the last snapshot.
 */
final class ShardStorage implements AutoCloseable {
  /**
   * The version of the keys, rows and log entries at feature level 1; each further level adds one.
   * Version 1 has no tables c and x, and versions 1 and 2 have no update_attributes command. Both
   * are read as they are, and a later version is refused.
   */
  static final int FORMAT_VERSION = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardStorage.class);

  private final Path directory;
  private final Path checkpointDirectory;
  private final ClusterConfig config;
  private final HealthOptions options;
  private final MetadataStore store;
  private ShardHealth health;

  ShardStorage(Path directory, ClusterConfig config) {
    this.directory = directory;
    this.config = config;
    checkpointDirectory = directory.resolve("checkpoint");
    options =
        new HealthOptions(config.dataPieces(), config.totalPieces(), config.repairThreshold())
            .withCapSteps(
                DomainLevel.ALL.stream().map(CapSteps.fromConfig(config)::listSteps).toList());
    store = MetadataStore.open(directory.resolve("store"), FORMAT_VERSION);
    try {
      health = recoverHealth();
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  MetadataStore getStore() {
    return store;
  }

  ShardHealth getHealth() {
    return health;
  }

  private ShardHealth recoverHealth() {
    requireSameScheme();
    ShardHealth checkpoint = openHealthCheckpoint();
    if (checkpoint == null) {
      return rebuildHealth();
    }
    if (checkpoint.getCheckpointLogIndex() != store.getAppliedIndex()) {
      try {
        store.loadSnapshot(checkpointDirectory);
      } catch (IOException e) {
        LOGGER.warn("Cannot load the store from {}: {}", checkpointDirectory, e.toString());
      }
    }
    if (checkpoint.getCheckpointLogIndex() != store.getAppliedIndex()) {
      checkpoint.close();
      return rebuildHealth();
    }
    checkpoint.setRepairThreshold(options.repairThreshold());
    return checkpoint;
  }

  private @Nullable ShardHealth openHealthCheckpoint() {
    if (!Files.isDirectory(checkpointDirectory)) {
      return null;
    }
    try {
      return ShardHealth.openCheckpoint(directory.resolve("health"), options, checkpointDirectory);
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot load cached health from {}: {}", checkpointDirectory, e.toString());
      return null;
    }
  }

  private ShardHealth rebuildHealth() {
    if (store.getAppliedIndex() > 0) {
      LOGGER.info("Rebuilding cached health in {} from the chunk table", directory);
    }
    ShardHealth rebuilt = ShardHealth.createEmpty(directory.resolve("health"), options);
    try {
      HealthRebuilder.rebuildHealth(new ShardRows(store, ReadPurpose.RECOVERY), rebuilt, config);
      return rebuilt;
    } catch (RuntimeException e) {
      rebuilt.close();
      throw e;
    }
  }

  private void requireSameScheme() {
    ShardCounters stored = new ShardRows(store, ReadPurpose.RECOVERY).readCounters();
    if (stored.getTotalPieces() != 0
        && (stored.getTotalPieces() != options.totalPieces()
            || stored.getDataPieces() != options.dataPieces())) {
      throw new IllegalArgumentException(
          "data_pieces and total_pieces must remain %d and %d for the shard in %s, but were %d and %d"
              .formatted(
                  stored.getDataPieces(),
                  stored.getTotalPieces(),
                  directory,
                  options.dataPieces(),
                  options.totalPieces()));
    }
  }

  /** Replaces the local checkpoint with the applied state. */
  void writeCheckpoint() throws IOException {
    Path staging = clearStagingDirectory();
    store.saveSnapshot(staging);
    health.writeCheckpoint(staging, store.getAppliedIndex());
    installCheckpoint(staging);
  }

  void saveSnapshot(Path snapshotDirectory) throws IOException {
    writeCheckpoint();
    linkFiles(checkpointDirectory, snapshotDirectory);
  }

  void loadSnapshot(Path snapshotDirectory) throws IOException {
    discardCheckpoint();
    store.loadSnapshot(snapshotDirectory);
    Path staging = clearStagingDirectory();
    linkFiles(snapshotDirectory, staging);
    installCheckpoint(staging);
    health.close();
    health = recoverHealth();
  }

  /** Makes the next start rebuild cached health. The rename keeps a partial checkpoint unseen. */
  void discardCheckpoint() throws IOException {
    Path obsolete = directory.resolve("checkpoint-obsolete");
    DurableFiles.deleteTree(obsolete);
    if (DurableFiles.exists(checkpointDirectory)) {
      DurableFiles.renamePath(checkpointDirectory, obsolete);
      DurableFiles.deleteTree(obsolete);
    }
  }

  private Path clearStagingDirectory() throws IOException {
    Path staging = directory.resolve("checkpoint-staging");
    DurableFiles.deleteTree(staging);
    return staging;
  }

  private void installCheckpoint(Path staging) throws IOException {
    DurableFiles.syncDirectoryContents(staging);
    discardCheckpoint();
    DurableFiles.renamePath(staging, checkpointDirectory);
  }

  /** Creates target with hard links to the files of source, or copies on another file system. */
  private static void linkFiles(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    boolean linkable = Files.getFileStore(source).equals(Files.getFileStore(target));
    for (Path file : DurableFiles.listDirectory(source)) {
      if (linkable) {
        Files.createLink(target.resolve(file.getFileName()), file);
      } else {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }

  @Override
  public void close() {
    try {
      health.close();
    } finally {
      store.close();
    }
  }
}
