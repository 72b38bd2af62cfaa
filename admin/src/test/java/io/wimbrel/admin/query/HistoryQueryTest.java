package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.wimbrel.admin.query.HistoryQuery.IncidentRow;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.Incident;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryQueryTest {
  @Test
  void sharesOutcomeOnlyAmongIncidentsWithoutSafetyBetweenThem() {
    List<HistoryEntry> entries =
        List.of(
            createEntry(6, 600, 0, 0),
            createEntry(5, 500, 0, 600),
            createEntry(4, 400, 405, 450),
            createEntry(3, 300, 0, 400),
            createEntry(2, 200, 0, 300),
            createEntry(1, 100, 110, 200));

    assertThat(HistoryQuery.convertIncidents(entries))
        .extracting(
            IncidentRow::timeToSafetyS, IncidentRow::countedFromIncident, IncidentRow::endedAt)
        .containsExactly(
            tuple(null, 5, null),
            tuple(null, 5, null),
            tuple(205.0, 2, Instant.ofEpochSecond(450)),
            tuple(205.0, 2, Instant.ofEpochSecond(450)),
            tuple(205.0, 2, Instant.ofEpochSecond(450)),
            tuple(10.0, 1, Instant.ofEpochSecond(200)));
    assertThat(HistoryQuery.convertIncidents(entries))
        .map(IncidentRow::repairBytes)
        .containsExactly(10L, 20L, 10L, 20L, 30L, 10L);
  }

  private static HistoryEntry createEntry(int id, long startedAtS, long safeAtS, long endedAtS) {
    return HistoryEntry.newBuilder()
        .setId(id)
        .setIncident(
            Incident.newBuilder()
                .setStartedAtMs(startedAtS * 1000)
                .setSafeAtMs(safeAtS * 1000)
                .setEndedAtMs(endedAtS * 1000)
                .setRepairBytes(10))
        .build();
  }
}
