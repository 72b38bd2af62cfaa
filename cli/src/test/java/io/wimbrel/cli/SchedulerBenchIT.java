package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.benchmarks.scheduler.ControlPlaneWorkers;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class SchedulerBenchIT {
  @TempDir Path directory;

  @Test
  void repairsOutageAndKeepsCommitsAcrossRestart() {
    JsonNode result =
        runBenchmark("--chunks 5000 --hosts 60 --offline-hosts 10 --json").parseJson();

    assertThat(result.get("label").asString()).isEqualTo("control plane only");
    assertThat(result.get("verified").asBoolean()).isTrue();
    assertThat(result.get("time_to_safety_s").asDouble())
        .isGreaterThan(result.get("detection_s").asDouble());
  }

  @Test
  void measuresRunningClusterWhoseNodesHoldDifferentShards() {
    var options =
        new ClusterOptions()
            .withHostCount(40)
            .withProcessCount(Role.METADATA, 4)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 0)
            .withProcessCount(Role.GATEWAY, 0)
            .withConfig("maintenance_enabled", false)
            .withConfig("worker_memory_mib", 50);
    try (var cluster = LocalCluster.startTemporary(directory.resolve("cluster"), options);
        Node _ = ControlPlaneWorkers.startWorkers(cluster.getClient().getContext(), 4)) {
      String config = " --json --config " + cluster.getLayout().getConfigFile();
      runBenchmark("load --chunks 5001" + config).parseJson();

      JsonNode result =
          runBenchmark("measure --workers 4 --max-duration-s 600" + config).parseJson();

      assertThat(result.get("repaired_chunks").asInt()).isEqualTo(5001);
    }
  }

  @Test
  void namesInvalidOption() {
    runBenchmark("--chunks 5")
        .assertFailure(2, "--chunks must be from 1000 to 50000000, but was 5");
  }

  private static CommandResult runBenchmark(String arguments) {
    return CommandResult.runCommand(List.of(("bench scheduler " + arguments).split(" ")));
  }
}
