package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpaceCheckTest {
  @Test
  void alertsBeforeAnyHostRefusesUploads() {
    assertThat(SpaceCheck.findProblem(createHosts(40, 160), 0, 30)).isEmpty();
    assertThat(SpaceCheck.findProblem(createHosts(40, 140), 0, 30).orElseThrow()).startsWith("14%");
  }

  @Test
  void subtractsPendingRepairs() {
    assertThat(SpaceCheck.findProblem(createHosts(40, 300), 8000, 30).orElseThrow())
        .startsWith("10%");
  }

  @Test
  void alertsWhenFreeSpaceIsOnTooFewHosts() {
    List<HostRecord> hosts = new ArrayList<>(createHosts(29, 900));
    hosts.addAll(createHosts(11, 90));
    assertThat(SpaceCheck.findProblem(hosts, 0, 30).orElseThrow()).startsWith("11 of 40 hosts");
  }

  private static List<HostRecord> createHosts(int hostCount, long freeBytes) {
    return Collections.nCopies(
        hostCount,
        HostRecord.newBuilder()
            .setStatus(HostStatus.newBuilder().setOnline(true))
            .setStoredBytes(1000 - freeBytes)
            .setFreeBytes(freeBytes)
            .build());
  }
}
