package io.wimbrel.raft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * SOFAJRaft's log storage, with resets and truncations that survive a crash. It notices the loss of
 * synced entries.
 */
final class RaftLogStorage extends RocksDBLogStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftLogStorage.class);

  static {
    StorageOptionsFactory.registerRocksDBOptions(
        RocksDBLogStorage.class,
        StorageOptionsFactory.getDefaultRocksDBOptions()
            .setMaxTotalWalSize(32 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setStatsDumpPeriodSec(0));
    StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
        RocksDBLogStorage.class,
        new ColumnFamilyOptions()
            .setWriteBufferSize(16 << 20)
            .setMaxWriteBufferNumber(3)
            // Truncation deletes no file of level 0, so each file moves down at once.
            .setLevel0FileNumCompactionTrigger(1)
            .setCompressionType(CompressionType.NO_COMPRESSION));
    StorageOptionsFactory.registerRocksDBTableFormatConfig(
        RocksDBLogStorage.class, new BlockBasedTableConfig().setNoBlockCache(true));
  }

  private final RecentEntries recentEntries = new RecentEntries();
  private final Path directory;

  /** Null while the log is closed. */
  private volatile @Nullable SyncedIndexFile syncedIndex;

  RaftLogStorage(String directory, RaftOptions options) {
    super(directory, options);
    this.directory = Path.of(directory);
  }

  /** Opens a log that no node is using. The caller shuts it down. */
  static RaftLogStorage openLog(
      Path directory, RaftOptions options, ConfigurationManager configurations) throws IOException {
    var storageOptions = new LogStorageOptions();
    storageOptions.setGroupId(directory.toString());
    storageOptions.setConfigurationManager(configurations);
    storageOptions.setLogEntryCodecFactory(LogEntryV2CodecFactory.getInstance());
    var log = new RaftLogStorage(directory.toString(), options);
    if (!log.init(storageOptions)) {
      throw new IOException("cannot open the Raft log in " + directory);
    }
    return log;
  }

  /**
   * Loads only the configurations whose entries are in the log. The library stores a second copy of
   * each, which a crash during a truncation leaves behind.
   */
  @Override
  public boolean init(LogStorageOptions options) {
    ConfigurationManager manager = options.getConfigurationManager();
    List<ConfigurationEntry> configurations = new ArrayList<>();
    options.setConfigurationManager(
        new ConfigurationManager() {
          @Override
          public boolean add(ConfigurationEntry configuration) {
            return configurations.add(configuration);
          }
        });
    boolean opened = super.init(options);
    options.setConfigurationManager(manager);
    if (!opened) {
      return false;
    }
    try {
      syncedIndex = new SyncedIndexFile(directory.resolve("synced-index"));
    } catch (IOException e) {
      super.shutdown();
      throw new UncheckedIOException(e);
    }
    if (!updateSyncedIndex(file -> file.checkLog(getEndIndex()))) {
      shutdown();
      return false;
    }
    if (isDamaged()) {
      LOGGER.error("The Raft log in {} has lost entries after index {}", directory, getEndIndex());
    }
    configurations.stream().filter(this::isInLog).forEach(manager::add);
    return true;
  }

  /** Returns whether the log has lost entries that this replica may have acknowledged. */
  boolean isDamaged() {
    SyncedIndexFile file = syncedIndex;
    return file != null && file.isLogDamaged();
  }

  /** Called once a fence or a rebuild covers the lost entries. */
  void clearDamage() {
    if (isDamaged() && !updateSyncedIndex(file -> file.clearDamage(getEndIndex()))) {
      throw new IllegalStateException("cannot write the synced index in " + directory);
    }
  }

  /** A log that a snapshot has replaced has no entry, and ends before its first index. */
  private long getEndIndex() {
    return Math.max(getLastLogIndex(), getFirstLogIndex() - 1);
  }

  private interface IndexUpdate {
    void applyTo(SyncedIndexFile file) throws IOException;
  }

  /** Reports failure by its result, as the library's methods do. */
  private boolean updateSyncedIndex(IndexUpdate update) {
    try {
      update.applyTo(Objects.requireNonNull(syncedIndex, "the log is closed"));
      return true;
    } catch (IOException e) {
      LOGGER.error("Cannot update the synced index in {}", directory, e);
      return false;
    }
  }

  /** Unlike the inherited method, does nothing unless the log is open. */
  @Override
  public synchronized void shutdown() {
    if (syncedIndex != null) {
      super.shutdown();
      updateSyncedIndex(SyncedIndexFile::close);
      syncedIndex = null;
    }
  }

  private boolean isInLog(ConfigurationEntry configuration) {
    LogEntry entry = getEntry(configuration.getId().getIndex());
    return entry != null && entry.getId().equals(configuration.getId());
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry recent = recentEntries.findEntry(index);
    return recent != null ? recent : super.getEntry(index);
  }

  LogEntry readIntactEntry(long index) throws IOException {
    LogEntry entry = super.getEntry(index);
    if (entry == null || entry.isCorrupted()) {
      throw new IOException("entry " + index + " in " + directory + " is damaged");
    }
    return entry;
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    int appendedCount = super.appendEntries(entries);
    if (appendedCount == 0
        || !updateSyncedIndex(
            file -> file.raiseIndex(entries.get(appendedCount - 1).getId().getIndex()))) {
      return 0;
    }
    entries.subList(0, appendedCount).forEach(recentEntries::addEntry);
    return appendedCount;
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    recentEntries.clearEntries();
    return super.truncatePrefix(firstIndexKept);
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    recentEntries.clearEntries();
    return updateSyncedIndex(file -> file.lowerIndex(lastIndexKept))
        && super.truncateSuffix(lastIndexKept);
  }

  /** The inherited method leaves a placeholder entry of term 0, which a restart takes for real. */
  @Override
  public boolean reset(long nextLogIndex) {
    return (getLastLogIndex() < nextLogIndex || truncateSuffix(nextLogIndex - 1))
        && truncatePrefix(nextLogIndex);
  }
}
