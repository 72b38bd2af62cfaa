package io.wimbrel.testkit.checker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.ChunksRemoved;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.HostTrafficSampled;
import io.wimbrel.protocol.v1.ResourcesSampled;
import io.wimbrel.protocol.v1.ScenarioHostsAdded;
import io.wimbrel.protocol.v1.ShardChange;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pieces have 100 bytes, and every host's link carries 100 bytes per second. */
final class OutageReportTest {
  private final TestHistory history;

  OutageReportTest(@TempDir Path directory) {
    history = new TestHistory(directory);
    var hosts = ScenarioHostsAdded.newBuilder().setProcessName("host-0");
    for (int hostId : TestHistory.listRange(1, TestHistory.HOST_COUNT)) {
      hosts.addHostIds(hostId).addAddresses("localhost:" + hostId).addBandwidthsMbit(0.0008);
    }
    history.addEvent("runner", hosts);
  }

  @Test
  void followsEachChunkAndNamesWhyTheLastWasLast() {
    TestHistory.listRange(1, 4).forEach(chunkId -> history.addChunk(chunkId, 30));
    history.startHostFault("hosts_offline", 1, 11);
    history.advanceTime(2);
    history.commitOnline(1, 11, false);
    history.commitChange(
        ShardChange.newBuilder()
            .setChunksRemoved(ChunksRemoved.newBuilder().addChunkIds(4).addChunkIndexes(4)));
    history.advanceTime(1);
    history.beginRepair(1, 19);
    history.beginRepair(2, 19);
    int failedGrantId = history.beginRepair(3, 19);
    history.advanceTime(1);
    history.replacePieces(1, 0, 0);
    history.replacePieces(2, 0, 1);
    history.endGrant(failedGrantId, GrantOutcome.GRANT_OUTCOME_FAILED);
    history.advanceTime(5);
    history.beginRepair(3, 19);
    history.advanceTime(1);
    history.replacePieces(3, 0, 1);

    OutageReport outage = getOutage();
    assertThat(outage.chunks().phases())
        .containsEntry("known", new OutageReport.Percentiles(3, 2.0, 2.0, 2.0))
        .containsEntry("granted", new OutageReport.Percentiles(3, 3.0, 3.0, 3.0))
        .containsEntry("safe", new OutageReport.Percentiles(3, 4.0, 10.0, 10.0))
        .containsEntry("grant_to_stored", new OutageReport.Percentiles(3, 1.0, 7.0, 7.0));
    assertThat(outage.chunks().countsByBuiltPieces()).isEqualTo(Map.of(1, 1L, 2, 2L));
    assertThat(outage.chunks().tailCauses()).isEqualTo(Map.of("retry", 1L));
    assertThat(outage.chunks().last().getFirst())
        .isEqualTo(
            new OutageReport.LateChunk(0, "3", 19, "retry", 2.0, 3.0, 10.0, 10.0, 2, "worker-0"));
    assertThat(outage.safety()).isEqualTo(new OutageReport.Milestone(10, 0, 0, 5));
    assertThat(outage.fullHealth()).isNull();
    assertThat(outage.chunkSecondsAtRisk()).isEqualTo(2 + 4 + 4 + 10);
  }

  @Test
  void includesAChunkThatALaterFaultPutsAtRisk() {
    history.addChunk(1, 20);
    history.addChunk(2, 21);
    history.startHostFault("hosts_offline", 1, 1);
    history.commitOnline(1, 1, false);
    history.advanceTime(1);
    history.startHostFault("churn", 21, 21);
    history.beginRepair(1, 19);
    history.replacePieces(1, 0, 0);
    history.advanceTime(1);
    OutageReport outage = getOutage();
    assertThat(outage.chunksAtRisk()).isEqualTo(1);
    assertThat(outage.chunks().phases())
        .containsEntry("safe", new OutageReport.Percentiles(2, 1.0, null, null));
    assertThat(outage.safety()).isNull();
  }

  @Test
  void blamesALaterFaultForAChunkThatIsAtRiskAgain() {
    history.addChunk(1, 20);
    history.addChunk(2, 20);
    history.addChunk(3, 20);
    history.startHostFault("hosts_offline", 1, 1);
    history.commitOnline(1, 1, false);
    TestHistory.listRange(1, 3).forEach(chunkId -> history.beginRepair(chunkId, 19));
    history.advanceTime(1);
    history.replacePieces(1, 0, 0);
    history.changePiece(HostPiecesChanged.Change.STORED, 2, 20, 51);
    history.commitReplacement(2, 1L << 20, List.of(51));
    history.advanceTime(5);
    history.startHostFault("churn", 31, 31);
    history.replacePieces(3, 21, 21);
    history.advanceTime(1);
    history.replacePieces(1, 21, 21);
    OutageReport.LateChunk last = getOutage().chunks().last().getFirst();
    assertThat(last.chunkId()).isEqualTo("1");
    assertThat(last.cause()).isEqualTo("later_fault");
  }

  @Test
  void measuresLinksAndProcessesBetweenOutageAndSafety() {
    history.addChunk(1, 29);
    history.addEvent("host-0", createTraffic(7777, 7777));
    history.startHostFault("hosts_offline", 1, 10);
    history.commitOnline(1, 10, false);
    history.beginRepair(1, 19);
    history.advanceTime(2);
    history.addEvent("host-0", createTraffic(4000, 1000));
    history.replacePieces(1, 0, 0);
    history.advanceTime(2);
    history.addEvent(
        "worker-0",
        ResourcesSampled.newBuilder()
            .setIntervalNs(4 * Times.SECOND)
            .setProcessCpuMs(6000)
            .setMachineDiskBusyMs(1000));
    history.addEvent("host-0", createTraffic(7777, 7777));

    OutageReport outage = getOutage();
    assertThat(outage.safety()).isEqualTo(new OutageReport.Milestone(2, 4000, 1000, 1));
    Usage.LinkClass links = outage.usage().links().getFirst();
    assertThat(links.hostCount()).isEqualTo(50);
    assertThat(links.uplinkPercent()).isEqualTo(40);
    assertThat(links.downlinkPercent()).isEqualTo(10);
    assertThat(links.uplinkPercentSeries().subList(0, 8)).containsOnly(40.0);
    Usage.Group workers = outage.usage().roles().getFirst();
    assertThat(workers.name()).isEqualTo("worker");
    assertThat(workers.cores()).isEqualTo(1.5);
    assertThat(workers.machineDiskPercent()).isEqualTo(25);
  }

  @Test
  void limitsTheTimeByTheCodeOfEachChunkAfterTheDetection() {
    addCompleteChunk(1, ChunkCode.CHUNK_CODE_REED_SOLOMON);
    addCompleteChunk(2, ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    history.startHostFault("hosts_offline", 1, 12);
    history.advanceTime(1.5);
    history.commitOnline(1, 12, false);
    // The 18 sources send 10 pieces of the first chunk, and 17 times 2/9 of the second.
    assertThat(requireNonNull(getOutage().planLimitS()))
        .isCloseTo(1.5 + (10 + 17 * 2 / 9.0) / 18, within(0.01));
  }

  @Test
  void requiresOnlyTheContributionsToAllStagesOfARepair() {
    addCompleteChunk(1, ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    repairToIndex(40);
    history.replacePieces(1, 1, 2);
    history.addEvent("host-0", HostTrafficSampled.newBuilder().setSentBytes(1000));
    // Three pieces need a third of 16 pieces, and their uploads.
    assertThat(history.assertViolations().traffic().wastedBytes()).isEqualTo(1000 - 533 - 300);
  }

  @Test
  void acceptsSpareIndexesOfTheProductMatrixCode() {
    addCompleteChunk(1, ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    repairToIndex(48);
    assertThat(getOutage().safety()).isNotNull();
  }

  @Test
  void rejectsAnIndexBeyondTheSpares() {
    addCompleteChunk(1, ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    repairToIndex(49);
    assertThatThrownBy(history::checkHistory).hasMessageContaining("piece index out of range");
  }

  @Test
  void rejectsSpareIndexesOfTheReedSolomonCode() {
    addCompleteChunk(1, ChunkCode.CHUNK_CODE_REED_SOLOMON);
    repairToIndex(40);
    assertThatThrownBy(history::checkHistory).hasMessageContaining("piece index out of range");
  }

  private void repairToIndex(int pieceIndex) {
    history.startHostFault("hosts_offline", 1, 11);
    history.commitOnline(1, 11, false);
    history.beginRepair(1, 19);
    history.changePiece(HostPiecesChanged.Change.STORED, 1, pieceIndex, 31);
    history.commitReplacement(1, 1L << pieceIndex, List.of(31));
  }

  private void addCompleteChunk(int chunkId, ChunkCode code) {
    history.changePieces(HostPiecesChanged.Change.STORED, chunkId, 30);
    history.commitChange(
        ShardChange.newBuilder()
            .setChunksAdded(
                ChunksAdded.newBuilder()
                    .addChunkIds(chunkId)
                    .addChunkIndexes(chunkId)
                    .addCodes(code)
                    .addAllHostIds(TestHistory.listRange(1, 30))));
  }

  private static HostTrafficSampled.Builder createTraffic(long sentBytes, long receivedBytes) {
    return HostTrafficSampled.newBuilder()
        .addHostPorts(20)
        .addHostSentBytes(sentBytes)
        .addHostReceivedBytes(receivedBytes);
  }

  private OutageReport getOutage() {
    return history.assertViolations().outages().getFirst();
  }
}
