package io.wimbrel.testkit.checker;

import static io.wimbrel.protocol.v1.HostPiecesChanged.Change.STORED;
import static io.wimbrel.protocol.v1.HostPiecesChanged.Change.TRASHED;

import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The only target host of a safe chunk is recorded with defers_routine_repair. */
final class RepairDeferralTest {
  private static final int TARGET_HOST_ID = 26;
  private static final int FIRST_GARBAGE_CHUNK_ID = 100;

  private final TestHistory history;

  RepairDeferralTest(@TempDir Path directory) {
    history = new TestHistory(directory);
    history.addChunk(1, 25);
    history.startHostFault("hosts_full", 1, TARGET_HOST_ID - 1);
    history.startHostFault("hosts_full", TARGET_HOST_ID + 1, TestHistory.HOST_COUNT);
    history.commitStatuses(
        TARGET_HOST_ID,
        TARGET_HOST_ID,
        HostStatus.newBuilder().setOnline(true).setDefersRoutineRepair(true));
  }

  @ParameterizedTest
  @ValueSource(ints = {925, 949})
  void excusesStallBetweenTheFreeSpaceThresholds(int pieceCount) {
    changeTargetPieces(STORED, pieceCount);
    history.advanceTime(70);
    history.assertViolations();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 924})
  void rejectsStallWithFlagOnHostWithEnoughSpace(int pieceCount) {
    changeTargetPieces(STORED, pieceCount);
    history.advanceTime(31);
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void rejectsStallOfChunkAtRisk() {
    changeTargetPieces(STORED, 930);
    history.addChunk(2, 19);
    history.advanceTime(31);
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void rejectsStallWithStaleFlagAfterUploadsHaveUsedTheirShare() {
    changeTargetPieces(STORED, 950);
    history.advanceTime(41);
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void allowsTenSecondsToClearTheFlag() {
    changeTargetPieces(STORED, 950);
    history.advanceTime(39);
    history.assertViolations();
  }

  @Test
  void excusesStaleFlagWhileHostCannotBeProbed() {
    history.addEvent(
        "runner",
        ScenarioProcessFault.newBuilder()
            .setAction("process_partition")
            .addProcessNames("host-0")
            .addFromRoles("metadata")
            .setPhase(ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING));
    changeTargetPieces(STORED, 950);
    history.advanceTime(70);
    history.assertViolations();
  }

  @Test
  void countsTrashAsUsedSpace() {
    fillTrash();
    history.advanceTime(70);
    history.assertViolations();
  }

  @ParameterizedTest
  @EnumSource(names = {"EXPIRED", "DROPPED"})
  void rejectsStallWithStaleFlagAfterSpaceWasFreed(HostPiecesChanged.Change change) {
    fillTrash();
    changeTargetPieces(change, 10);
    history.advanceTime(41);
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void countsRewrittenPiecesOnce() {
    fillTrash();
    changeTargetPieces(HostPiecesChanged.Change.EXPIRED, 100);
    changeTargetPieces(STORED, 930);
    history.advanceTime(70);
    history.assertViolations();
  }

  @Test
  void rejectsStallWithStaleFlagAfterDiskWasReverted() {
    changeTargetPieces(STORED, 930);
    history.killProcesses("old", "host-0").run();
    history.changePieces(STORED, 1, 25);
    history.advanceTime(41);
    history.assertViolations(Rule.NO_STALL);
  }

  @Test
  void allowsForWritesThatKillLeftUnrecorded() {
    changeTargetPieces(STORED, 924);
    history.killProcesses("same", "host-0").run();
    history.advanceTime(70);
    history.assertViolations();
  }

  private void fillTrash() {
    changeTargetPieces(STORED, 930);
    history.commitFence();
    changeTargetPieces(TRASHED, 930);
  }

  /** Each piece takes 0.1% of the target host. */
  private void changeTargetPieces(HostPiecesChanged.Change change, int pieceCount) {
    for (int index = 0; index < pieceCount; index++) {
      history.changePiece(change, FIRST_GARBAGE_CHUNK_ID + index, 0, TARGET_HOST_ID);
    }
  }
}
