package io.wimbrel.metadata.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.TrafficTotals;
import io.wimbrel.protocol.link.TrafficBytes;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.ProviderTraffic;
import io.wimbrel.transfer.host.HostClient;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageMeterTest {
  private final UsageMeter meter = new UsageMeter();

  @Test
  void countsIncreasesAcrossHostRestart() {
    recordSentBytes(1000, 1200, 50, 80);
    assertThat(getSentBytes()).isEqualTo(280);
  }

  @Test
  void omitsTrafficThatAnotherLeaderObserved() {
    recordSentBytes(0, 100);
    meter.clearAnswers();
    recordSentBytes(900, 910);
    assertThat(getSentBytes()).isEqualTo(110);
  }

  @Test
  void keepsSumPositiveAfterImpossibleCounters() {
    recordSentBytes(0, Long.MAX_VALUE, -5, 0, Long.MAX_VALUE);
    assertThat(getSentBytes()).isPositive();
  }

  @Test
  void forgetsProviderWithoutHostsAndReportsNoDecrease() {
    recordSentBytes(0, 100);
    List<ProviderTraffic> before = listTraffic();

    List<ProviderTraffic> after = meter.getUsage(ClusterSnapshot.EMPTY).getTrafficList();

    assertThat(after).isEmpty();
    assertThat(TrafficTotals.computeIncrease(before, after)).isEmpty();
    recordSentBytes(0, 30);
    assertThat(TrafficTotals.computeIncrease(before, listTraffic()))
        .extracting(ProviderTraffic::getSentBytes)
        .containsExactly(30L);
  }

  private void recordSentBytes(long... counters) {
    for (long sentBytes : counters) {
      meter.recordAnswer(
          HostRecord.getDefaultInstance(),
          new HostClient.ProbeResult(
              1,
              new HostSpace(0, 0, 0),
              false,
              List.of(new TrafficBytes(TrafficClass.REPAIR, sentBytes, 0))));
    }
  }

  private long getSentBytes() {
    return listTraffic().getFirst().getSentBytes();
  }

  private List<ProviderTraffic> listTraffic() {
    var update = ClusterUpdate.newBuilder().addHosts(HostRecord.getDefaultInstance());
    return meter.getUsage(ClusterSnapshot.EMPTY.applyUpdate(update.build())).getTrafficList();
  }
}
