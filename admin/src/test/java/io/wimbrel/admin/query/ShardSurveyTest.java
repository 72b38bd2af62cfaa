package io.wimbrel.admin.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.ShardStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardSurveyTest {
  @ParameterizedTest
  @CsvSource({"audits_overdue, 1", "hosts_unverified, 1", "gc_incomplete, 0"})
  void reportsOnlyAlertsThatMakeHealthUncertain(String alertName, int expectedCount) {
    ShardStatus shard =
        ShardStatus.newBuilder().addLeaderAlerts(Alert.newBuilder().setName(alertName)).build();
    assertThat(ShardSurvey.listShardProblems(List.of(shard, shard), Set.of(), Set.of()))
        .hasSize(expectedCount);
  }

  @Test
  void namesUnreachableAndLaggingShards() {
    assertThat(ShardSurvey.listShardProblems(List.of(), Set.of(1), Set.of(2)))
        .containsExactly(
            "shards [1] do not answer", "shards [2] have not applied the latest host event");
  }
}
