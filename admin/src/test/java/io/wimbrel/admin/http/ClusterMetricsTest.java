package io.wimbrel.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.admin.query.ClusterStatus;
import io.wimbrel.admin.query.HealthCertainty;
import io.wimbrel.admin.query.HealthHistogram;
import io.wimbrel.admin.query.RepairLoad;
import io.wimbrel.admin.query.SpreadStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterMetricsTest {
  @Test
  void reportsNoZeroBacklogWhileShardAndSchedulerAreSilent() {
    var status =
        new ClusterStatus(
            ClusterStatus.Safety.UNKNOWN,
            new HealthCertainty(List.of("shard 0 does not answer")),
            false,
            new HealthHistogram(List.of(0L)),
            null,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            new SpreadStatus(5, 0, 0, List.of(), 0, false),
            0,
            0,
            0,
            new RepairLoad(0, 0, 0, null, 0.0, RepairLoad.Bottleneck.NONE),
            null,
            false,
            0,
            0,
            Map.of(),
            0,
            false,
            null,
            0,
            Map.of(),
            List.of(new ClusterStatus.ActiveAlert("scheduler_unreachable", "", "")));

    assertThat(ClusterMetrics.formatMetrics(status))
        .contains(
            "wimbrel_cluster_degraded_chunks NaN",
            "wimbrel_cluster_blocked_chunks NaN",
            "wimbrel_cluster_repair_load NaN");
  }
}
