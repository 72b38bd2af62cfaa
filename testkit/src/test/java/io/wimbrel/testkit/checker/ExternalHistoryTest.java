package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Histories of an external cluster, which contain requests and responses only. */
final class ExternalHistoryTest {
  private final TestHistory history;

  ExternalHistoryTest(@TempDir Path directory) {
    history = new TestHistory(directory, true);
  }

  @Test
  void acceptsSequentialOperations() {
    history.readFile(ClientCompleted.Outcome.NOT_FOUND, "");
    writeFile("a");
    history.readFile(ClientCompleted.Outcome.OK, "a");
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.DELETE, ""),
        ClientCompleted.Outcome.OK,
        "");
    history.readFile(ClientCompleted.Outcome.NOT_FOUND, "");
    history.readFile(ClientCompleted.Outcome.FAILED, "");
    history.assertViolations();
  }

  @Test
  void rejectsLostWrite() {
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.DELETE, ""),
        ClientCompleted.Outcome.OK,
        "");
    writeFile("a");
    history.readFile(ClientCompleted.Outcome.NOT_FOUND, "");
    history.assertViolations(Rule.EXACT_READ);
  }

  @Test
  void rejectsReadOfDeletedFile() {
    writeFile("a");
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.DELETE, ""),
        ClientCompleted.Outcome.OK,
        "");
    history.readFile(ClientCompleted.Outcome.OK, "a");
    history.assertViolations(Rule.EXACT_READ);
  }

  @Test
  void rejectsReturnToOlderValueAfterTimedOutWriteWasRead() {
    writeFile("a");
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.PUT, "b"),
        ClientCompleted.Outcome.FAILED,
        "");
    history.readFile(ClientCompleted.Outcome.OK, "b");
    history.readFile(ClientCompleted.Outcome.OK, "a");
    history.assertViolations(Rule.EXACT_READ);
  }

  private void writeFile(String contentHash) {
    history.completeOperation(
        history.invokeOperation(ClientInvoked.Operation.PUT, contentHash),
        ClientCompleted.Outcome.OK,
        "");
  }
}
