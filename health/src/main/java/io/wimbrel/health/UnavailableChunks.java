package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;

/**
 * The chunks with fewer than dataPieces live pieces, and those among them that can be read from
 * offline hosts. The tree does not schedule either kind. Queries scan the readable set, so the
 * caller keeps it small.
 */
final class UnavailableChunks {
  private final ChunkStates chunks;
  private final ChunkExclusions exclusions;
  private final int dataPieces;
  private final IntSet readable = new IntOpenHashSet();

  UnavailableChunks(ChunkStates chunks, ChunkExclusions exclusions, int dataPieces) {
    this.chunks = chunks;
    this.exclusions = exclusions;
    this.dataPieces = dataPieces;
  }

  void setReadable(int chunkIndex, boolean isReadable) {
    if (isReadable && isBelowDataPieces(chunkIndex)) {
      readable.add(chunkIndex);
    } else {
      readable.remove(chunkIndex);
    }
  }

  void clearReadable() {
    readable.clear();
  }

  boolean isReadable(int chunkIndex) {
    return readable.contains(chunkIndex)
        && isBelowDataPieces(chunkIndex)
        && !exclusions.isWithheld(chunkIndex);
  }

  /** Lists the readable chunks, least healthy first, and forgets those that have recovered. */
  List<ChunkHealth> listReadableChunks() {
    if (readable.isEmpty()) {
      return List.of();
    }
    readable.removeIf((int chunkIndex) -> !isReadable(chunkIndex));
    return readable
        .intStream()
        .mapToObj(chunkIndex -> new ChunkHealth(chunkIndex, chunks.getChunkHealth(chunkIndex)))
        .sorted(Comparator.comparingInt(ChunkHealth::health))
        .toList();
  }

  /** Lists the readable chunks that are not marked, least healthy first. */
  List<ChunkHealth> listSchedulableChunks(int maxCount, int maxHealth) {
    return readable.isEmpty()
        ? List.of()
        : listReadableChunks().stream()
            .filter(
                chunk -> chunk.health() <= maxHealth && !exclusions.isMarked(chunk.chunkIndex()))
            .limit(maxCount)
            .toList();
  }

  /** Returns the indexes, least healthy first, by a counting sort over the state bytes. */
  int[] listChunkIndexes() {
    long[] histogram = chunks.getHistogram(false);
    int[] offsets = new int[dataPieces + 1];
    for (int health = 0; health < dataPieces; health++) {
      offsets[health + 1] = Math.toIntExact(offsets[health] + histogram[health]);
    }
    int[] chunkIndexes = new int[offsets[dataPieces]];
    int remainingCount = chunkIndexes.length;
    for (int chunkIndex = 0; remainingCount > 0; chunkIndex++) {
      int health = chunks.getChunkHealth(chunkIndex);
      if (health < dataPieces) {
        chunkIndexes[offsets[health]++] = chunkIndex;
        remainingCount--;
      }
    }
    return chunkIndexes;
  }

  private boolean isBelowDataPieces(int chunkIndex) {
    return chunks.getChunkHealth(chunkIndex) < dataPieces;
  }
}
