package io.wimbrel.testkit.checker;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.wimbrel.protocol.v1.ChunksRemoved;
import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.HostCorruptionEnded;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.ShardChange;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid and invalid histories for durable_upload. */
final class DurableUploadTest {
  private final TestHistory history;

  DurableUploadTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void acceptsUploadWithTwentyConfirmedPieces() {
    saveFile(20);
    assertTrue(
        requireNonNull(history.assertViolations().guarantees().get("durable_upload")).checked()
            > 0);
  }

  @Test
  void rejectsUploadWithNineteenPieces() {
    saveFile(19);
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsRecordedPiecesThatNoHostConfirmed() {
    history.changePieces(HostPiecesChanged.Change.STORED, 1, 22);
    history.commitChunk(1, TestHistory.listRange(1, 30));
    history.putFile("a", 1);
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsTwentyPiecesOnNineteenHosts() {
    history.changePieces(HostPiecesChanged.Change.STORED, 1, 19);
    history.changePiece(HostPiecesChanged.Change.STORED, 1, 19, 1);
    history.commitChunk(1, IntStream.range(0, 20).mapToObj(piece -> piece % 19 + 1).toList());
    history.putFile("a", 1);
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsSuccessBeforeCommit() {
    history.addChunk(1, 30);
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.PUT, "a"), ClientCompleted.Outcome.OK, "");
    history.commitFile("a", 1);
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsDeletionWithoutRequest() {
    saveFile(30);
    history.commitDeletion();
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsWriteAppliedTwice() {
    history.killProcesses("same", "gateway-0");
    history.addChunk(1, 30);
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.PUT, "a"),
        ClientCompleted.Outcome.FAILED,
        "");
    history.commitFile("a", 1);
    history.commitFile("a", 1);
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsRemovalOfReferencedChunk() {
    saveFile(30);
    history.commitChange(
        ShardChange.newBuilder()
            .setChunksRemoved(ChunksRemoved.newBuilder().addChunkIds(1).addChunkIndexes(1)));
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsReadErrorWithTenReachablePieces() {
    saveFile(30);
    history.startHostFault("hosts_offline", 1, 20);
    history.readFile(ClientCompleted.Outcome.FAILED, "");
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void acceptsReadErrorWithNinePiecesDuringPartOfTheRead() {
    saveFile(30);
    int readId = history.invokeOperation(ClientInvoked.Operation.GET, "");
    history.startHostFault("hosts_offline", 1, 21).run();
    history.completeOperation(readId, ClientCompleted.Outcome.FAILED, "");
    history.assertViolations();
  }

  @Test
  void acceptsReadErrorWithNineUncorruptedPieces() {
    saveFile(30);
    history.changePieces(HostPiecesChanged.Change.CORRUPTED, 1, 21);
    history.readFile(ClientCompleted.Outcome.FAILED, "");
    assertEquals(21, history.assertViolations().undetectedBadPieces());
  }

  @Test
  void rejectsReadErrorAfterCorruptionEnded() {
    saveFile(30);
    history.changePieces(HostPiecesChanged.Change.CORRUPTED, 1, 21);
    history.addEvent("host-0", HostCorruptionEnded.newBuilder().setDiskId(1));
    history.readFile(ClientCompleted.Outcome.FAILED, "");
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsReadErrorAfterCorruptionEndedWhileHostWasDown() {
    saveFile(30);
    Runnable endCorruption = history.startHostFault("hosts_corrupt", 1, 21);
    history.changePieces(HostPiecesChanged.Change.CORRUPTED, 1, 21);
    Runnable restart = history.killProcesses("same", "host-0");
    endCorruption.run();
    restart.run();
    history.advanceTime(1);
    history.readFile(ClientCompleted.Outcome.FAILED, "");
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsReadErrorWithOneMetadataNodeDown() {
    saveFile(30);
    history.killProcesses("same", "metadata-1");
    history.readFile(ClientCompleted.Outcome.FAILED, "");
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void rejectsReadErrorWithTwoOfFiveReplicasDown() {
    failReadWithTwoMetadataNodesDown(5);
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void acceptsReadErrorWithTwoNodesDownBeforeGroupsHaveFiveReplicas() {
    failReadWithTwoMetadataNodesDown(4);
    history.assertViolations();
  }

  @Test
  void rejectsReadErrorAfterRestartBesideRemovedReplica() {
    failReadAfterRestartBesideDeadReplica(21);
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void acceptsReadErrorAfterRestartBesideReplicaThatJustFailed() {
    failReadAfterRestartBesideDeadReplica(1);
    history.assertViolations();
  }

  private void failReadAfterRestartBesideDeadReplica(int restartDelaySeconds) {
    saveFile(30);
    history.killProcesses("same", "metadata-1");
    history.advanceTime(restartDelaySeconds);
    history.killProcesses("same", "metadata-2").run();
    history.advanceTime(11);
    history.readFile(ClientCompleted.Outcome.FAILED, "");
  }

  private void failReadWithTwoMetadataNodesDown(int replicaCount) {
    saveFile(30);
    history.replicateEntry(replicaCount);
    history.advanceTime(21);
    history.killProcesses("same", "metadata-1", "metadata-2");
    history.readFile(ClientCompleted.Outcome.FAILED, "");
  }

  @Test
  void acceptsReadErrorsWithoutGatewayHostsOrMetadataMajority() {
    saveFile(30);
    for (String[] processes :
        new String[][] {{"gateway-0"}, {"host-0"}, {"metadata-1", "metadata-2"}}) {
      Runnable restart = history.killProcesses("same", processes);
      history.readFile(ClientCompleted.Outcome.FAILED, "");
      restart.run();
    }
    history.assertViolations();
  }

  @Test
  void acceptsReadErrorWhenTheHostsOfADeletedFileFail() {
    int readId = deleteFileDuringRead();
    history.killProcesses("same", "host-0");
    history.completeOperation(readId, ClientCompleted.Outcome.FAILED, "");
    history.assertViolations();
  }

  @Test
  void acceptsReadErrorWhenADeletedFileLosesItsPieces() {
    int readId = deleteFileDuringRead();
    history.changePieces(HostPiecesChanged.Change.DROPPED, 1, 21);
    history.completeOperation(readId, ClientCompleted.Outcome.FAILED, "");
    history.assertViolations();
  }

  @Test
  void rejectsReadErrorOfACollectedFileWithTenReachableHosts() {
    int readId = deleteFileDuringRead();
    history.changePieces(HostPiecesChanged.Change.TRASHED, 1, 30);
    history.changePieces(HostPiecesChanged.Change.EXPIRED, 1, 30);
    history.startHostFault("hosts_offline", 1, 20);
    history.completeOperation(readId, ClientCompleted.Outcome.FAILED, "");
    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"host-0", "metadata-1,metadata-2"})
  void rejectsReadThatFailsLongAfterOutage(String processes) {
    failReadAfterKill(71, processes.split(","));

    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @Test
  void acceptsReadThatFailsSoonAfterOutage() {
    failReadAfterKill(59, "host-0");

    history.assertViolations();
  }

  @Test
  void acceptsLateTimeoutOfReadWhoseGatewayWasKilled() {
    failReadAfterKill(300, "gateway-0");

    history.assertViolations();
  }

  private void failReadAfterKill(int delaySeconds, String... processes) {
    saveFile(30);
    int readId = history.invokeOperation(ClientInvoked.Operation.GET, "");
    history.killProcesses("same", processes).run();
    history.advanceTime(delaySeconds);
    history.completeOperation(readId, ClientCompleted.Outcome.FAILED, "");
  }

  private int deleteFileDuringRead() {
    saveFile(30);
    int readId = history.invokeOperation(ClientInvoked.Operation.GET, "");
    int deleteId = history.invokeOperation(ClientInvoked.Operation.DELETE, "");
    history.commitDeletion();
    history.commitChange(
        ShardChange.newBuilder()
            .setChunksRemoved(ChunksRemoved.newBuilder().addChunkIds(1).addChunkIndexes(1)));
    history.completeOperation(deleteId, ClientCompleted.Outcome.OK, "");
    return readId;
  }

  private void saveFile(int health) {
    history.addChunk(1, health);
    history.putFile("a", 1);
  }
}
