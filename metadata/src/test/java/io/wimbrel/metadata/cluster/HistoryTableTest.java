package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.protocol.v1.HistoryEntries;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HistoryRequest;
import io.wimbrel.protocol.v1.Incident;
import io.wimbrel.protocol.v1.OperatorAction;
import io.wimbrel.raft.ReplicatedStateMachine;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTableTest {
  @TempDir Path directory;

  @Test
  void keepsOnlyNewestEntriesOfEachSeriesAcrossRestart() {
    int capacity = HistoryTable.getCapacity(HistoryEntry.ValueCase.INCIDENT);
    List<HistoryEntry> entries = new ArrayList<>(List.of(createAction(1)));
    IntStream.rangeClosed(1, capacity + 100).forEach(id -> entries.add(createIncident(id, id)));

    List<HistoryEntry> expected = new ArrayList<>(entries.subList(101, entries.size()).reversed());
    expected.add(createAction(1).toBuilder().setId(1).build());
    assertThat(writeAndReload(entries)).isEqualTo(expected);
  }

  @Test
  void updatesOnlyLastEntryAndLeavesNoGap() {
    assertThat(
            writeAndReload(
                List.of(
                    createIncident(1, 10),
                    createIncident(2, 20),
                    createIncident(2, 21),
                    createIncident(1, 11),
                    createIncident(4, 40))))
        .containsExactly(createIncident(2, 21), createIncident(1, 10));
  }

  @Test
  void recordsRetriedActionOnce() {
    assertThat(writeAndReload(List.of(createAction(1), createAction(2), createAction(1))))
        .map(entry -> entry.getAction().getTimeMs())
        .containsExactly(2L, 1L);
  }

  private List<HistoryEntry> writeAndReload(List<HistoryEntry> entries) {
    try (var stateMachine = new ClusterStateMachine(directory, 1, issued -> issued)) {
      var command =
          ClusterCommand.newBuilder()
              .setPutHistory(HistoryEntries.newBuilder().addAllEntries(entries));
      stateMachine.applyEntries(
          List.of(
              new ReplicatedStateMachine.Entry(1, ByteBuffer.wrap(command.build().toByteArray()))));
    }
    try (var stateMachine = new ClusterStateMachine(directory, 1, issued -> issued)) {
      return stateMachine
          .listHistory(
              HistoryRequest.newBuilder()
                  .addSeries(HistoryEntry.INCIDENT_FIELD_NUMBER)
                  .addSeries(HistoryEntry.ACTION_FIELD_NUMBER)
                  .setMaxEntries(Integer.MAX_VALUE)
                  .build())
          .getEntriesList();
    }
  }

  private static HistoryEntry createIncident(int id, long repairBytes) {
    return HistoryEntry.newBuilder()
        .setId(id)
        .setIncident(Incident.newBuilder().setRepairBytes(repairBytes))
        .build();
  }

  private static HistoryEntry createAction(long timeMs) {
    return HistoryEntry.newBuilder()
        .setAction(OperatorAction.newBuilder().setTimeMs(timeMs).setCommand("repair pause"))
        .build();
  }
}
