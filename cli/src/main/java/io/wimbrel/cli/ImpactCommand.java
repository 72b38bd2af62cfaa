package io.wimbrel.cli;

import static io.wimbrel.admin.query.Quantities.formatCount;

import io.wimbrel.admin.query.ImpactQuery;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "impact",
    description = "Show what would happen if hosts failed now. Changes nothing.")
final class ImpactCommand extends ClientCommand implements Runnable {
  @Option(names = "--hosts", split = ",", paramLabel = "ID", description = "Hosts that fail.")
  private List<Integer> hostIds = new ArrayList<>();

  @Mixin private DomainOptions domains = new DomainOptions();

  @Override
  public void run() {
    output.printResult(
        cluster.runQuery(
            access -> ImpactQuery.computeImpact(access, hostIds, domains.listDomains())),
        ImpactCommand::formatResult);
  }

  private static String formatResult(ImpactQuery.Result result) {
    return TextFormat.formatWarning(result.certainty())
        + "Losing %s (%s) leaves %s unavailable, %,d at risk and %,d to repair.%nRepair would transfer about %s.%n%n%s%n%s"
            .formatted(
                formatCount(result.hosts(), "host"),
                formatCount(result.pieces(), "piece"),
                formatCount(result.unavailableChunks(), "chunk"),
                result.unsafeChunks(),
                result.degradedChunks(),
                TextFormat.formatBytes(result.estimatedRepairBytes()),
                TextFormat.formatHistogram(result.healthHistogram()),
                TextFormat.formatEntries(result.worstFiles()));
  }
}
