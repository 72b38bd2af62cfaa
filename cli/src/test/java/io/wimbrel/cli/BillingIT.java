package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A quota, the billing records and the access log, through the commands and the admin API. */
class BillingIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int OBJECT_BYTES = 100_000;
  private static final String ALL_DAYS = " --from 2020-01-01 --total";

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;

  @Test
  void billsEachRequestOnceAcrossRestarts() throws Exception {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions().withShortLifetime().withHostCount(30));
    queryJson("subscriber create alice --quota-bytes " + 2 * OBJECT_BYTES);
    BucketClient bucket =
        cluster.getBucket(cluster.getClient().refreshSnapshot().findSubscriber("alice"));
    bucket.putObject("a", new byte[OBJECT_BYTES]);
    bucket.putObject("b", new byte[OBJECT_BYTES]);
    assertThatThrownBy(() -> bucket.putObject("c", new byte[1]))
        .hasMessageContainingAll("403", "QuotaExceeded", "quota of 200000 bytes");
    assertThat(queryJson("subscriber usage").at("/0/bytes").asInt()).isEqualTo(2 * OBJECT_BYTES);
    bucket.getObject("a");
    bucket.deleteObject("a");
    Waits.waitUntil(
        "the hosts' bytes, uptime and traffic are recorded",
        TIMEOUT,
        () ->
            sumColumn("hosts", "byte_hours") > 0
                && sumColumn("hosts", "online_s") > 0
                && sumColumn("hosts", "uploaded_bytes") >= 2 * 2 * OBJECT_BYTES
                && sumColumn("hosts", "downloaded_bytes") >= OBJECT_BYTES);

    ClusterProcesses processes = cluster.getProcesses();
    List<NodeSpec> metadataNodes = processes.listNodes(Role.METADATA);
    bucket.deleteObject("b");
    processes.killNodes(metadataNodes);
    processes.startNodes(metadataNodes);
    Waits.waitUntil(
        "every request is recorded", TIMEOUT, () -> sumColumn("subscribers", "requests") >= 6);
    queryJson("subscriber delete alice");

    JsonNode usage = queryJson("billing subscribers --subscriber alice" + ALL_DAYS).get(0);
    assertThat(usage.get("subscriber").asString()).isEqualTo("alice");
    assertThat(List.of("write", "read", "delete", "failed"))
        .map(type -> usage.get(type + "_requests").asInt())
        .containsExactly(2, 1, 2, 1);
    assertThat(usage.get("byte_hours").asLong()).isPositive();
    assertThat(usage.get("uploaded_bytes").asInt()).isBetween(200_000, 200_001);
    assertExportsAgree();
    String gatewayName = processes.listNodes(Role.GATEWAY).getFirst().name();
    assertThat(cluster.getLayout().getDataDirectory(gatewayName).resolve("access.log"))
        .content()
        .contains("\"error\":\"QuotaExceeded\"")
        .doesNotContain(bucket.subscriber().getSecretAccessKey());
  }

  private void assertExportsAgree() throws Exception {
    Path file = directory.resolve("usage.csv");
    queryJson("billing subscribers --csv " + file + ALL_DAYS);
    assertThat(
            AdminRequests.sendRequest(cluster, "billing/subscribers.csv?from=2020-01-01&total=true")
                .body())
        .contains("\"alice\"")
        .isEqualTo(Files.readString(file));
    assertThat(AdminRequests.sendRequest(cluster, "billing/hosts?from=2020-01-01&host=7").body())
        .contains("\"host_id\":7,")
        .doesNotContain("\"host_id\":8,");
    assertThat(AdminRequests.sendRequest(cluster, "billing/hosts?to=today").statusCode())
        .isEqualTo(400);
    assertThat(runCommand("billing hosts" + ALL_DAYS).output()).contains("ONLINE_S");
    runCommand("billing subscribers --subscriber bob").assertFailure(1, "never existed");
  }

  /** Returns 0 while a shard has no leader. */
  private long sumColumn(String report, String column) {
    CommandResult result = runCommand("billing " + report + ALL_DAYS + " --json");
    return result.exitStatus() != 0
        ? 0
        : result.parseJson().valueStream().mapToLong(row -> row.get(column).asLong()).sum();
  }

  private JsonNode queryJson(String command) {
    return runCommand(command + " --json").parseJson();
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runOnCluster(cluster, (Object[]) command.split(" "));
  }
}
