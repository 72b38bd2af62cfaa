package io.wimbrel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.HostTrafficSampled;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The report's figures about links, from histories whose chunks have 1,000 bytes. */
final class FiguresTest {
  private final TestHistory history;
  private final Path historyFile;

  FiguresTest(@TempDir Path directory) {
    history = new TestHistory(directory);
    historyFile = directory.resolve("history.jsonl");
  }

  @Test
  void countsHostsMarkedOfflineWithoutARecentFault() {
    history.startHostFault("hosts_offline", 1, 1).run();
    history.advanceTime(11);
    history.startHostFault("hosts_offline", 2, 3).run();
    history.startHostFault("hosts_full", 4, 4);
    history.commitOnline(1, 5, false);
    history.killProcesses("same", "host-0");
    history.commitOnline(6, 9, false);
    assertThat(history.assertViolations().runningHostsMarkedOffline()).isEqualTo(3);
  }

  @Test
  void computesRiskAndLimitFromTheSurvivingLinks() {
    history.addChunk(1, 22);
    history.addChunk(2, 29);
    history.addChunk(3, 30);
    Runnable recovery = history.startHostFault("hosts_offline", 1, 10);
    history.advanceTime(4);
    recovery.run();
    history.advanceTime(5);
    CheckResult result = history.assertViolations();
    assertThat(result.chunkSecondsAtRisk()).isEqualTo(8);
    assertThat(result.outages())
        .extracting(OutageReport::atS, OutageReport::chunksAtRisk, OutageReport::limitS)
        .containsExactly(tuple(0.0, 2L, null));
    // 50 hosts of 10 bytes/s, and then one worker of 100 bytes/s.
    assertThat(computeLimitSeconds(new LinkRates(List.of("1-60:0.00008"), null))).isEqualTo(7);
    assertThat(computeLimitSeconds(new LinkRates(List.of("1-60:0.00008"), 0.0008))).isEqualTo(23);
  }

  @Test
  void namesAMalformedHostLink() {
    assertThatThrownBy(() -> new LinkRates(List.of("60-1:50"), null))
        .hasMessageContaining("FIRST_ID-LAST_ID:MBIT")
        .hasMessageContaining("60-1:50");
  }

  @Test
  void requiresOneDownloadForARepairInStages() {
    history.addChunk(1, 15);
    history.beginRepair(1, 15);
    history.replacePieces(1, 15, 21);
    history.replacePieces(1, 22, 29);
    history.addEvent(
        "host-0", HostTrafficSampled.newBuilder().setSentBytes(2000).setReceivedBytes(1600));
    assertThat(history.assertViolations().traffic())
        .isEqualTo(new CheckResult.Traffic(3600, 1100, 0, 0));
  }

  @Test
  void groupsReadsByTheStateAtTheirInvocation() {
    history.addChunk(1, 30);
    history.putFile("a", 1);
    int firstReadId = history.invokeOperation(ClientInvoked.Operation.GET, "");
    history.advanceTime(1);
    history.startHostFault("hosts_offline", 1, 5);
    history.completeOperation(firstReadId, ClientCompleted.Outcome.OK, "a");
    int secondReadId = history.invokeOperation(ClientInvoked.Operation.GET, "");
    history.advanceTime(0.25);
    history.addEvent(
        "runner",
        ClientCompleted.newBuilder()
            .setOperationId(secondReadId)
            .setOutcome(ClientCompleted.Outcome.FAILED)
            .setReceivedBytes(1));
    assertThat(history.assertViolations(Rule.DURABLE_UPLOAD).restores())
        .isEqualTo(
            new CheckResult.Restores(
                new CheckResult.Latency(1, 1, 1, 1),
                new CheckResult.Latency(1, 0.25, 0.25, 0.25),
                null,
                1,
                1));
  }

  private @Nullable Double computeLimitSeconds(LinkRates rates) {
    return HistoryChecker.checkHistory(historyFile, rates).outages().getFirst().limitS();
  }
}
