package io.wimbrel.metadata.store;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/**
 * A consistent view of a store. It stays valid after the store is replaced or closed. Threads may
 * read it concurrently, but all reads must end before it is closed.
 */
public final class StoreSnapshot extends DatabaseReader implements AutoCloseable {
  private final Database database;
  private final Snapshot snapshot;
  private boolean closed;

  /** Takes ownership of one reference to database. */
  StoreSnapshot(Database database, Map<ReadPurpose, LongAdder> readCounts) {
    super(readCounts, new ReadOptions());
    this.database = database;
    snapshot = database.getRocksDb().getSnapshot();
    readOptions.setSnapshot(snapshot);
  }

  @Override
  Database retainDatabase() {
    if (closed || !database.tryRetain()) {
      throw new IllegalStateException("the store snapshot is closed");
    }
    return database;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      readOptions.close();
      database.getRocksDb().releaseSnapshot(snapshot);
      database.releaseReference();
    }
  }
}
