package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.DetectionStatus;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DetectionSurveyTest {
  @ParameterizedTest
  @CsvSource({"9000, 25, 91000", "9000, 0, 0", "2000, 1000, 0"})
  void requiresLastingSilenceAndNoDetectorThatReachesHosts(
      long leaderSilenceMs, long delegateSilenceMs, long expectedSinceMs) {
    List<DetectionStatus> statuses =
        Stream.of(leaderSilenceMs, delegateSilenceMs)
            .map(silenceMs ->
                DetectionStatus.newBuilder()
                    .setProblem("problem")
                    .setTotalSilenceMs(silenceMs)
                    .build())
            .toList();

    assertThat(DetectionSurvey.combineProblems(statuses, 100_000).unreachableSinceMs())
        .isEqualTo(expectedSinceMs);
  }
}
