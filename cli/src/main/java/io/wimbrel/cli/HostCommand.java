package io.wimbrel.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.admin.control.HostControl;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.HostQuery;
import io.wimbrel.protocol.piece.HostListFile;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "host", description = "Manage hosts.")
final class HostCommand {
  /**
   * Longer than a transfer that chose its hosts before the drain began normally takes to commit.
   */
  private static final int DRAIN_SETTLING_SECONDS = 3;

  @Command(
      name = "import",
      aliases = "add",
      description = "Register the hosts in host-list files, which 'wimbrel server host' writes.")
  void importHosts(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files) {
    List<HostRecord> hosts =
        files.stream().flatMap(file -> HostListFile.readHosts(file).stream()).toList();
    output.printResult(
        cluster.runQuery(access -> HostControl.registerHosts(access, hosts)),
        HostCommand::formatHosts);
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
      @Option(
              names = "--provider",
              paramLabel = "NAME",
              description = "List this provider's hosts.")
          @Nullable List<String> providers) {
    List<HostQuery.Row> rows =
        cluster.runQuery(access ->
            HostQuery.listHosts(
                access,
                Objects.requireNonNullElse(conditions, List.of()),
                Objects.requireNonNullElse(hostIds, List.of()),
                Objects.requireNonNullElse(providers, List.of())));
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
                    "SLOW",
                    "FULL",
                    "FAILING AUDITS",
                    "FREE ONLINE"),
                providers,
                provider ->
                    List.of(
                        provider.name(),
                        provider.hosts(),
                        provider.countHosts(HostQuery.Condition.OFFLINE),
                        provider.countHosts(HostQuery.Condition.SLOW),
                        provider.countHosts(HostQuery.Condition.FULL),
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
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",") Set<Integer> hostIds,
      @Option(names = "--wait", description = "Return when no piece remains.") boolean wait) {
    long pieceCount =
        cluster.runQuery(access -> {
          HostControl.startDrain(access, hostIds);
          return wait
              ? awaitDrain(access, hostIds, output)
              : HostControl.countPieces(access, hostIds);
        });
    output.printResult(
        Map.of("remaining_pieces", pieceCount),
        _ -> "The draining hosts hold " + pieceCount + " pieces.");
  }

  @Command(name = "cancel-drain", description = "Let draining hosts keep and accept pieces again.")
  void cancelDrain(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",") Set<Integer> hostIds) {
    cluster.runAction(access -> HostControl.cancelDrain(access, hostIds));
    output.printMessage(hostIds.size() + " hosts are no longer draining.");
  }

  @Command(name = "release", description = "End the quarantine of hosts.")
  void releaseHosts(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",") Set<Integer> hostIds) {
    cluster.runAction(access -> HostControl.releaseHosts(access, hostIds));
    output.printMessage(hostIds.size() + " hosts are released from quarantine.");
  }

  @Command(name = "remove", description = "Remove hosts for good. Refuses to leave a chunk unsafe.")
  void removeHosts(
      @Mixin ConfigOption cluster,
      @Mixin OutputOption output,
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",") Set<Integer> hostIds) {
    cluster.runAction(access -> HostControl.removeHosts(access, hostIds));
    output.printMessage(hostIds.size() + " hosts are removed.");
  }

  private static long awaitDrain(ClusterAccess access, Set<Integer> hostIds, OutputOption output) {
    for (int emptyCount = 0; emptyCount < DRAIN_SETTLING_SECONDS; ) {
      Uninterruptibles.sleepUninterruptibly(1, TimeUnit.SECONDS);
      long pieceCount = HostControl.countPieces(access, hostIds);
      output.printProgress(pieceCount + " pieces remain");
      emptyCount = pieceCount == 0 ? emptyCount + 1 : 0;
    }
    return 0;
  }

  private static String formatHosts(List<HostQuery.Row> rows) {
    return TextFormat.formatTable(
        List.of("ID", "ADDRESS", "PROVIDER", "CAPACITY", "FREE", "LATENCY", "CONDITIONS"),
        rows,
        row ->
            List.of(
                row.id(),
                row.address(),
                row.provider(),
                TextFormat.formatBytes(row.capacityBytes()),
                TextFormat.formatBytes(row.freeBytes()),
                row.latencyMs() + " ms",
                row.conditions()));
  }
}
