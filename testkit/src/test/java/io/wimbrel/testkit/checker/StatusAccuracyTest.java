package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ScenarioStatusReceived;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StatusAccuracyTest {
  private final TestHistory history;

  StatusAccuracyTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void rejectsSafeWithRecordedHealthOfNineteen() {
    history.addChunk(1, 30);
    history.commitOnline(1, 11, false);
    history.advanceTime(3);
    receiveStatus(true, 0);
    history.assertViolations(Rule.STATUS_ACCURACY);
  }

  @Test
  void acceptsSafeThatWasRequestedBeforeTheCommit() {
    history.addChunk(1, 30);
    history.commitOnline(1, 11, false);
    history.advanceTime(3);
    receiveStatus(true, 4);
    receiveStatus(false, 0);
    history.assertViolations();
  }

  @Test
  void rejectsSafeDuringUndetectedOutage() {
    history.addChunk(1, 30);
    history.startHostFault("hosts_offline", 1, 11);
    history.advanceTime(11);
    receiveStatus(true, 0);
    history.assertViolations(Rule.STATUS_ACCURACY);
  }

  @Test
  void rejectsSafeWhileHostProcessIsDown() {
    history.addChunk(1, 30);
    history.killProcesses("same", "host-0");
    history.advanceTime(11);
    receiveStatus(true, 0);
    history.assertViolations(Rule.STATUS_ACCURACY);
  }

  @Test
  void acceptsSafeDuringDetectionAndWithTwentyPieces() {
    history.addChunk(1, 30);
    history.startHostFault("hosts_offline", 1, 10);
    Runnable endOutage = history.startHostFault("hosts_offline", 11, 11);
    history.advanceTime(9);
    receiveStatus(true, 0);
    endOutage.run();
    history.advanceTime(9);
    receiveStatus(true, 0);
    history.assertViolations();
  }

  private void receiveStatus(boolean safe, int durationSeconds) {
    history.addEvent(
        "runner",
        ScenarioStatusReceived.newBuilder()
            .setSafe(safe)
            .setDurationNs(durationSeconds * Times.SECOND));
  }
}
