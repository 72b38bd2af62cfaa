package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Ten providers are full, and 30 large hosts join at a new one. */
class RebalancingIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final int PIECE_BYTES = 4096;
  private static final long OLD_HOST_BYTES = 500_000;
  private static final int NEW_FILE_COUNT = 20;

  @AutoClose private final LocalCluster cluster;
  private final NumberedFiles files;
  private int fileCount;

  RebalancingIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    cluster =
        LocalCluster.startTemporary(
            directory,
            new ClusterOptions()
                .withShortLifetime()
                .withHosts(createHosts(40, OLD_HOST_BYTES, index -> "old-" + index % 10))
                .withProcessCount(Role.METADATA, 1)
                .withProcessCount(Role.SCHEDULER, 1)
                .withProcessCount(Role.WORKER, 1)
                .withConfig("piece_bytes", PIECE_BYTES));
    files = new NumberedFiles(cluster, 10 * PIECE_BYTES);
  }

  @Test
  void refusesUploadsUntilItHasMadeRoomAndLosesNoFileWithTheNewProvider() {
    assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(_ -> uploadFile()))
        .hasMessageContaining("503");
    queryJson("repair pause");
    waitForAlert("repair_paused");
    List<LocalHost> newHosts =
        cluster.getHosts().addHosts(createHosts(30, 8 * OLD_HOST_BYTES, _ -> "new"));
    cluster.getHosts().awaitOnline();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThatThrownBy(this::uploadFile)
                .hasMessageContainingAll("outside any one provider", "have space"));
    waitForAlert("uploads_refused");

    queryJson("repair resume");
    int expectedFileCount = fileCount + NEW_FILE_COUNT;
    while (fileCount < expectedFileCount) {
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(this::uploadFile);
    }

    assertThat(queryJson("status").at("/spread/levels/0/dependent_chunks").asInt()).isZero();
    assertThat(queryJson("fsck").get("mismatch_count").asInt()).isZero();
    cluster
        .getHosts()
        .injectFault(newHosts.stream().map(LocalHost::hostId).toList(), HostFault.Action.WIPE);
    files.assertContents(fileCount);
  }

  private static List<HostSpec> createHosts(
      int hostCount, long capacityBytes, IntFunction<String> provider) {
    return IntStream.range(0, hostCount)
        .mapToObj(index ->
            HostSpec.newBuilder()
                .setProvider(provider.apply(index))
                .setCapacityBytes(capacityBytes)
                .build())
        .toList();
  }

  private void uploadFile() {
    files.uploadFile(fileCount);
    fileCount++;
  }

  private void waitForAlert(String name) {
    await(name)
        .atMost(TIMEOUT)
        .until(() -> queryJson("status").get("alerts").toString().contains(name));
  }

  private JsonNode queryJson(String command) {
    return CommandResult.runOnCluster(cluster, (Object[]) (command + " --json").split(" "))
        .parseJson();
  }
}
