package io.wimbrel.metadata.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

class DatabaseTest {
  private static final int ROW_COUNT = 12_000;
  private static final int BLOCK_BYTES = 4096;

  /** Keys that differ only at their end make an index of 1 KiB per block. */
  @Test
  void readsLittleForRepeatedLookupAmongLongKeys(@TempDir Path directory) throws Exception {
    RocksDbLibrary.loadLibrary();
    var database = new Database(directory);
    try (var unlogged = new WriteOptions().setDisableWAL(true);
        var compaction =
            new CompactRangeOptions()
                .setBottommostLevelCompaction(
                    CompactRangeOptions.BottommostLevelCompaction.kForce)) {
      RocksDB rocksDb = database.getRocksDb();
      for (int index = 0; index < ROW_COUNT; index++) {
        rocksDb.put(unlogged, createKey(index), new byte[BLOCK_BYTES]);
      }
      rocksDb.compactRange(rocksDb.getDefaultColumnFamily(), null, null, compaction);
      assertThat(rocksDb.get(createKey(0))).hasSize(BLOCK_BYTES);

      rocksDb.setPerfLevel(PerfLevel.ENABLE_COUNT);
      rocksDb.getPerfContext().reset();
      for (int index = 0; index < 10; index++) {
        assertThat(rocksDb.get(createKey(index))).hasSize(BLOCK_BYTES);
      }

      assertThat(rocksDb.getPerfContext().getIndexBlockReadCount()).isLessThan(5);
    } finally {
      database.releaseReference();
    }
  }

  @Test
  void idleDatabasesLeaveABusyOneItsWholeWriteBuffer(@TempDir Path directory) throws Exception {
    RocksDbLibrary.loadLibrary();
    List<Database> databases = new ArrayList<>();
    try {
      for (int index = 0; index < 12; index++) {
        databases.add(new Database(directory.resolve("database-" + index)));
      }
      for (Database idle : databases.subList(1, 12)) {
        writeRows(idle, 19);
      }

      assertThat(writeRows(databases.getFirst(), 64)).isGreaterThan(28 << 20);
    } finally {
      databases.forEach(Database::releaseReference);
    }
  }

  /** Returns the largest size that the write buffer reached. */
  private static long writeRows(Database database, int totalMib) throws RocksDBException {
    long maxBufferBytes = 0;
    for (int index = 0; index < (totalMib << 20) / BLOCK_BYTES; index++) {
      try (var batch = new WriteBatch()) {
        batch.put(Ints.toByteArray(index), new byte[BLOCK_BYTES]);
        database.writeBatch(batch);
      }
      maxBufferBytes = Math.max(maxBufferBytes, database.getWriteBufferBytes());
    }
    return maxBufferBytes;
  }

  private static byte[] createKey(int index) {
    return ("/".repeat(1016) + (10_000_000 + index)).getBytes(UTF_8);
  }
}
