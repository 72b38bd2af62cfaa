package io.wimbrel.cli;

import io.wimbrel.admin.query.HealthCertainty;
import io.wimbrel.admin.query.HealthQuery;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "files", description = "List the least healthy files of all subscribers.")
final class FilesCommand extends ClientCommand implements Runnable {
  @Option(names = "--unavailable", description = "List only files with an unavailable chunk.")
  private boolean unavailable;

  @Option(names = "--limit", description = "The most files to list.")
  private int limit = 100;

  @Override
  public void run() {
    cluster.runAction(access -> {
      HealthCertainty certainty = HealthCertainty.fetchCertainty(access);
      List<HealthQuery.Entry> files =
          unavailable
              ? HealthQuery.listUnavailableFiles(access, limit)
              : HealthQuery.listWorstFiles(access, access.getConfig().totalPieces(), limit);
      output.printResult(
          files,
          _ ->
              TextFormat.formatWarning(certainty)
                  + (files.isEmpty()
                      ? "No file matches."
                      : TextFormat.formatEntries(files)
                          + TextFormat.formatLimitNote(files.size(), limit)));
    });
  }
}
