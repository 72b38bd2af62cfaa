package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Histories in which a worker reports success, and the only commit releases a surplus piece. */
final class ReleaseTest {
  private final TestHistory history;

  ReleaseTest(@TempDir Path directory) {
    history = new TestHistory(directory);
    history.addChunk(1, 30);
    history.commitOnline(1, 5, false);
    history.beginRepair(1, 25);
    history.changePiece(HostPiecesChanged.Change.STORED, 1, 30, 31);
    history.commitReplacement(1, 1L << 30, List.of(31));
    history.commitOnline(1, 5, true);
  }

  @Test
  void rejectsSuccessIfOnlyCollectionCanHaveReleased() {
    releasePieceAndFinishRepair(history.beginRepair(1, 30));
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void acceptsSuccessIfHostIsDraining() {
    commitDraining(true);
    releasePieceAndFinishRepair(history.beginRepair(1, 30));
    history.assertViolations();
  }

  @Test
  void acceptsSuccessIfDrainWasCancelledAfterGrant() {
    commitDraining(true);
    int grantId = history.beginRepair(1, 30);
    commitDraining(false);
    releasePieceAndFinishRepair(grantId);
    history.assertViolations();
  }

  @Test
  void rejectsSuccessIfDrainWasCancelledBeforeGrant() {
    commitDraining(true);
    commitDraining(false);
    releasePieceAndFinishRepair(history.beginRepair(1, 30));
    history.assertViolations(Rule.CONSISTENT_HISTORY);
  }

  @Test
  void acceptsSuccessIfProviderExceedsCap() {
    history.commitStatuses(1, 6, HostStatus.newBuilder().setOnline(true).setProviderId(1));
    releasePieceAndFinishRepair(history.beginRepair(1, 30));
    history.assertViolations();
  }

  private void commitDraining(boolean draining) {
    history.commitStatuses(1, 1, HostStatus.newBuilder().setOnline(true).setDraining(draining));
  }

  private void releasePieceAndFinishRepair(int grantId) {
    history.commitReplacement(1, 1, List.of(0));
    history.finishRepair(grantId);
  }
}
