package io.wimbrel.metadata.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes that commit atomically. Reads see the batch's own writes; a scan sees those made before it
 * began. A batch holds no native resources, so it can be abandoned. Not thread-safe.
 */
public final class StoreBatch implements StoreReader {
  /** Marks a deletion; compared by identity. */
  static final byte[] TOMBSTONE = {};

  private final MetadataStore store;
  private final NavigableMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);

  StoreBatch(MetadataStore store) {
    this.store = store;
  }

  /** The batch keeps both arrays, so the caller must not modify them. */
  public void putValue(byte[] key, byte[] value) {
    if (key.length == 0) {
      throw new IllegalArgumentException("key must not be empty");
    }
    writes.put(key, value);
  }

  public void deleteKey(byte[] key) {
    putValue(key, TOMBSTONE);
  }

  /** Returns whether the batch writes or deletes a key from firstKey to lastKey, inclusive. */
  public boolean hasWrites(byte[] firstKey, byte[] lastKey) {
    return !writes.subMap(firstKey, true, lastKey, true).isEmpty();
  }

  /** Writes the batch and appliedIndex atomically, and empties the batch for reuse. */
  public void commitBatch(long appliedIndex) {
    store.writeRecords(writes, appliedIndex);
    writes.clear();
  }

  @Override
  public byte @Nullable [] getValue(ReadPurpose purpose, byte[] key) {
    byte[] value = writes.get(key);
    if (value == null) {
      return store.getValue(purpose, key);
    }
    store.countReads(purpose, 1);
    return value == TOMBSTONE ? null : value;
  }

  @Override
  public List<byte @Nullable []> getValues(ReadPurpose purpose, List<byte[]> keys) {
    List<byte @Nullable []> values = new ArrayList<>(store.getValues(purpose, keys));
    for (int index = 0; index < keys.size(); index++) {
      byte[] value = writes.get(keys.get(index));
      if (value != null) {
        values.set(index, value == TOMBSTONE ? null : value);
      }
    }
    return values;
  }

  @Override
  public void scanForward(
      ReadPurpose purpose, byte[] prefix, byte[] startKey, RecordVisitor visitor) {
    byte[] endKey = DatabaseReader.getPrefixEnd(prefix);
    NavigableMap<byte[], byte[]> range =
        endKey == null ? writes.tailMap(prefix, true) : writes.subMap(prefix, true, endKey, false);
    // The copy lets the visitor write to this batch.
    NavigableMap<byte[], byte[]> pending = new TreeMap<>(range).tailMap(startKey, true);
    store.scanForward(
        purpose,
        prefix,
        startKey,
        (key, storedValue) -> {
          boolean overwritten = pending.containsKey(key);
          boolean proceed =
              drainWrites(purpose, pending.headMap(key, true), visitor)
                  && (overwritten || visitor.visitRecord(key, storedValue));
          if (!proceed) {
            pending.clear();
          }
          return proceed;
        });
    drainWrites(purpose, pending, visitor);
  }

  /** Visits and removes pending writes. Returns false if the visitor ended the scan. */
  private boolean drainWrites(
      ReadPurpose purpose, NavigableMap<byte[], byte[]> pending, RecordVisitor visitor) {
    for (var write = pending.pollFirstEntry(); write != null; write = pending.pollFirstEntry()) {
      if (write.getValue() != TOMBSTONE) {
        store.countReads(purpose, 1);
        if (!visitor.visitRecord(write.getKey(), write.getValue())) {
          return false;
        }
      }
    }
    return true;
  }
}
