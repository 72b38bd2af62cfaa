package io.wimbrel.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioFinished;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ScenarioLoadingEnded;
import io.wimbrel.protocol.v1.ScenarioStarted;
import io.wimbrel.protocol.v1.StoredPiece;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  @TempDir Path directory;

  /** Records without end, and prints a line once 200,000 events are recorded. */
  static final class RecordingProcess {
    public static void main(String[] arguments) {
      var recorder = EventRecorder.open(Path.of(arguments[0]), "child");
      for (long id = 0; ; id++) {
        var event = ClientInvoked.newBuilder().setOperationId(id).build();
        recorder.recordEvent(() -> event);
        if (id == 200_000) {
          System.out.println("recorded");
        }
      }
    }
  }

  private List<HistoryEvent> mergeAndRead() {
    Path historyFile = directory.resolve("history.jsonl");
    LogMerger.mergeLocalLogs(directory, historyFile);
    var events = new ArrayList<HistoryEvent>();
    HistoryReader.readHistory(historyFile, events::add);
    return events;
  }

  @Test
  void preservesEveryFieldType() {
    List<Message> expectedMessages =
        List.of(
            ScenarioStarted.newBuilder().setName("é\n\"").setDurationS(0.25).build(),
            ScenarioLoadingEnded.getDefaultInstance(),
            HostChange.newBuilder().setOnline(false).build(),
            ScenarioHostFault.newBuilder()
                .setPhase(ScenarioFaultPhase.SCENARIO_FAULT_PHASE_ENDED)
                .addAllHostIds(List.of(1, 0, 7))
                .setTargetChunkId(Long.MIN_VALUE)
                .build(),
            NewChunk.newBuilder()
                .setSalt(ByteString.copyFrom(new byte[5 << 20]))
                .addPieces(StoredPiece.newBuilder().setHostId(3))
                .build(),
            ScenarioFinished.newBuilder().putIncarnationCounts("host-0", 2).build());
    try (var recorder = EventRecorder.open(directory, "runner")) {
      expectedMessages.forEach(message -> recorder.recordEvent(() -> message));
    }

    assertThat(mergeAndRead()).map(HistoryEvent::message).isEqualTo(expectedMessages);
  }

  @Test
  void mergesConcurrentIncarnationsInTimeOrder() {
    try (var first = EventRecorder.open(directory, "worker-0");
        var second = EventRecorder.open(directory, "worker-0")) {
      IntStream.range(0, 20_000)
          .parallel()
          .forEach(
              i -> (i % 2 == 0 ? first : second).recordEvent(ClientInvoked::getDefaultInstance));
    }

    List<HistoryEvent> events = mergeAndRead();

    assertThat(events).map(HistoryEvent::timeNanos).isSorted();
    long[] nextSequences = new long[2];
    events.forEach(e -> assertThat(e.sequence()).isEqualTo(nextSequences[e.incarnation()]++));
    assertThat(nextSequences).containsExactly(10_000, 10_000);
  }

  @Test
  void keepsRecordedEventsAfterSigkill() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                RecordingProcess.class.getName(),
                directory.toString())
            .start();
    try {
      assertThat(child.inputReader().readLine()).isEqualTo("recorded");
    } finally {
      child.destroyForcibly().waitFor();
    }

    assertThat(mergeAndRead())
        .hasSizeGreaterThan(200_000)
        .allMatch(e -> ((ClientInvoked) e.message()).getOperationId() == e.sequence());
  }

  @Test
  void rejectsHistoryWithMissingLine() throws Exception {
    try (var recorder = EventRecorder.open(directory, "runner")) {
      recorder.recordEvent(ScenarioLoadingEnded::getDefaultInstance);
    }
    mergeAndRead();
    Path historyFile = directory.resolve("history.jsonl");
    List<String> lines = Files.readAllLines(historyFile);
    List<String> expectedErrors = List.of("format_version", "event_count must be 0", "truncated");

    for (int lineIndex = 0; lineIndex < expectedErrors.size(); lineIndex++) {
      var remainingLines = new ArrayList<>(lines);
      remainingLines.remove(lineIndex);
      Files.write(historyFile, remainingLines);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> HistoryReader.readHistory(historyFile, _ -> {}))
          .withMessageContaining(expectedErrors.get(lineIndex));
    }
  }
}
