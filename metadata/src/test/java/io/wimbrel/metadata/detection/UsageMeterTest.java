package io.wimbrel.metadata.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.link.TrafficBytes;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.HostRecord;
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
    return meter.getUsage(ClusterSnapshot.EMPTY).getTraffic(0).getSentBytes();
  }
}
