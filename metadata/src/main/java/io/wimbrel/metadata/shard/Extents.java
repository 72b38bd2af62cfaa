package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.Extent;
import java.util.List;
import java.util.stream.IntStream;

/** Arithmetic on extents. */
final class Extents {
  static final int MAX_CHUNK_COUNT = 64;

  private Extents() {}

  static int countChunks(List<Extent> extents) {
    return extents.stream().mapToInt(Extent::getChunkCount).sum();
  }

  static long countBytes(Extent extent) {
    return (extent.getChunkCount() - 1L) * extent.getChunkLength() + extent.getLastChunkLength();
  }

  static int[] listChunkIndexes(Extent extent) {
    int firstIndex = extent.getFirstChunkIndex();
    return IntStream.range(firstIndex, firstIndex + extent.getChunkCount()).toArray();
  }
}
