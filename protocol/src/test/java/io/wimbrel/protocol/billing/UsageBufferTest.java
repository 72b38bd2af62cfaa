package io.wimbrel.protocol.billing;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.UsageKind;
import io.wimbrel.protocol.v1.UsageReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageBufferTest {
  private final UsageBuffer buffer = new UsageBuffer(UsageKind.USAGE_KIND_SUBSCRIBER, 1);

  @Test
  void repeatsReportUnchangedUntilAcknowledged() {
    addRead(0, 5, 1);
    UsageReport first = buffer.prepareReports().getFirst();
    addRead(0, 5, 1);
    addRead(0, 5, 1);
    addRead(1, 5, 2);
    List<UsageReport> reports = buffer.prepareReports();
    assertThat(reports).hasSize(2).contains(first);

    reports.forEach(buffer::acknowledgeReport);
    UsageReport second = buffer.prepareReports().getFirst();
    assertThat(second.getSequence()).isGreaterThan(first.getSequence());
    assertThat(second.getIncrements(0).getReadRequests()).isEqualTo(2);
    buffer.acknowledgeReport(first);
    assertThat(buffer.prepareReports()).containsExactly(second);
    buffer.acknowledgeReport(second);
    assertThat(buffer.isEmpty()).isTrue();
  }

  @Test
  void sendsOneDayInEachReport() {
    addRead(0, 5, 1);
    addRead(0, 6, 1);
    for (int expectedDay = 5; expectedDay <= 6; expectedDay++) {
      UsageReport report = buffer.prepareReports().getFirst();
      assertThat(report.getEpochDay()).isEqualTo(expectedDay);
      assertThat(report.getIncrementsList()).hasSize(1);
      buffer.acknowledgeReport(report);
    }
  }

  @Test
  void reportsEveryBusyIdInTurn() {
    int idCount = 3 * UsageBuffer.MAX_STEP_ROWS;
    for (int step = 0; step < 3; step++) {
      for (int id = 0; id < idCount; id++) {
        addRead(0, 5, id);
      }
      UsageReport report = buffer.prepareReports().getFirst();
      assertThat(report.getIncrementsList()).hasSize(UsageBuffer.MAX_STEP_ROWS);
      assertThat(report.getIncrements(0).getId()).isEqualTo(step * UsageBuffer.MAX_STEP_ROWS);
      assertThat(report.getIncrements(0).getReadRequests()).isEqualTo(step + 1);
      buffer.acknowledgeReport(report);
    }
  }

  private void addRead(int shardId, int epochDay, int id) {
    buffer.addUsage(shardId, epochDay, id, row -> row.setReadRequests(row.getReadRequests() + 1));
  }
}
