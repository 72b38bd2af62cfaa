package io.wimbrel.metadata.store;

import io.grpc.Status;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * One state machine's records, stored atomically with the index of the last applied log entry.
 * There is no write-ahead log: a crash rolls the store back to an earlier batch, and the Raft log
 * replays the rest. Storage failures throw {@link StoreException}; calls after {@link #close} throw
 * gRPC status UNAVAILABLE.
 *
 * <p>The store's directory holds numbered generations, of which the highest is current. Loading a
 * snapshot creates the next one with an atomic rename.
 *
 * <p>The empty key holds the applied index (8 bytes) and the format version (4 bytes), big-endian,
 * and is written with every batch. Each feature level above 1 adds one to that version.
 */
public final class MetadataStore extends DatabaseReader implements AutoCloseable {
  private static final Pattern DATABASE_FILE_NAME =
      Pattern.compile("CURRENT|(MANIFEST|OPTIONS)-\\d+|\\d+\\.(sst|log)");
  private static final ReadOptions READ_OPTIONS = new ReadOptions();

  private final Path directory;
  private final int formatVersion;
  private long generation;
  private volatile Database database;
  private volatile int featureLevel;
  private volatile boolean closed;

  private MetadataStore(Path directory, int formatVersion) throws IOException, RocksDBException {
    super(new ConcurrentHashMap<>(), READ_OPTIONS);
    this.directory = directory;
    this.formatVersion = formatVersion;
    DurableFiles.createDirectories(directory);
    for (Path entry : DurableFiles.listDirectory(directory)) {
      String name = entry.getFileName().toString();
      if (name.matches("generation-\\d+")) {
        generation = Math.max(generation, Long.parseLong(name.substring(name.indexOf('-') + 1)));
      }
    }
    Path current = getGenerationDirectory(generation);
    for (Path entry : DurableFiles.listDirectory(directory)) {
      if (entry.getFileName().toString().startsWith("generation-") && !entry.equals(current)) {
        DurableFiles.deleteTree(entry);
      }
    }
    database = openDatabase(current);
    featureLevel = readFeatureLevel(database);
  }

  /**
   * Opens or creates a store. formatVersion is the version of the caller's keys and values at
   * feature level 1; the caller must read every earlier version, and those of all supported levels.
   */
  public static MetadataStore open(Path directory, int formatVersion) {
    try {
      return new MetadataStore(directory, formatVersion);
    } catch (IOException | RocksDBException e) {
      throw new StoreException("opening the metadata store in " + directory, e);
    }
  }

  /** Returns the feature level of the records, including those of the uncommitted batch. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  /** Raises the level. The next batch stores it, after which older builds reject the store. */
  public void raiseFeatureLevel(int newLevel) {
    if (newLevel > featureLevel) {
      FeatureLevels.requireSupportedLevel("the log of " + directory, newLevel);
      featureLevel = newLevel;
    }
  }

  public StoreBatch createBatch() {
    return new StoreBatch(this);
  }

  /** Returns a consistent view of the committed batches, which the caller closes. */
  public StoreSnapshot openSnapshot() {
    return new StoreSnapshot(retainDatabase(), readCounts);
  }

  /** Returns the number of records read since the store was opened, by purpose name. */
  public Map<String, Long> getReadCounts() {
    Map<String, Long> counts = new TreeMap<>();
    readCounts.forEach((purpose, count) -> counts.put(purpose.toString(), count.sum()));
    return counts;
  }

  /** Creates snapshotDirectory with a synced checkpoint. The caller may then add its own files. */
  public void saveSnapshot(Path snapshotDirectory) throws IOException {
    Database current = retainDatabase();
    try (var checkpoint = Checkpoint.create(current.getRocksDb())) {
      checkpoint.createCheckpoint(snapshotDirectory.toAbsolutePath().toString());
    } catch (RocksDBException e) {
      throw new IOException("checkpoint to " + snapshotDirectory + " failed: " + e.getMessage(), e);
    } finally {
      current.releaseReference();
    }
  }

  /** Reads all of a saved snapshot, whose files are links to, or copies of, files of any age. */
  public void verifySnapshot(Path snapshotDirectory, long minAppliedIndex) {
    database.verifyCheckpoint(snapshotDirectory, minAppliedIndex);
  }

  /** Describes a read that has failed since the store was opened or loaded from a snapshot. */
  public Optional<String> findCorruption() {
    return database.findCorruption();
  }

  /**
   * Replaces all records with those of a saved snapshot, ignoring files that the caller added to
   * it. Reads in progress finish on the previous records.
   */
  public synchronized void loadSnapshot(Path snapshotDirectory) throws IOException {
    requireOpen();
    Path staging = directory.resolve("generation-staging");
    DurableFiles.deleteTree(staging);
    Files.createDirectory(staging);
    boolean linkable = Files.getFileStore(staging).equals(Files.getFileStore(snapshotDirectory));
    for (Path file : DurableFiles.listDirectory(snapshotDirectory)) {
      String name = file.getFileName().toString();
      if (linkable && name.endsWith(".sst")) {
        Files.createLink(staging.resolve(name), file);
      } else if (DATABASE_FILE_NAME.matcher(name).matches()) {
        Files.copy(file, staging.resolve(name));
      }
    }
    if (!Files.exists(staging.resolve("CURRENT"))) {
      throw new IOException("snapshot " + snapshotDirectory + " has no file named CURRENT");
    }
    DurableFiles.syncDirectoryContents(staging);
    Path next = getGenerationDirectory(generation + 1);
    Database previous = database;
    try {
      // Opening it first keeps a damaged or incompatible snapshot from replacing good records.
      openDatabase(staging).releaseReference();
      DurableFiles.renamePath(staging, next);
      generation++;
      database = openDatabase(next);
      featureLevel = readFeatureLevel(database);
    } catch (RocksDBException e) {
      throw new IOException("loading " + snapshotDirectory + " failed: " + e.getMessage(), e);
    }
    previous.markObsolete();
    previous.releaseReference();
  }

  /** The files are released once reads in progress and open snapshots have finished. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      database.releaseReference();
    }
  }

  void writeRecords(Map<byte[], byte[]> writes, long appliedIndex) {
    Database current = retainDatabase();
    try (var batch = new WriteBatch()) {
      var header = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
      int version = FeatureLevels.toFormatVersion(featureLevel, formatVersion);
      batch.put(HEADER_KEY, header.putLong(appliedIndex).putInt(version).array());
      for (var write : writes.entrySet()) {
        if (write.getValue() == StoreBatch.TOMBSTONE) {
          batch.delete(write.getKey());
        } else {
          batch.put(write.getKey(), write.getValue());
        }
      }
      current.writeBatch(batch);
    } catch (RocksDBException e) {
      throw current.recordWriteFailure("writing log index " + appliedIndex + " to " + directory, e);
    } finally {
      current.releaseReference();
    }
  }

  @Override
  Database retainDatabase() {
    while (true) {
      requireOpen();
      Database current = database;
      if (current.tryRetain()) {
        return current;
      }
    }
  }

  private void requireOpen() {
    if (closed) {
      throw Status.UNAVAILABLE.withDescription("the metadata store is closed").asRuntimeException();
    }
  }

  private Path getGenerationDirectory(long number) {
    return directory.resolve("generation-" + number);
  }

  private Database openDatabase(Path path) throws RocksDBException {
    var opened = new Database(path);
    try {
      FeatureLevels.requireSupportedLevel("the metadata in " + directory, readFeatureLevel(opened));
      return opened;
    } catch (RocksDBException | IllegalArgumentException e) {
      opened.releaseReference();
      throw e;
    }
  }

  private int readFeatureLevel(Database source) throws RocksDBException {
    byte[] header = source.getRocksDb().get(HEADER_KEY);
    int version = header == null ? formatVersion : ByteBuffer.wrap(header).getInt(Long.BYTES);
    return FeatureLevels.fromFormatVersion(version, formatVersion);
  }
}
