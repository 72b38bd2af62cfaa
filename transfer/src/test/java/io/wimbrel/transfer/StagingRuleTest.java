package io.wimbrel.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.fleet.HostTracker;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StagingRuleTest {
  private static final int HOST_COUNT = 400;
  private static final RepairRequest AT_RISK =
      new RepairRequest(
          0,
          0,
          BegunRepair.newBuilder().setLiveMask((1L << 19) - 1).addSpareIndexes(40).build(),
          1,
          20,
          20);

  private final HostTracker hosts = TransferFixture.createHostTracker();
  private final StagingRule rule = new StagingRule(hosts, 30);

  @BeforeEach
  void startEmergency() {
    setOfflineCount(80);
    assertThat(rule.applyRule(AT_RISK, 0)).isEqualTo(AT_RISK);
  }

  @Test
  void completesChunksOnceOneHostInTwentyHasLeftSingly() {
    IntStream.rangeClosed(81, 99).forEach(this::setOfflineCount);
    assertThat(rule.applyRule(AT_RISK, SECONDS.toNanos(1))).isEqualTo(AT_RISK);

    setOfflineCount(100);
    RepairRequest request = rule.applyRule(AT_RISK, SECONDS.toNanos(2));

    assertThat(request.targetHealth()).isEqualTo(30);
    assertThat(request.admission().getSpareIndexesList()).isEmpty();
  }

  @Test
  void secondMassOutageAndReturningHostsAreNoChurn() {
    setOfflineCount(200);
    IntStream.range(0, 100).forEach(returnedCount -> setOfflineCount(200 - returnedCount));

    assertThat(rule.applyRule(AT_RISK, SECONDS.toNanos(1))).isEqualTo(AT_RISK);
  }

  @Test
  void churnBeforeAnEmergencyDoesNotCount() {
    IntStream.rangeClosed(81, 150).forEach(this::setOfflineCount);

    assertThat(rule.applyRule(AT_RISK, SECONDS.toNanos(61))).isEqualTo(AT_RISK);
  }

  private void setOfflineCount(int offlineCount) {
    hosts.updateHosts(
        IntStream.rangeClosed(1, HOST_COUNT)
            .mapToObj(hostId -> {
              HostRecord.Builder host =
                  TransferFixture.createHostRecord(hostId, "a", 1).toBuilder();
              host.getStatusBuilder().setOnline(hostId > offlineCount);
              return host.build();
            })
            .toList());
  }
}
