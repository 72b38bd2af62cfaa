package io.wimbrel.transfer.piece;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.transfer.TransferFixture;
import io.wimbrel.transfer.fleet.HostTracker;
import io.wimbrel.transfer.host.Direction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostSurveyTest {
  @ParameterizedTest
  @CsvSource({
    "WRITE, REPAIR, 180",
    "WRITE, URGENT_REPAIR, 10",
    "WRITE, CLIENT, 180",
    "READ, CLIENT, 10",
    "READ, REPAIR, 380",
    "READ, URGENT_REPAIR, 780"
  })
  void onlyRepairReadsAndOtherWritesAwaitDistantHosts(
      Direction direction, TrafficClass trafficClass, long expectedRemainingMs) {
    HostTracker hosts = TransferFixture.createHostTracker();
    hosts.updateHosts(List.of(TransferFixture.createHostRecord(1, "near", 1000)));
    long roundTripNanos = MILLISECONDS.toNanos(20);
    var survey = new HostSurvey(direction, trafficClass);

    survey.openSurvey(2, 1, 100_000, 0);
    survey.recordAnswer(
        requireNonNull(hosts.findHost(1)),
        new HostSurvey.Answer(new LinkLoad(0, 1_000_000), 0, roundTripNanos));

    assertThat(survey.getRemainingNanos(roundTripNanos))
        .isEqualTo(MILLISECONDS.toNanos(expectedRemainingMs));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void oneHostDoesNotSetTheRateOfHostsThatKnowNone(long claimedBytesPerSecond) {
    HostTracker hosts = createHosts(2);
    var survey = new HostSurvey(Direction.READ, TrafficClass.CLIENT);
    survey.openSurvey(2, 1, 1 << 20, 0);
    survey.recordAnswer(
        hosts.findHost(1), new HostSurvey.Answer(new LinkLoad(0, claimedBytesPerSecond), 0, 0));
    survey.recordAnswer(hosts.findHost(2), new HostSurvey.Answer(LinkLoad.UNKNOWN, 0, 0));

    assertThat(survey.predictRequest(hosts.findHost(2), 1 << 20, 0).nanos())
        .isEqualTo(MILLISECONDS.toNanos(1000));
  }

  @Test
  void repairReadAssumesTheLowerQuartileForAnUnknownRate() {
    HostTracker hosts = createHosts(17);
    var survey = new HostSurvey(Direction.READ, TrafficClass.URGENT_REPAIR);
    survey.openSurvey(17, 10, 1000, 0);
    for (int hostId = 1; hostId <= 17; hostId++) {
      var load = new LinkLoad(0, (hostId - 1) * 1000L);
      survey.recordAnswer(hosts.findHost(hostId), new HostSurvey.Answer(load, 0, 0));
    }

    assertThat(survey.predictRequest(hosts.findHost(1), 5000, 0).nanos())
        .isEqualTo(MILLISECONDS.toNanos(1000));
  }

  @Test
  void oneSilentHostDoesNotProlongASurveyWithoutSpareCandidates() {
    HostTracker hosts = createHosts(30);
    var survey = new HostSurvey(Direction.WRITE, TrafficClass.CLIENT);
    survey.openSurvey(30, 30, 100_000, 0);
    for (int hostId = 1; hostId < 30; hostId++) {
      survey.recordAnswer(hosts.findHost(hostId), new HostSurvey.Answer(LinkLoad.UNKNOWN, 0, 0));
    }

    assertThat(survey.getRemainingNanos(MILLISECONDS.toNanos(200))).isZero();
  }

  private static HostTracker createHosts(int hostCount) {
    HostTracker hosts = TransferFixture.createHostTracker();
    hosts.updateHosts(
        IntStream.rangeClosed(1, hostCount)
            .mapToObj(hostId -> TransferFixture.createHostRecord(hostId, "provider", 1000))
            .toList());
    return hosts;
  }
}
