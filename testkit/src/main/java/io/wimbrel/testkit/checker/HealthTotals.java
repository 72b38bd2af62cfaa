package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ScenarioStarted;
import java.util.Arrays;

/** Counts the committed chunks of the cluster by state. */
final class HealthTotals {
  final long[] countsByActualHealth;

  /** Recoverable chunks whose actual health is below min_upload_pieces. */
  long unsafeCount;

  /** Recoverable chunks whose actual health is at or below the repair threshold. */
  long degradedCount;

  /** Chunks that are waiting or started and need repair according to the metadata. */
  long backlogCount;

  private final long[] waitingCountsByHealth;
  private final ScenarioStarted parameters;

  HealthTotals(ScenarioStarted parameters) {
    this.parameters = parameters;
    countsByActualHealth = new long[parameters.getTotalPieces() + 1];
    waitingCountsByHealth = new long[parameters.getTotalPieces() + 1];
  }

  /** Adds delta to every count that includes chunk. */
  void countChunk(ChunkModel chunk, int delta) {
    if (!chunk.committed) {
      return;
    }
    countsByActualHealth[chunk.actualHealth] += delta;
    // Killing a host process must not count as reaching safety by making chunks unrecoverable.
    if (chunk.onlinePieceCount >= parameters.getDataPieces()) {
      unsafeCount += isAtRisk(chunk) ? delta : 0;
      degradedCount += chunk.actualHealth <= parameters.getRepairThreshold() ? delta : 0;
    }
    backlogCount += chunk.needsRepair ? delta : 0;
    waitingCountsByHealth[chunk.recordedHealth] += chunk.isWaiting() ? delta : 0;
  }

  boolean isAtRisk(ChunkModel chunk) {
    return chunk.onlinePieceCount >= parameters.getDataPieces()
        && chunk.actualHealth < parameters.getMinUploadPieces();
  }

  long countWaitingChunks() {
    return countWaitingChunks(parameters.getTotalPieces());
  }

  long countWaitingChunks(int maxHealth) {
    return Arrays.stream(waitingCountsByHealth, 0, maxHealth + 1).sum();
  }
}
