package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ScenarioRunEnded;
import io.wimbrel.testkit.history.HistoryEvent;

/** Counts the chunks that are lost at the end of the history, and the bad pieces after the run. */
final class LossCheck implements EventHandler {
  private final ClusterModel model;
  private final Findings findings;
  private long undetectedBadPieceCount;

  LossCheck(ClusterModel model, Findings findings) {
    this.model = model;
    this.findings = findings;
  }

  long getUndetectedBadPieceCount() {
    return undetectedBadPieceCount;
  }

  long countUnrecoverableChunks() {
    return model.listCommittedChunks().filter(chunk -> !model.isRecoverable(chunk)).count();
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ScenarioRunEnded) {
      undetectedBadPieceCount =
          model.listCommittedChunks().mapToLong(ChunkModel::countUndetectedBadPieces).sum();
    }
  }

  @Override
  public void finishHistory() {
    findings.countChecks(Rule.NO_LOSS, model.listCommittedChunks().count());
    for (ChunkModel chunk : model.lostChunks) {
      findings.addViolation(
          Rule.NO_LOSS,
          "%s was recoverable, and ends with %d valid pieces",
          chunk,
          chunk.durablePieceCount);
    }
  }
}
