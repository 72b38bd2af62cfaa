package io.wimbrel.cli;

import io.wimbrel.admin.query.HealthQuery;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "health",
    description = "Show the health of a file or directory, and its worst children or chunks.")
final class HealthCommand extends ClientCommand implements Runnable {
  @Parameters(
      arity = "0..1",
      paramLabel = "BUCKET[/PATH]",
      description = "Omit it to list the worst buckets.")
  private String path = "";

  @Option(names = "--limit", description = "The most children or chunks to list.")
  private int limit = 1000;

  @Override
  public void run() {
    output.printResult(
        cluster.runQuery(access -> HealthQuery.fetchHealth(access, path, limit)),
        this::formatResult);
  }

  private String formatResult(HealthQuery.Result result) {
    return "%s%s: health %s%n"
            .formatted(
                result.path().isEmpty() ? "cluster" : TextFormat.escapeText(result.path()),
                result.openUpload() ? " (open upload)" : "",
                TextFormat.formatHealth(result.health(), result.certainty()))
        + TextFormat.formatWarning(result.certainty())
        + TextFormat.formatEntries(result.children())
        + TextFormat.formatTable(
            List.of(
                "OFFSET", "HEALTH", "SURPLUS", "HOSTS OF MISSING PIECES", "HOSTS OF LIVE PIECES"),
            result.chunks().stream()
                .sorted(Comparator.comparingInt(HealthQuery.Chunk::health))
                .toList(),
            chunk ->
                List.of(
                    chunk.offset(),
                    chunk.health(),
                    chunk.surplus(),
                    chunk.listMissingHosts(),
                    chunk.hosts()))
        + TextFormat.formatLimitNote(result.children().size() + result.chunks().size(), limit);
  }
}
