package io.wimbrel.cli;

import io.wimbrel.admin.query.HealthQuery;
import io.wimbrel.protocol.config.ClusterConfig;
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
    ClusterConfig config = cluster.readConfig();
    int maxHealth = unavailable ? config.dataPieces() - 1 : config.totalPieces();
    List<HealthQuery.Entry> files =
        cluster.runQuery(access -> HealthQuery.listWorstFiles(access, maxHealth, limit));
    output.printResult(
        files, _ -> files.isEmpty() ? "No file matches." : TextFormat.formatEntries(files));
  }
}
