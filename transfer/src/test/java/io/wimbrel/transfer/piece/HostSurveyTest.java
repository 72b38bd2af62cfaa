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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostSurveyTest {
  @ParameterizedTest
  @CsvSource({
    "WRITE, REPAIR, 100",
    "WRITE, URGENT_REPAIR, 10",
    "WRITE, CLIENT, 10",
    "READ, REPAIR, 10"
  })
  void onlyRoutineRepairWritesAwaitDistantHosts(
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
}
