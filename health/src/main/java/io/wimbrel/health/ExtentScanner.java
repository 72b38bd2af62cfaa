package io.wimbrel.health;

/**
 * Computes the minima of a batch of extents. Most extents fit one word of states, and pass through
 * short loops without branches: the first overlaps its cache misses, and the compiler vectorizes
 * the reduction. Only the other extents are scanned one by one.
 */
final class ExtentScanner {
  static final int BATCH_SIZE = NodeTable.PAGE_SIZE;

  final int[] firstChunks = new int[BATCH_SIZE];

  /** An extent may be empty. */
  final int[] chunkCounts = new int[BATCH_SIZE];

  private final ChunkStates chunks;
  private final long[] words = new long[BATCH_SIZE];
  private final int[] minima = new int[BATCH_SIZE];
  private final int[] remainingIndexes = new int[BATCH_SIZE];

  ExtentScanner(ChunkStates chunks) {
    this.chunks = chunks;
  }

  /** Returns the packed minima of the batch, in an array that the next call overwrites. */
  int[] computeMinima() {
    loadWords();
    padWords();
    reduceWords();
    lookUpMinima();
    scanRemainingExtents(selectRemainingExtents());
    return minima;
  }

  private void loadWords() {
    for (int i = 0; i < BATCH_SIZE; i++) {
      words[i] = chunks.getWord(firstChunks[i]);
    }
  }

  private void padWords() {
    for (int i = 0; i < BATCH_SIZE; i++) {
      words[i] = ByteMinimum.padWord(words[i], Math.min(chunkCounts[i], Long.BYTES));
    }
  }

  private void reduceWords() {
    for (int i = 0; i < BATCH_SIZE; i++) {
      words[i] = ByteMinimum.reduceWord(words[i], words[i]);
    }
  }

  private void lookUpMinima() {
    for (int i = 0; i < BATCH_SIZE; i++) {
      minima[i] = chunks.getMinima((int) words[i] & 0xFF);
    }
  }

  /** Lists the extents whose minima do not follow from their word, and returns their count. */
  private int selectRemainingExtents() {
    int dataPieces = chunks.getDataPieces();
    int count = 0;
    for (int start = 0; start < BATCH_SIZE; start += Long.SIZE) {
      long mask = 0;
      for (int i = start; i < start + Long.SIZE; i++) {
        // Negative for a long extent, flags or unavailable chunks, or the end of a page.
        int signs =
            (Long.BYTES - chunkCounts[i])
                | ((int) words[i] - dataPieces)
                | (ChunkStates.LAST_WORD_OFFSET - (firstChunks[i] & (ChunkStates.PAGE_SIZE - 1)));
        mask |= (long) (signs >>> 31) << (i - start);
      }
      for (; mask != 0; mask &= mask - 1) {
        remainingIndexes[count++] = start + Long.numberOfTrailingZeros(mask);
      }
    }
    return count;
  }

  private void scanRemainingExtents(int count) {
    // The first loop only prefetches the end of each extent.
    for (int i = 0; i < count; i++) {
      int index = remainingIndexes[i];
      words[i] = chunks.getState(firstChunks[index] + chunkCounts[index] - 1);
    }
    for (int i = 0; i < count; i++) {
      int index = remainingIndexes[i];
      minima[index] = chunks.scanMinima(firstChunks[index], chunkCounts[index]);
    }
  }
}
