package io.wimbrel.cli;

import static io.wimbrel.admin.query.Quantities.formatCount;
import static io.wimbrel.cli.TextFormat.formatBytes;

import io.wimbrel.admin.query.ChurnQuery;
import io.wimbrel.protocol.config.ConfigFiles;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "churn",
    description =
        "Compute which churn the hosts' links sustain, and what a given churn needs. Options replace the cluster's own figures; without a cluster, the default configuration applies.")
final class ChurnCommand extends ClientCommand implements Runnable {
  @Option(names = "--hosts", paramLabel = "N", description = "Online hosts.")
  private @Nullable Integer hosts;

  @Option(names = "--data-tb", paramLabel = "TB", description = "Subscribers' data.")
  private @Nullable Double dataTb;

  @Option(names = "--uplink-mbit", paramLabel = "MBIT", description = "A host's mean uplink.")
  private @Nullable Double uplinkMbit;

  @Option(names = "--downlink-mbit", paramLabel = "MBIT", description = "A host's mean downlink.")
  private @Nullable Double downlinkMbit;

  @Option(
      names = "--churn-percent-per-hour",
      paramLabel = "PERCENT",
      description = "Hosts that leave and never return.")
  private @Nullable Double churnPercentPerHour;

  @Override
  public void run() {
    var assumptions =
        new ChurnQuery.Assumptions(hosts, dataTb, uplinkMbit, downlinkMbit, churnPercentPerHour);
    output.printResult(
        cluster.hasFile()
            ? cluster.runQuery(access -> ChurnQuery.fetchResult(access, assumptions))
            : ChurnQuery.planCluster(ConfigFiles.createStandaloneConfig(Map.of()), assumptions),
        ChurnCommand::formatResult);
  }

  private static String formatResult(ChurnQuery.Result result) {
    return String.join(
        "\n",
        "Cluster:   %s, %s; mean uplink %s, downlink %s"
            .formatted(
                formatCount(result.hosts(), "host"),
                formatCount(result.chunks(), "chunk"),
                formatLink(result.uplinkMbit()),
                formatLink(result.downlinkMbit())),
        "Repair:    at health %d, it downloads %s and uploads %s"
            .formatted(
                result.repairThreshold(),
                formatBytes(result.downloadBytesPerRepair()),
                formatBytes(result.uploadBytesPerRepair())),
        "Sustains:  "
            + (result.maxChurnPercentPerHour() == null
                ? "unknown without chunks and link rates; pass --data-tb or --uplink-mbit"
                : "%,.2f%% of the hosts leaving for good per hour"
                    .formatted(result.maxChurnPercentPerHour())),
        "Demand:    %,.2f%% per hour needs %,.0f repairs/s"
            .formatted(result.churnPercentPerHour(), result.repairsPerS()),
        "Hosts:     need a mean uplink of %,.1f Mbit/s, and a downlink of %,.1f Mbit/s"
            .formatted(result.requiredUplinkMbit(), result.requiredDownlinkMbit()),
        "Workers:   need %,.0f Mbit/s together, full duplex"
            .formatted(result.requiredWorkerMbit()));
  }

  private static String formatLink(double mbit) {
    return mbit == 0 ? "not measured" : "%,.1f Mbit/s".formatted(mbit);
  }
}
