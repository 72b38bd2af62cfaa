package io.wimbrel.metadata.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads records, ordered by unsigned key bytes. Each record is counted against a purpose. */
public interface StoreReader {
  /** Receives the records of a scan. */
  @FunctionalInterface
  interface RecordVisitor {
    /** Returns false to end the scan. */
    boolean visitRecord(byte[] key, byte[] value);
  }

  byte @Nullable [] getValue(ReadPurpose purpose, byte[] key);

  /** Returns one value per key, null where the key is absent. */
  List<byte @Nullable []> getValues(ReadPurpose purpose, List<byte[]> keys);

  /** Visits, in ascending order, the keys that start with prefix and are at least startKey. */
  void scanForward(ReadPurpose purpose, byte[] prefix, byte[] startKey, RecordVisitor visitor);

  default void scanPrefix(ReadPurpose purpose, byte[] prefix, RecordVisitor visitor) {
    scanForward(purpose, prefix, prefix, visitor);
  }
}
