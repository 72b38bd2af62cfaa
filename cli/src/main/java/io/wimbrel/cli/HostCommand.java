package io.wimbrel.cli;

import static io.wimbrel.admin.query.Quantities.formatCount;

import com.google.common.collect.Maps;
import io.wimbrel.admin.control.HostControl;
import io.wimbrel.admin.query.HostQuery;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.piece.HostListFile;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "host", description = "Manage hosts.")
final class HostCommand {
  @Command(
      name = "import",
      aliases = "add",
      description = "Register the hosts in host-list files, which 'wimbrel server host' writes.")
  void importHosts(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Option(
              names = "--trust-providers",
              description =
                  "Accept several providers or regions in one file, whose columns you have checked.")
          boolean providersTrusted,
      @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files) {
    Map<Path, List<HostRecord>> hostsByFile = Maps.toMap(files, HostListFile::readHosts);
    List<HostRecord> hosts = hostsByFile.values().stream().flatMap(List::stream).toList();
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("no host is listed in " + files);
    }
    output.printResult(
        cluster.runQuery(access -> {
          if (!providersTrusted) {
            HostControl.requireOneDomainPerFile(access, hostsByFile);
          }
          return HostControl.registerHosts(access, hosts);
        }),
        rows -> formatHosts(rows) + "A new host is offline until it answers its first probe.");
  }

  @Command(name = "list", description = "List hosts.")
  void listHosts(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Option(
              names = "--condition",
              split = ",",
              paramLabel = "CONDITION",
              description = "Any of: ${COMPLETION-CANDIDATES}.")
          @Nullable List<HostQuery.Condition> conditions,
      @Option(names = "--hosts", split = ",", paramLabel = "ID", description = "List these hosts.")
          @Nullable List<Integer> hostIds,
      @Mixin DomainOptions domains) {
    List<HostQuery.Row> rows =
        cluster.runQuery(access ->
            HostQuery.listHosts(
                access,
                Objects.requireNonNullElse(conditions, List.of()),
                Objects.requireNonNullElse(hostIds, List.of()),
                domains.listDomains()));
    output.printResult(rows, _ -> rows.isEmpty() ? "No host matches." : formatHosts(rows));
  }

  @Command(
      name = "providers",
      description = "Count each provider's hosts by condition, most offline hosts first.")
  void listProviders(@Mixin ConfigOption cluster, @Mixin OutputOption output) {
    output.printResult(
        cluster.runQuery(HostQuery::listProviders),
        providers ->
            TextFormat.formatTable(
                List.of(
                    "PROVIDER",
                    "HOSTS",
                    "OFFLINE",
                    "UNREACHABLE",
                    "SLOW",
                    "FULL",
                    "DEFERRING REPAIR",
                    "FAILING AUDITS",
                    "FREE ONLINE"),
                providers,
                provider ->
                    List.of(
                        provider.name(),
                        provider.hosts(),
                        provider.countHosts(HostQuery.Condition.OFFLINE),
                        provider.countHosts(HostQuery.Condition.UNREACHABLE),
                        provider.countHosts(HostQuery.Condition.SLOW),
                        provider.countHosts(HostQuery.Condition.FULL),
                        provider.countHosts(HostQuery.Condition.DEFERS_ROUTINE_REPAIR),
                        provider.countHosts(HostQuery.Condition.FAILING_AUDITS),
                        TextFormat.formatBytes(provider.onlineFreeBytes()))));
  }

  @Command(
      name = "drain",
      description =
          "Move all pieces off hosts, in priority order. Repeat the command to see the progress.")
  void drainHosts(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Mixin HostSelection selection,
      @Option(names = "--wait", description = "Return when no piece remains.") boolean wait) {
    long pieceCount =
        cluster.runQuery(access -> {
          Set<Integer> hostIds = selection.fetchHostIds(access);
          HostControl.startDrain(access, hostIds);
          if (wait) {
            HostControl.awaitDrain(
                access,
                hostIds,
                count -> output.printProgress(formatCount(count, "piece") + " remaining"));
          }
          return HostControl.countPieces(access, hostIds);
        });
    output.printResult(
        Map.of("remaining_pieces", pieceCount),
        _ -> "The draining hosts hold " + formatCount(pieceCount, "piece") + ".");
  }

  @Command(name = "cancel-drain", description = "Let draining hosts keep and accept pieces again.")
  void cancelDrain(
      @Mixin ConfigOption cluster, @Mixin OutputOption output, @Mixin HostSelection selection) {
    Set<Integer> hostIds = selection.applyAction(cluster, HostControl::cancelDrain);
    output.printMessage("Cancelled the drain of " + formatCount(hostIds.size(), "host") + ".");
  }

  @Command(name = "release", description = "End the quarantine of hosts.")
  void releaseHosts(
      @Mixin ConfigOption cluster, @Mixin OutputOption output, @Mixin HostSelection selection) {
    Set<Integer> hostIds = selection.applyAction(cluster, HostControl::releaseHosts);
    output.printMessage("Released " + formatCount(hostIds.size(), "host") + " from quarantine.");
  }

  @Command(
      name = "remove",
      description = "Remove hosts permanently. Refuses to leave a chunk unsafe.")
  void removeHosts(
      @Mixin ConfigOption cluster, @Mixin OutputOption output, @Mixin HostSelection selection) {
    Set<Integer> hostIds = selection.applyAction(cluster, HostControl::removeHosts);
    output.printMessage("Removed " + formatCount(hostIds.size(), "host") + ".");
  }

  private static String formatHosts(List<HostQuery.Row> rows) {
    return TextFormat.formatTable(
        List.of(
            "ID",
            "ADDRESS",
            "PROVIDER",
            "REGION",
            "CAPACITY",
            "FREE",
            "LATENCY",
            "OFFLINE SINCE",
            "CONDITIONS"),
        rows,
        row ->
            List.of(
                row.id(),
                row.address(),
                row.provider(),
                row.region(),
                TextFormat.formatBytes(row.capacityBytes()),
                TextFormat.formatBytes(row.freeBytes()),
                row.latencyMs() + " ms",
                TextFormat.formatTime(row.offlineSince()),
                row.conditions()));
  }
}
