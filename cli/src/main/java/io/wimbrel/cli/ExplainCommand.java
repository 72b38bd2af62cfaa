package io.wimbrel.cli;

import io.wimbrel.admin.query.ExplainQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Explain why a file is, or is not yet, being repaired.")
final class ExplainCommand extends ClientCommand implements Runnable {
  @Parameters(
      paramLabel = "BUCKET/PATH",
      description = "A file, or a directory for its worst file.")
  private String path = "";

  @Override
  public void run() {
    output.printResult(
        cluster.runQuery(access -> ExplainQuery.explainPath(access, path)),
        result ->
            "%s: health %s, %s%n%s"
                .formatted(
                    TextFormat.escapeText(result.path()),
                    TextFormat.formatHealth(result.health(), result.certainty()),
                    result.state(),
                    result.reason()));
  }
}
