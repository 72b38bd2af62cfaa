package io.wimbrel.health;

import java.util.stream.IntStream;

/**
 * Counts the changes of health since a {@link ShardHealth} was opened, apart from added and removed
 * chunks. Pieces beyond totalPieces do not count.
 */
public final class PieceTurnover {
  /** The lostCount omits pieces whose hosts have returned. */
  public record Counts(long lostCount, long rebuiltCount) {}

  private final ChunkStates chunks;
  private final int totalPieces;
  private long lostCount;
  private long rebuiltCount;

  PieceTurnover(ChunkStates chunks, int totalPieces) {
    this.chunks = chunks;
    this.totalPieces = totalPieces;
  }

  Counts getCounts() {
    return new Counts(lostCount, rebuiltCount);
  }

  /** Must be called before the chunk receives newState. */
  void countRecordChange(int chunkIndex, int newState) {
    int gain =
        Math.min(ChunkStates.getHealth(newState), totalPieces)
            - Math.min(chunks.getChunkHealth(chunkIndex), totalPieces);
    rebuiltCount += Math.max(0, gain);
    lostCount += Math.max(0, -gain);
  }

  /** Runs update, which applies host events. */
  void countHostEvents(Runnable update) {
    long liveCount = countLivePieces();
    update.run();
    lostCount += liveCount - countLivePieces();
  }

  private long countLivePieces() {
    long[] histogram = chunks.getHistogram(false);
    return IntStream.range(0, histogram.length)
        .mapToLong(health -> health * histogram[health])
        .sum();
  }
}
