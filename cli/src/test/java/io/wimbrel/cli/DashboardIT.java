package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** What the dashboard shows during and after outages. */
@DisabledIfEnvironmentVariable(named = "WIMBREL_NO_BROWSER", matches = "1")
class DashboardIT {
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
    browser.submitInput("#token", cluster.getClient().getContext().credentials().getAdminToken());
    browser.waitForText("#summary", "No chunk is at risk");
  }

  @Test
  void lossRestartsAtFirstPageAndReportsTruncatedRanking() {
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

  private void injectFault(int firstHostId, int lastHostId, HostFault.Action action) {
    List<Integer> hostIds = IntStream.rangeClosed(firstHostId, lastHostId).boxed().toList();
    cluster.getHosts().injectFault(hostIds, action);
  }

  private static String formatKey(int index) {
    return "file-%03d".formatted(index);
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runOnCluster(cluster, (Object[]) command.split(" "));
  }
}
