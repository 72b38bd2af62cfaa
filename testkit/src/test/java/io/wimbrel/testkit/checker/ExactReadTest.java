package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid and invalid histories for exact_read and linearizability. */
final class ExactReadTest {
  private final TestHistory history;

  ExactReadTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void rejectsContentThatWasNeverWritten() {
    saveFile("a", 1);
    history.readFile(ClientCompleted.Outcome.OK, "x");
    history.assertViolations(Rule.EXACT_READ);
  }

  @Test
  void rejectsStaleRead() {
    saveFile("a", 1);
    saveFile("b", 2);
    history.readFile(ClientCompleted.Outcome.OK, "a");
    history.assertViolations(Rule.EXACT_READ);
  }

  @Test
  void rejectsNotFoundForSavedFile() {
    saveFile("a", 1);
    history.readFile(ClientCompleted.Outcome.NOT_FOUND, "");
    history.assertViolations(Rule.EXACT_READ);
  }

  @Test
  void acceptsEitherVersionDuringOverwrite() {
    saveFile("a", 1);
    int firstReadId = history.invokeOperation(ClientInvoked.Operation.GET, "");
    int secondReadId = history.invokeOperation(ClientInvoked.Operation.GET, "");
    saveFile("b", 2);
    history.completeOperation(firstReadId, ClientCompleted.Outcome.OK, "b");
    history.completeOperation(secondReadId, ClientCompleted.Outcome.OK, "a");
    history.assertViolations();
  }

  @Test
  void acceptsWriteThatAConcurrentOneSuperseded() {
    int writeId = history.invokeOperation(ClientInvoked.Operation.PUT, "a");
    saveFile("b", 1);
    history.supersedeWrite("a");
    history.completeOperation(writeId, ClientCompleted.Outcome.OK, "");

    history.assertViolations();
  }

  @Test
  void rejectsWriteThatAnEarlierOneSuperseded() {
    saveFile("b", 1);
    int writeId = history.invokeOperation(ClientInvoked.Operation.PUT, "a");
    history.supersedeWrite("a");
    history.completeOperation(writeId, ClientCompleted.Outcome.OK, "");

    history.assertViolations(Rule.DURABLE_UPLOAD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsWriteThatADeletionSupersededOnlyIfThatCommittedMeanwhile(boolean concurrent) {
    int deletionId = history.invokeOperation(ClientInvoked.Operation.DELETE, "");
    if (!concurrent) {
      saveFile("b", 1);
      history.commitDeletion();
    }
    int writeId = history.invokeOperation(ClientInvoked.Operation.PUT, "a");
    if (concurrent) {
      history.commitDeletionOfAbsentKey();
    }
    history.supersedeWrite("a");
    history.completeOperation(writeId, ClientCompleted.Outcome.OK, "");
    history.completeOperation(deletionId, ClientCompleted.Outcome.OK, "");

    history.assertViolations(concurrent ? new Rule[0] : new Rule[] {Rule.DURABLE_UPLOAD});
  }

  @Test
  void acceptsTimedOutWritesThatApplyLaterOrNever() {
    Runnable restart = history.killProcesses("same", "gateway-0");
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.PUT, "late"),
        ClientCompleted.Outcome.FAILED,
        "");
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.PUT, "never"),
        ClientCompleted.Outcome.FAILED,
        "");
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.DELETE, ""),
        ClientCompleted.Outcome.FAILED,
        "");
    restart.run();
    saveFile("a", 1);
    history.readFile(ClientCompleted.Outcome.OK, "a");
    history.addChunk(2, 30);
    history.commitFile("late", 2);
    history.readFile(ClientCompleted.Outcome.OK, "late");
    history.commitDeletion();
    history.readFile(ClientCompleted.Outcome.NOT_FOUND, "");
    history.assertViolations();
  }

  @Test
  void rejectsReadOfUncommittedWrite() {
    history.killProcesses("same", "gateway-0");
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.PUT, "a"),
        ClientCompleted.Outcome.FAILED,
        "");
    history.readFile(ClientCompleted.Outcome.OK, "a");
    history.assertViolations(Rule.EXACT_READ);
  }

  private void saveFile(String contentHash, int chunkId) {
    history.addChunk(chunkId, 30);
    history.putFile(contentHash, chunkId);
  }
}
