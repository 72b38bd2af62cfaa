package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.piece.HostListFile;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Seven providers share the subnet 127.0.0.0/24. */
class FailureDomainsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PIECE_BYTES = 4096;
  private static final int FILE_COUNT = 60;
  private static final String LARGE_SUBNET = "127.0.0.0/24";

  @AutoClose private final LocalCluster cluster;
  private final Path hostList;
  private final NumberedFiles files;

  FailureDomainsIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    hostList = directory.resolve("import.csv");
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions()
                .withShortLifetime()
                .withHosts(createHosts(0, 7, _ -> "127.0.0.1"))
                .withProcessCount(Role.METADATA, 1)
                .withProcessCount(Role.SCHEDULER, 1)
                .withProcessCount(Role.WORKER, 1)
                .withConfig("piece_bytes", PIECE_BYTES));
    files = new NumberedFiles(cluster, 10 * PIECE_BYTES);
    IntStream.range(0, FILE_COUNT).forEach(files::uploadFile);
  }

  @Test
  void namesACriticalSubnetAndSpreadsItsChunksOverNewOnes() {
    List<LocalHost> oldHosts = cluster.getHosts().listHosts();
    queryJson("repair", "pause");
    importHosts(
        cluster
            .getHosts()
            .getControl(oldHosts.getFirst().process())
            .addHosts(createHosts(7, 3, provider -> "127.0." + provider + ".1")));

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(queryJson("status").get("alerts").toString())
                .contains("domain_dependence", "without subnet '" + LARGE_SUBNET + "'"));

    queryJson("repair", "resume");
    waitUntilSafeWithout("--subnet", LARGE_SUBNET);

    assertThat(queryJson("status").get("alerts").toString()).doesNotContain("domain_dependence");
    cluster
        .getHosts()
        .injectFault(oldHosts.stream().map(LocalHost::hostId).toList(), HostFault.Action.WIPE);
    checkFiles();
  }

  @Test
  void spreadsChunksOverTheRegionsOfAnImportedList() {
    importHosts(
        listHosts().stream()
            .map(host ->
                host.toBuilder()
                    .setRegion(
                        host.getStatus().getHostId() <= 30
                            ? "east"
                            : "region-" + host.getStatus().getHostId() % 2)
                    .build())
            .toList());

    waitUntilSafeWithout("--region", "east");

    assertThat(queryJson("status").at("/spread/levels/1/cap").asInt()).isEqualTo(10);
    assertThat(queryJson("host", "list", "--region", "east")).hasSize(30);
    checkFiles();
  }

  @Test
  void hostShedsThePiecesBeyondALoweredCapacity() {
    await()
        .atMost(TIMEOUT)
        .until(() ->
            listHosts().stream().mapToLong(HostRecord::getStoredBytes).sum()
                >= 29L * FILE_COUNT * PIECE_BYTES);
    HostRecord host =
        Collections.max(listHosts(), Comparator.comparingLong(HostRecord::getStoredBytes));
    int pieceCount = countPieces(host);

    importHosts(List.of(host.toBuilder().setCapacityBytes(host.getStoredBytes() / 2).build()));

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(countPieces(host)).isBetween(pieceCount / 3, pieceCount / 2));
    checkFiles();
  }

  private static List<HostSpec> createHosts(
      int firstProvider, int providerCount, IntFunction<String> hostNameByProvider) {
    return IntStream.range(10 * firstProvider, 10 * (firstProvider + providerCount))
        .mapToObj(index ->
            HostSpec.newBuilder()
                .setProvider("provider-" + index / 10)
                .setHostName(hostNameByProvider.apply(index / 10))
                .setCapacityBytes(400_000)
                .build())
        .toList();
  }

  private List<HostRecord> listHosts() {
    return cluster.getClient().refreshSnapshot().getHosts();
  }

  private void importHosts(List<HostRecord> hosts) {
    HostListFile.writeHosts(hostList, hosts);
    queryJson("host", "import", hostList, "--trust-providers");
  }

  private int countPieces(HostRecord host) {
    return queryJson("impact", "--hosts", host.getStatus().getHostId()).get("pieces").asInt();
  }

  private void waitUntilSafeWithout(String option, String domain) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          JsonNode impact = queryJson("impact", option, domain);
          assertThat(impact.get("unavailable_chunks").asInt() + impact.get("unsafe_chunks").asInt())
              .isZero();
          assertThat(queryJson("status").at("/spread/misplaced_chunks").asInt()).isZero();
        });
  }

  private void checkFiles() {
    assertThat(queryJson("fsck").get("mismatch_count").asInt()).isZero();
    files.assertContents(FILE_COUNT);
  }

  private JsonNode queryJson(Object... arguments) {
    return CommandResult.runOnCluster(
            cluster, Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray())
        .parseJson();
  }
}
