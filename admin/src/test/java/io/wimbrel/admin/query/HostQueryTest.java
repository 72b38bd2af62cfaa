package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.HostRecord;
import org.junit.jupiter.api.Test;

class HostQueryTest {
  @Test
  void reportsThatHostDefersRoutineRepair() {
    var host = HostRecord.newBuilder();
    host.getStatusBuilder().setHostId(1).setOnline(true);
    assertThat(HostQuery.Row.fromRecord(host.build()).conditions()).hasToString("[online]");

    host.getStatusBuilder().setDefersRoutineRepair(true);
    assertThat(HostQuery.Row.fromRecord(host.build()).conditions())
        .hasToString("[online, defers_routine_repair]");
  }
}
