package io.wimbrel.metadata.store;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;

/** The read operations of the store and of its snapshots. */
abstract class DatabaseReader implements StoreReader {
  /** The empty key is reserved for the format version and the applied index. */
  static final byte[] HEADER_KEY = {};

  // A reader exists before any other user of RocksDB, including the Raft log.
  static {
    RocksDbLibrary.loadLibrary();
  }

  final Map<ReadPurpose, LongAdder> readCounts;
  final ReadOptions readOptions;

  DatabaseReader(Map<ReadPurpose, LongAdder> readCounts, ReadOptions readOptions) {
    this.readCounts = readCounts;
    this.readOptions = readOptions;
  }

  /** Returns the database with a reference that the caller releases. */
  abstract Database retainDatabase();

  /** Returns the log index of the last batch that this reader sees; 0 before the first. */
  public long getAppliedIndex() {
    byte[] header = readValue(HEADER_KEY);
    return header == null ? 0 : Longs.fromByteArray(header);
  }

  @Override
  public byte @Nullable [] getValue(ReadPurpose purpose, byte[] key) {
    countReads(purpose, 1);
    return readValue(key);
  }

  @Override
  public List<byte @Nullable []> getValues(ReadPurpose purpose, List<byte[]> keys) {
    if (keys.isEmpty()) {
      return List.of();
    }
    countReads(purpose, keys.size());
    Database database = retainDatabase();
    try {
      List<byte @Nullable []> values =
          new ArrayList<>(database.getRocksDb().multiGetAsList(readOptions, keys));
      for (int index = 0; index < keys.size(); index++) {
        // multiGetAsList also returns null after a checksum or I/O error, for which get throws.
        if (values.get(index) == null) {
          values.set(index, database.getRocksDb().get(readOptions, keys.get(index)));
        }
      }
      return values;
    } catch (RocksDBException e) {
      throw database.recordReadFailure("reading " + keys.size() + " metadata records", e);
    } finally {
      database.releaseReference();
    }
  }

  @Override
  public void scanForward(
      ReadPurpose purpose, byte[] prefix, byte[] startKey, RecordVisitor visitor) {
    byte[] endKey = getPrefixEnd(prefix);
    long recordCount = 0;
    Database database = retainDatabase();
    // The bounds keep the iterator from stepping over tombstones outside the prefix.
    try (var lowerBound = new Slice(prefix.length == 0 ? new byte[1] : prefix);
        var upperBound = endKey == null ? null : new Slice(endKey);
        var options = new ReadOptions(readOptions).setIterateLowerBound(lowerBound);
        var iterator =
            database
                .getRocksDb()
                .newIterator(
                    upperBound == null ? options : options.setIterateUpperBound(upperBound))) {
      for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
        recordCount++;
        if (!visitor.visitRecord(iterator.key(), iterator.value())) {
          return;
        }
      }
      // An I/O error also invalidates the iterator, and must not pass for the end of the range.
      iterator.status();
    } catch (RocksDBException e) {
      throw database.recordReadFailure("scanning metadata records", e);
    } finally {
      countReads(purpose, recordCount);
      database.releaseReference();
    }
  }

  byte @Nullable [] readValue(byte[] key) {
    Database database = retainDatabase();
    try {
      return database.getRocksDb().get(readOptions, key);
    } catch (RocksDBException e) {
      throw database.recordReadFailure("reading a metadata record", e);
    } finally {
      database.releaseReference();
    }
  }

  void countReads(ReadPurpose purpose, long recordCount) {
    readCounts.computeIfAbsent(purpose, _ -> new LongAdder()).add(recordCount);
  }

  /** Returns the least key above every key that starts with prefix, or null if there is none. */
  static byte @Nullable [] getPrefixEnd(byte[] prefix) {
    for (int index = prefix.length - 1; index >= 0; index--) {
      if (prefix[index] != (byte) 0xff) {
        byte[] endKey = Arrays.copyOf(prefix, index + 1);
        endKey[index]++;
        return endKey;
      }
    }
    return null;
  }
}
