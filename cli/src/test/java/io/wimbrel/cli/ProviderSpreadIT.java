package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.util.Waits;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Four providers of 30 hosts each, of which three are offline for a while. */
class ProviderSpreadIT {
  private static final String LAST_PROVIDER = "provider-0";
  private static final List<String> KEYS =
      IntStream.range(0, 20).mapToObj(index -> "file-" + index).toList();

  @AutoClose private final LocalCluster cluster;

  ProviderSpreadIT(@TempDir Path directory) {
    List<HostSpec> hosts =
        IntStream.range(0, 120)
            .mapToObj(index -> HostSpec.newBuilder().setProvider("provider-" + index % 4).build())
            .toList();
    cluster =
        LocalCluster.startTemporary(
            directory, new ClusterOptions().withShortLifetime().withHosts(hosts));
  }

  @Test
  void filesSurviveTheLossOfTheProviderThatStayedOnline() {
    uploadFiles(KEYS.subList(0, 10));
    stopProvider(1);
    stopProvider(2);
    uploadFiles(KEYS.subList(10, 20));
    stopProvider(3);
    assertThatThrownBy(() -> uploadFiles(List.of("refused")))
        .hasMessageContaining("outside any one provider");
    assertThat(queryJson("explain backup/file-10").get("reason").asString())
        .contains("too few providers");

    queryJson("repair pause");
    waitForStatus(
        "the scheduler has paused",
        status -> status.get("alerts").toString().contains("repair_paused"));
    injectFault(Predicate.not(LAST_PROVIDER::equals), HostFault.Action.CLEAR);
    waitForStatus(
        "the providers have returned", status -> status.at("/spread/provider_cap").asInt() == 8);
    assertThat(runCommand("status").output()).contains("20 chunks misplaced");
    assertThat(runCommand("explain backup/file-0").output())
        .contains("paused", "1 misplaced chunk");

    queryJson("repair resume");
    waitForStatus(
        "no chunk is misplaced",
        status ->
            status.get("complete").asBoolean()
                && status.at("/spread/misplaced_chunks").asInt() == 0);
    assertThat(queryJson("impact --provider " + LAST_PROVIDER).get("unsafe_chunks").asInt())
        .isZero();
    assertThat(queryJson("fsck").get("mismatch_count").asInt()).isZero();

    injectFault(LAST_PROVIDER::equals, HostFault.Action.WIPE);
    for (String key : KEYS) {
      assertThat(cluster.getDefaultBucket().getObject(key))
          .asString(StandardCharsets.UTF_8)
          .isEqualTo(key);
    }
  }

  /** The providers from 1 to provider are then offline, and their pieces rebuilt. */
  private void stopProvider(int provider) {
    injectFault(("provider-" + provider)::equals, HostFault.Action.OFFLINE);
    waitForStatus(
        "the pieces of provider " + provider + " are rebuilt",
        status ->
            status.at("/spread/provider_cap").asInt() == 30 / (4 - provider)
                && status.get("hosts_offline").asInt() == 30 * provider
                && status.get("complete").asBoolean()
                && status.get("degraded_chunks").asInt() == 0);
  }

  private void uploadFiles(List<String> keys) {
    keys.forEach(
        key -> cluster.getDefaultBucket().putObject(key, key.getBytes(StandardCharsets.UTF_8)));
  }

  private void injectFault(Predicate<String> providerFilter, HostFault.Action action) {
    List<Integer> hostIds =
        cluster.getHosts().listHosts().stream()
            .filter(host -> providerFilter.test(host.provider()))
            .map(LocalHost::hostId)
            .toList();
    cluster.getHosts().injectFault(hostIds, action);
  }

  private void waitForStatus(String condition, Predicate<JsonNode> isMet) {
    Waits.waitUntil(condition, Duration.ofMinutes(2), () -> isMet.test(queryJson("status")));
  }

  private JsonNode queryJson(String command) {
    return runCommand(command + " --json").parseJson();
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runOnCluster(cluster, (Object[]) command.split(" "));
  }
}
