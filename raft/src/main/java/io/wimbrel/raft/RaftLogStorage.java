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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;

/** SOFAJRaft's log storage, with resets and truncations that survive a crash. */
final class RaftLogStorage extends RocksDBLogStorage {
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

  RaftLogStorage(String directory, RaftOptions options) {
    super(directory, options);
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
    if (opened) {
      configurations.stream().filter(this::isInLog).forEach(manager::add);
    }
    return opened;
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

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    int appendedCount = super.appendEntries(entries);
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
    return super.truncateSuffix(lastIndexKept);
  }

  /** The inherited method leaves a placeholder entry of term 0, which a restart takes for real. */
  @Override
  public boolean reset(long nextLogIndex) {
    return (getLastLogIndex() < nextLogIndex || truncateSuffix(nextLogIndex - 1))
        && truncatePrefix(nextLogIndex);
  }
}
