package io.wimbrel.metadata.store;

import com.google.common.primitives.Longs;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reference-counted RocksDB instance. Its last user closes it, so no call sees a freed handle.
 */
final class Database {
  /** The block cache of the whole process; write buffers are charged to it. */
  private static final long CACHE_BYTES = 512L << 20;

  private static final long WRITE_BUFFER_BYTES = 32L << 20;

  /** A listing steps over deleted keys, so this many in a row trigger a flush and a compaction. */
  private static final int MAX_TOMBSTONE_RUN = 20_000;

  private static final Duration FIRST_RECHECK_DELAY = Duration.ofSeconds(5);

  private static final Options OPTIONS = createOptions();
  private static final WriteOptions WRITE_OPTIONS = new WriteOptions().setDisableWAL(true);
  private static final FlushOptions BACKGROUND_FLUSH =
      new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true);
  private static final WriteBuffers WRITE_BUFFERS = new WriteBuffers();
  private static final Logger LOGGER = LoggerFactory.getLogger(Database.class);

  private final Path directory;
  private final RocksDB rocksDb;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final AtomicReference<@Nullable String> corruption = new AtomicReference<>();
  private volatile boolean obsolete;

  Database(Path directory) throws RocksDBException {
    this.directory = directory;
    rocksDb = RocksDB.open(OPTIONS, directory.toString());
    WRITE_BUFFERS.addDatabase(this);
  }

  private static Options createOptions() {
    var cache = new LRUCache(CACHE_BYTES);
    var tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(new BloomFilter(10))
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash)
            .setBlockRestartInterval(4)
            // With long keys, a whole index exceeds a shard of the cache, and every read reloads
            // it.
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    // These options have no Java setters.
    var properties = new Properties();
    // Otherwise blocks of deleted files fill the cache.
    properties.setProperty("uncache_aggressiveness", "300");
    properties.setProperty("memtable_op_scan_flush_trigger", Integer.toString(MAX_TOMBSTONE_RUN));
    Options options =
        new Options(
                new DBOptions(), ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties))
            .setCreateIfMissing(true)
            .setTableFormatConfig(tableConfig)
            .setWriteBufferManager(new WriteBufferManager(WriteBuffers.TOTAL_BYTES, cache))
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setAllowConcurrentMemtableWrite(false)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxBackgroundJobs(4)
            .setMaxOpenFiles(512)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setStatsDumpPeriodSec(0);
    options.setTablePropertiesCollectorFactory(
        List.of(
            TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                MAX_TOMBSTONE_RUN, MAX_TOMBSTONE_RUN * 9L / 10, 0)));
    return options;
  }

  /** Valid only while the caller holds a reference. */
  RocksDB getRocksDb() {
    return rocksDb;
  }

  /** Writes without a write-ahead log. The caller holds a reference. */
  void writeBatch(WriteBatch batch) throws RocksDBException {
    rocksDb.write(WRITE_OPTIONS, batch);
    WRITE_BUFFERS.recordWrite(this, batch.getDataSize());
  }

  /** Returns the size of the buffer that takes new writes, or 0 if it is unavailable. */
  long getWriteBufferBytes() {
    var bufferBytes = new AtomicLong();
    runIfOpen(() -> bufferBytes.set(rocksDb.getLongProperty("rocksdb.cur-size-active-mem-table")));
    return bufferBytes.get();
  }

  void startFlush() {
    runIfOpen(() -> rocksDb.flush(BACKGROUND_FLUSH));
  }

  private interface Operation {
    void run() throws RocksDBException;
  }

  /** Serves the writer of another database. A failed flush fails this one's next write. */
  private void runIfOpen(Operation operation) {
    if (tryRetain()) {
      try (Closeable _ = this::releaseReference) {
        operation.run();
      } catch (RocksDBException | IOException | StoreException e) {
        LOGGER.warn("Cannot manage the write buffer of {}: {}", directory, e.toString());
      }
    }
  }

  /** Checks a checkpoint's manifest, every block of its tables, and its applied index. */
  void verifyCheckpoint(Path checkpoint, long minAppliedIndex) {
    try (var options = new Options();
        var copy = RocksDB.openReadOnly(options, checkpoint.toString())) {
      copy.verifyChecksum();
      byte[] header = copy.get(DatabaseReader.HEADER_KEY);
      // A manifest with a damaged last record opens as an older state.
      if ((header == null ? 0 : Longs.fromByteArray(header)) < minAppliedIndex) {
        throw new RocksDBException(
            "the manifest in " + checkpoint + " ends before log index " + minAppliedIndex);
      }
    } catch (RocksDBException e) {
      throw recordReadFailure("verifying " + checkpoint, e);
    }
  }

  /** Returns the exception to throw. A read fails only for a bad checksum or an unreadable file. */
  StoreException recordReadFailure(String operation, RocksDBException cause) {
    String failure = operation + ": " + cause.getMessage();
    if (!hasCode(cause, Status.Code.IOError)) {
      corruption.set(failure);
    } else if (corruption.compareAndSet(null, failure)) {
      scheduleRecheck(failure, FIRST_RECHECK_DELAY);
    }
    return new StoreException(operation, cause);
  }

  private void scheduleRecheck(String failure, Duration delay) {
    CompletableFuture.delayedExecutor(
            delay.toMillis(),
            TimeUnit.MILLISECONDS,
            Thread.ofPlatform().name("store-recheck").daemon()::start)
        .execute(() -> recheckTables(failure, delay.multipliedBy(2)));
  }

  /** An I/O error can be temporary, so failure is cleared once every block is readable. */
  private void recheckTables(String failure, Duration retryDelay) {
    if (!tryRetain()) {
      return;
    }
    try {
      rocksDb.verifyChecksum();
      corruption.compareAndSet(failure, null);
    } catch (RocksDBException stillUnreadable) {
      scheduleRecheck(failure, retryDelay);
    } finally {
      releaseReference();
    }
  }

  private static boolean hasCode(RocksDBException error, Status.Code code) {
    return error.getStatus() != null && error.getStatus().getCode() == code;
  }

  /** Returns the exception to throw. A write reports the corruption that a compaction has found. */
  StoreException recordWriteFailure(String operation, RocksDBException cause) {
    return hasCode(cause, Status.Code.Corruption)
        ? recordReadFailure(operation, cause)
        : new StoreException(operation, cause);
  }

  Optional<String> findCorruption() {
    return Optional.ofNullable(corruption.get());
  }

  /** Takes a reference, unless the database is already closed. */
  boolean tryRetain() {
    return referenceCount.updateAndGet(count -> count == 0 ? 0 : count + 1) != 0;
  }

  /** Makes the last {@link #releaseReference} delete the files. */
  void markObsolete() {
    obsolete = true;
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() != 0) {
      return;
    }
    WRITE_BUFFERS.removeDatabase(this);
    rocksDb.close();
    if (obsolete) {
      try {
        DurableFiles.deleteTree(directory);
      } catch (IOException e) {
        throw new StoreException("deleting " + directory, e);
      }
    }
  }
}
