package io.wimbrel.metadata.store;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares the write buffer memory of a process between its databases. RocksDB flushes only the
 * database that is being written when that memory runs out, so idle ones would keep it, and a busy
 * one would write many small tables. Thread-safe.
 */
final class WriteBuffers {
  static final long TOTAL_BYTES = 256L << 20;

  /** Below the 7/8 at which RocksDB starts to flush. */
  private static final long FLUSH_THRESHOLD_BYTES = TOTAL_BYTES * 3 / 4;

  private static final long CHECK_INTERVAL_BYTES = 1 << 20;

  private final Set<Database> databases = ConcurrentHashMap.newKeySet();
  private final AtomicLong uncheckedBytes = new AtomicLong();

  void addDatabase(Database database) {
    databases.add(database);
  }

  void removeDatabase(Database database) {
    databases.remove(database);
  }

  /** Starts to flush the largest buffer of another database than writer, if memory is scarce. */
  void recordWrite(Database writer, long byteCount) {
    if (uncheckedBytes.addAndGet(byteCount) < CHECK_INTERVAL_BYTES) {
      return;
    }
    uncheckedBytes.set(0);
    long totalBytes = 0;
    long largestBytes = 0;
    Database largest = null;
    for (Database database : databases) {
      long bufferBytes = database.getWriteBufferBytes();
      totalBytes += bufferBytes;
      if (!database.equals(writer) && bufferBytes > largestBytes) {
        largestBytes = bufferBytes;
        largest = database;
      }
    }
    if (totalBytes > FLUSH_THRESHOLD_BYTES && largest != null) {
      largest.startFlush();
    }
  }
}
