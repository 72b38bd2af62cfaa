package io.wimbrel.cli;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.ClusterLayout;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "cluster", description = "Start or stop a cluster on this machine.")
final class ClusterCommand {
  private static final int MAX_HOST_COUNT = 10_000;

  @Command(
      name = "start",
      description = "Start a local cluster, or resume the one in the data directory.")
  void startCluster(
      @Mixin OutputOption output,
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "The directory for all data and logs.")
          Path dataDirectory,
      @Option(
              names = "--hosts",
              paramLabel = "N",
              defaultValue = "" + ClusterOptions.DEFAULT_HOST_COUNT,
              description = "The number of hosts of a new cluster.")
          int hostCount,
      @Option(
              names = "--metadata-nodes",
              paramLabel = "N",
              defaultValue = "3",
              description = "The number of metadata nodes of a new cluster.")
          int metadataNodeCount,
      @Option(
              names = "--base-port",
              paramLabel = "P",
              defaultValue = "0",
              description =
                  "The S3 port of a new cluster; nodes and hosts use the following ports. 0 selects free ones.")
          int basePort,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description = "A configuration value of a new cluster.")
          @Nullable Map<String, String> configValues) {
    checkRange("--hosts", hostCount, 1, MAX_HOST_COUNT);
    checkRange("--metadata-nodes", metadataNodeCount, 1, 16);
    // Spare capacity in the host processes lets hosts join later.
    var options =
        new ClusterOptions()
            .withHostCount(hostCount)
            .withBasePort(basePort)
            .withProcessCount(Role.METADATA, metadataNodeCount)
            .withProcessCount(
                Role.HOST, Math.ceilDiv(hostCount * 5 / 4, ClusterOptions.MAX_HOSTS_PER_PROCESS));
    if (configValues != null) {
      configValues.forEach(options::withConfig);
    }
    output.printProgress(
        Files.exists(new ClusterLayout(dataDirectory).getEnvironmentFile())
            ? "Resuming the cluster in "
                + dataDirectory
                + ", with its saved hosts, ports and configuration"
            : "Starting a cluster with " + hostCount + " hosts in " + dataDirectory);
    try (var cluster = LocalCluster.startDetached(dataDirectory, options)) {
      output.printMessage("The cluster is ready.\n" + cluster.describeAccess());
    }
  }

  @Command(name = "stop", description = "Stop a local cluster and keep its data.")
  void stopCluster(
      @Mixin OutputOption output,
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "The cluster's directory.")
          Path dataDirectory) {
    LocalCluster.stopCluster(dataDirectory);
    output.printMessage("The cluster is stopped.");
  }
}
