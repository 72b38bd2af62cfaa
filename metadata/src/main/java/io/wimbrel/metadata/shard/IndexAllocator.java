package io.wimbrel.metadata.shard;

import com.google.common.primitives.Ints;
import io.wimbrel.metadata.shard.v1.IndexSpace;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreBatch;
import java.util.Objects;

/**
 * Allocates extents of one index space. Freed extents go on one stored stack per extent size, so
 * allocation is deterministic, takes one read at most, and never splits a file's extents.
 */
final class IndexAllocator {
  private final StoreBatch batch;
  private final byte[] table;
  private final IndexSpace.Builder space;

  IndexAllocator(StoreBatch batch, byte[] table, IndexSpace.Builder space) {
    this.batch = batch;
    this.table = table;
    this.space = space;
  }

  /** Returns the first of indexCount consecutive unused indexes. */
  int allocateExtent(int indexCount) {
    int freeCount = getFreeCount(indexCount);
    if (freeCount == 0) {
      int firstIndex = space.getNextIndex();
      space.setNextIndex(Math.addExact(firstIndex, indexCount));
      return firstIndex;
    }
    byte[] key = ShardKeys.encodeKey(table, indexCount, freeCount - 1);
    byte[] value =
        Objects.requireNonNull(batch.getValue(ReadPurpose.CLIENT, key), "free extent row");
    batch.deleteKey(key);
    space.setFreeExtentCounts(indexCount - 1, freeCount - 1);
    return Ints.fromByteArray(value);
  }

  void freeExtent(int firstIndex, int indexCount) {
    while (space.getFreeExtentCountsCount() < indexCount) {
      space.addFreeExtentCounts(0);
    }
    int freeCount = getFreeCount(indexCount);
    batch.putValue(ShardKeys.encodeKey(table, indexCount, freeCount), Ints.toByteArray(firstIndex));
    space.setFreeExtentCounts(indexCount - 1, freeCount + 1);
  }

  private int getFreeCount(int indexCount) {
    return indexCount > space.getFreeExtentCountsCount()
        ? 0
        : space.getFreeExtentCounts(indexCount - 1);
  }
}
