package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the dashboard shows during and after outages. */
@DisabledIfEnvironmentVariable(named = "WIMBREL_NO_BROWSER", matches = "1")
class DashboardIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int HOST_COUNT = 90;

  /** The dashboard lists 100 files on a page. */
  private static final int FILE_COUNT = 105;

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;
  @AutoClose private HeadlessBrowser browser;

  @BeforeEach
  void openDashboard() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions().withShortLifetime().withHostCount(HOST_COUNT));
    IntStream.range(0, FILE_COUNT)
        .forEach(index -> cluster.getDefaultBucket().putObject(formatKey(index), new byte[100]));
    browser = new HeadlessBrowser(directory.resolve("browser"), cluster.getAdminUri());
    browser.submitInput("#token", cluster.readAdminToken());
    browser.waitForText("#summary", "No chunk is at risk");
  }

  @Test
  void lossRestartsAtFirstPageAndReportsTruncatedRanking() {
    storeFilesOnDisjointHosts();
    injectFault(6, HOST_COUNT, HostFault.Action.OFFLINE);
    browser.waitForText("#figures", "5 / 85");
    browser.waitForText("#summary", FILE_COUNT + " chunks unavailable");
    browser.clickElement("#loss-tab");
    browser.waitForText("#loss-files", "Next page");
    browser.clickElement("#loss-files [title='Next page']");
    browser.waitForText("#loss-files", formatKey(100));

    IntStream.range(100, FILE_COUNT)
        .forEach(index -> cluster.getDefaultBucket().deleteObject(formatKey(index)));
    browser.clickElement("#loss-refresh");
    browser.waitForText("#loss-files", formatKey(0));
    browser.evaluateScript("history.back()");
    browser.waitForText("#loss-files", "No file follows the previous page.");
    browser.clickElement("#loss-files [title='First page']");
    browser.waitForText("#loss-files", formatKey(0));

    browser.waitForText("#recovery", "Only the first 20 hosts are ranked");
    assertThat(runCommand("loss").output()).contains("Only the first 20 hosts are ranked");
  }

  @Test
  void historyCountsTimeToSafetyFromFirstOfOverlappingOutages() {
    queryJson("repair pause");
    injectFault(1, 36, HostFault.Action.OFFLINE);
    browser.waitForText("#summary", "chunks at risk");
    Waits.waitUntil("an incident begins", TIMEOUT, () -> !queryJson("incidents").isEmpty());
    // Hosts that fail within 30 s belong to the same incident.
    Instant windowEnd =
        Instant.parse(queryJson("incidents").at("/0/started_at").asString()).plusSeconds(32);
    Waits.waitUntil("the outage window ends", TIMEOUT, () -> Instant.now().isAfter(windowEnd));
    injectFault(37, 39, HostFault.Action.OFFLINE);
    Waits.waitUntil("a second incident begins", TIMEOUT, () -> queryJson("incidents").size() == 2);
    queryJson("repair resume");
    Waits.waitUntil(
        "the second incident reaches safety",
        TIMEOUT,
        () -> queryJson("incidents").at("/0/time_to_safety_s").isNumber());

    browser.clickElement("#history-tab");
    browser.waitForText("#incidents", "Time to safety");
    assertThat(browser.evaluateScript("document.querySelector('#incidents').textContent"))
        .doesNotContain("not reached")
        .containsOnlyOnce("from the start of incident 1");
    JsonNode timeToSafety = queryJson("incidents").at("/1/time_to_safety_s");
    assertThat(timeToSafety.asDouble()).isGreaterThan(32);
    assertThat(queryJson("incidents --limit 1").at("/0/time_to_safety_s")).isEqualTo(timeToSafety);
    assertThat(runCommand("incidents 2").output()).contains("from the start of incident 1");
  }

  @Test
  void outageOfAllHostsIsShownAndRecordedWithoutMarkingHostsOffline() {
    injectFault(1, HOST_COUNT, HostFault.Action.OFFLINE);

    browser.waitForText("#figures", "Hosts online / offline0 / 0Hosts unreachable90");
    browser.waitForText("#alerts", "all_hosts_unreachable");
    browser.waitForText("#providers", "all unreachable");
    browser.waitForText("#hosts table", "unreachable");
    assertThat(runCommand("status").output()).contains("0 online, 0 offline, 90 unreachable");
    assertThat(queryJson("host list --condition online")).isEmpty();
    browser.clickElement("#history-tab");
    browser.waitForText("#incidents", "no host answered");
    browser.waitForText("#incidents", "not reached");

    injectFault(1, HOST_COUNT, HostFault.Action.CLEAR);
    browser.waitForText("#figures", "90 / 0");
    browser.waitForText("#figures", "Repair load0.00Bottlenecknone");
    Waits.waitUntil(
        "the incident ends", TIMEOUT, () -> queryJson("incidents").at("/0/ended_at").isString());
    JsonNode incidents = queryJson("incidents");
    assertThat(incidents).hasSize(1);
    assertThat(incidents.at("/0/hosts")).hasSize(HOST_COUNT);
    assertThat(incidents.at("/0/time_to_safety_s").asDouble()).isPositive();
    assertThat(runCommand("status").output()).doesNotContain("all_hosts_unreachable");
  }

  /** Rewrites three files, which then need more than 20 returning hosts whatever the placement. */
  private void storeFilesOnDisjointHosts() {
    queryJson("repair pause");
    for (int index = 0; index < 3; index++) {
      int group = index;
      List<Integer> otherHostIds =
          IntStream.rangeClosed(1, HOST_COUNT)
              .filter(id -> (id - 1) / 30 != group)
              .boxed()
              .toList();
      cluster.getHosts().injectFault(otherHostIds, HostFault.Action.OFFLINE);
      browser.waitForText("#figures", "30 / 60");
      cluster.getDefaultBucket().putObject(formatKey(index), new byte[100]);
      cluster.getHosts().injectFault(otherHostIds, HostFault.Action.CLEAR);
      browser.waitForText("#figures", "90 / 0");
    }
  }

  private void injectFault(int firstHostId, int lastHostId, HostFault.Action action) {
    List<Integer> hostIds = IntStream.rangeClosed(firstHostId, lastHostId).boxed().toList();
    cluster.getHosts().injectFault(hostIds, action);
  }

  private static String formatKey(int index) {
    return "file-%03d".formatted(index);
  }

  private JsonNode queryJson(String command) {
    return runCommand(command + " --json").parseJson();
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runOnCluster(cluster, (Object[]) command.split(" "));
  }
}
