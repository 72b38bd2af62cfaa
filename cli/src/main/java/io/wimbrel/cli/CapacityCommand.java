package io.wimbrel.cli;

import static io.wimbrel.cli.TextFormat.formatBytes;

import io.wimbrel.admin.query.CapacityQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "capacity",
    subcommands = ChurnCommand.class,
    description =
        "Show stored, surplus, trash and free bytes, and traffic by purpose, in total and by provider.")
final class CapacityCommand extends ClientCommand implements Runnable {
  @Option(
      names = "--days",
      description = "Include the traffic of this many days (UTC), up to today.")
  private int days = CapacityQuery.DEFAULT_DAYS;

  @Option(
      names = "--exact",
      description =
          "Count a large surplus exactly instead of sampling it. This reads every chunk record that has one.")
  private boolean exact;

  @Override
  public void run() {
    output.printResult(
        cluster.runQuery(access -> CapacityQuery.fetchCapacity(access, days, exact)),
        CapacityCommand::formatResult);
  }

  private static String formatResult(CapacityQuery.Result result) {
    List<Map.Entry<String, CapacityQuery.Usage>> rows =
        new ArrayList<>(result.providers().entrySet());
    rows.addFirst(Map.entry("(total)", result.total()));
    Set<String> purposes = result.total().trafficByPurpose().keySet();
    return "Subscribers' data is %s. Stored bytes include the surplus%s.%n%n%s%nTraffic of hosts since %s, sent / received:%n%s"
        .formatted(
            formatBytes(result.dataBytes()),
            result.surplusEstimated()
                ? ", which is estimated from a sample; --exact counts it"
                : "",
            TextFormat.formatTable(
                List.of(
                    "PROVIDER", "HOSTS", "STORED", "SURPLUS", "TRASH", "FREE", "STORED OFFLINE"),
                rows,
                row -> formatSpace(row.getKey(), row.getValue())),
            result.trafficSince(),
            purposes.isEmpty()
                ? "None is recorded."
                : TextFormat.formatTable(
                    Stream.concat(
                            Stream.of("PROVIDER"),
                            purposes.stream()
                                .map(purpose -> purpose.toUpperCase(Locale.ROOT).replace('_', ' ')))
                        .toList(),
                    rows,
                    row ->
                        Stream.concat(
                                Stream.of(row.getKey()),
                                purposes.stream()
                                    .map(purpose ->
                                        formatTraffic(
                                            row.getValue().trafficByPurpose().get(purpose))))
                            .toList()));
  }

  private static List<?> formatSpace(String name, CapacityQuery.Usage usage) {
    return List.of(
        name,
        usage.hosts(),
        formatBytes(usage.storedBytes()),
        formatBytes(usage.surplusBytes()),
        formatBytes(usage.trashBytes()),
        formatBytes(usage.freeBytes()),
        formatBytes(usage.offlineBytes()));
  }

  private static String formatTraffic(CapacityQuery.@Nullable Traffic traffic) {
    return traffic == null
        ? "-"
        : formatBytes(traffic.sentBytes()) + " / " + formatBytes(traffic.receivedBytes());
  }
}
