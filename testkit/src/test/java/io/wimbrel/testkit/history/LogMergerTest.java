package io.wimbrel.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.ClockSampled;
import io.wimbrel.protocol.v1.ScenarioFinished;
import io.wimbrel.protocol.v1.ScenarioStarted;
import io.wimbrel.protocol.v1.ScenarioVerificationEnded;
import io.wimbrel.testkit.util.Waits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogMergerTest {
  private static final long NODE_CLOCK_OFFSET = -3_600_000_000_000L;

  @TempDir Path directory;

  private Path getNodeLog() {
    return directory.resolve("machine/worker-0.0.events");
  }

  /**
   * The runner records operations 1 and 3, and a node whose clock is an hour behind records 2 and
   * 4.
   */
  @BeforeEach
  void recordRun() throws IOException {
    recordRun(List.of());
  }

  private void recordRun(List<String> lostLogs) throws IOException {
    try (var runner = EventRecorder.open(directory, "runner");
        var node = EventRecorder.open(directory.resolve("machine"), "worker-0")) {
      runner.recordEvent(ScenarioStarted::getDefaultInstance);
      long runnerNanos = System.nanoTime();
      long nodeNanos = runnerNanos + NODE_CLOCK_OFFSET;
      node.recordEvent(() ->
          ClockSampled.newBuilder()
              .setSentNs(nodeNanos)
              .setRunnerNs(runnerNanos)
              .setReceivedNs(nodeNanos)
              .build());
      recordOperation(runner, 1);
      recordOperation(node, 2);
      recordOperation(runner, 3);
      runner.recordEvent(ScenarioVerificationEnded::getDefaultInstance);
      recordOperation(node, 4);
      runner.recordEvent(() ->
          ScenarioFinished.newBuilder()
              .addAllLostLogs(lostLogs)
              .putRemoteEventCounts("worker-0.0", node.getEventCount())
              .build());
    }
    shiftNodeTimes(NODE_CLOCK_OFFSET);
  }

  private void shiftNodeTimes(long shiftNanos) throws IOException {
    ByteBuffer log =
        ByteBuffer.wrap(Files.readAllBytes(getNodeLog())).order(ByteOrder.nativeOrder());
    for (int offset = EventLogFormat.FILE_HEADER_BYTES;
        offset < log.limit();
        offset += (int) EventLogFormat.alignSize(log.getInt(offset))) {
      int timeOffset = offset + EventLogFormat.TIME_OFFSET;
      log.putLong(timeOffset, log.getLong(timeOffset) + shiftNanos);
    }
    Files.write(getNodeLog(), log.array());
  }

  private static void recordOperation(EventRecorder recorder, long operationId) {
    Waits.sleepFor(Duration.ofMillis(1));
    recorder.recordEvent(() -> ClientInvoked.newBuilder().setOperationId(operationId).build());
  }

  private void mergeLogs() {
    LogMerger.mergeDistributedLogs(List.of(directory), directory.resolve("history.jsonl"));
  }

  @Test
  void ordersEventsByRunnerClockUntilVerificationEnds() {
    mergeLogs();
    var operationIds = new ArrayList<Long>();
    HistoryReader.readHistory(
        directory.resolve("history.jsonl"),
        event -> {
          if (event.message() instanceof ClientInvoked invoked) {
            operationIds.add(invoked.getOperationId());
          }
        });
    assertThat(operationIds).containsExactly(1L, 2L, 3L);
  }

  @Test
  void rejectsEventsFarFromAnyClockSample() throws IOException {
    shiftNodeTimes(-Duration.ofMinutes(20).toNanos());
    assertThatThrownBy(this::mergeLogs).hasMessageContaining("but the limit is 1000 ms");
  }

  @Test
  void rejectsMissingLog() throws IOException {
    Files.delete(getNodeLog());
    assertThatThrownBy(this::mergeLogs).hasMessageContaining("worker-0.0.events is missing");
  }

  @Test
  void rejectsTruncatedLog() throws IOException {
    Files.write(
        getNodeLog(),
        Arrays.copyOf(Files.readAllBytes(getNodeLog()), EventLogFormat.FILE_HEADER_BYTES));
    assertThatThrownBy(this::mergeLogs).hasMessageContaining("reported 3 events, but it holds 0");
  }

  @Test
  void endsLostLogWithFaultAfterItsLastCompleteEvent() throws IOException {
    Files.delete(getNodeLog());
    Files.delete(directory.resolve("runner.0.events"));
    recordRun(List.of("worker-0.0"));
    byte[] log = Files.readAllBytes(getNodeLog());
    Files.write(getNodeLog(), Arrays.copyOf(log, log.length - Long.BYTES));
    mergeLogs();
    var events = new ArrayList<HistoryEvent>();
    HistoryReader.readHistory(directory.resolve("history.jsonl"), "worker-0"::equals, events::add);
    assertThat(events)
        .map(event -> event.message().getDescriptorForType().getName())
        .containsExactly("ClockSampled", "ClientInvoked", "ScenarioProcessFault");
    assertThat(events).map(HistoryEvent::sequence).containsExactly(0L, 1L, 2L);
  }

  @Test
  void rejectsDuplicateLog() throws IOException {
    Files.copy(getNodeLog(), directory.resolve("worker-0.0.events"));
    assertThatThrownBy(this::mergeLogs).hasMessageContaining("logs of the same incarnation");
  }

  @Test
  void rejectsLogOfAnotherRun() throws IOException {
    byte[] earlierLog = Files.readAllBytes(getNodeLog());
    Files.delete(getNodeLog());
    Files.delete(directory.resolve("runner.0.events"));
    recordRun();
    Files.write(getNodeLog(), earlierLog);
    assertThatThrownBy(this::mergeLogs).hasMessageContaining("belongs to another run");
  }
}
