package io.wimbrel.cli;

import io.wimbrel.admin.query.LossExport;
import io.wimbrel.admin.query.LossQuery;
import io.wimbrel.admin.query.UnavailableFileQuery;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "loss",
    description = "Report unavailable files by subscriber, and the offline hosts that they need.")
final class LossCommand extends ClientCommand implements Runnable {
  private static final int DEFAULT_LIMIT = 100;

  @Option(names = "--files", description = "List the files instead of the totals.")
  private boolean files;

  @Option(
      names = "--subscriber",
      paramLabel = "NAME",
      description = "List only this subscriber's files.")
  private String subscriber = "";

  @Option(names = "--after", paramLabel = "TOKEN", description = "Continue a list of files.")
  private String after = "";

  @Option(names = "--limit", description = "The most files on a page; 100 by default.")
  private @Nullable Integer limit;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "Write every row to this file, in UTF-8.")
  private @Nullable Path csvFile;

  @Override
  public void run() {
    boolean paged = !after.isEmpty() || limit != null;
    files |= paged || !subscriber.isEmpty();
    Path target = csvFile;
    if (target != null) {
      if (paged) {
        throw new IllegalArgumentException("--csv writes every row; omit --after and --limit");
      }
      cluster.runAction(access ->
          CsvFile.writeExport(
              target,
              () ->
                  files
                      ? LossExport.exportFiles(access, subscriber)
                      : LossExport.exportSubscribers(access)));
      output.printMessage("Wrote " + target + ".");
    } else if (files) {
      int pageLimit = limit == null ? DEFAULT_LIMIT : limit;
      output.printResult(
          cluster.runQuery(
              access -> UnavailableFileQuery.fetchPage(access, subscriber, after, pageLimit)),
          this::formatPage);
    } else {
      output.printResult(
          cluster.runQuery(LossQuery::fetchReport),
          report ->
              TextFormat.formatWarning(report.certainty())
                  + TextFormat.formatMissingWrites(report.missingWrites())
                  + formatReport(report));
    }
  }

  private static String formatUsage(List<LossQuery.Usage> subscribers) {
    return TextFormat.formatTable(
        List.of("SUBSCRIBER", "FILES", "SIZE", "UNAVAILABLE FILES", "UNAVAILABLE SIZE"),
        subscribers,
        row ->
            List.of(
                row.name(),
                row.files(),
                TextFormat.formatBytes(row.bytes()),
                row.unavailableFiles(),
                TextFormat.formatBytes(row.unavailableBytes())));
  }

  private static String formatReport(LossQuery.Report report) {
    if (report.unavailableFiles() == 0) {
      return "No saved file is recorded as unavailable.";
    }
    LossQuery.Recovery recovery = report.recovery();
    // The totals follow the subscribers, who can fill thousands of lines.
    return "%s%nUnavailable files: %,d (%s). Affected subscribers: %,d.%nReadable if all offline hosts return: %,d.%s%n%n%s%s"
        .formatted(
            formatUsage(report.subscribers()),
            report.unavailableFiles(),
            TextFormat.formatBytes(report.unavailableBytes()),
            report.subscribers().size(),
            recovery.recoverableFiles(),
            recovery.estimated()
                ? " This and the following counts are estimated from a sample."
                : "",
            TextFormat.formatTable(
                List.of(
                    "HOST",
                    "PROVIDER",
                    "ADDRESS",
                    "FILES READABLE WITH IT",
                    "WITH THOSE ABOVE TOO"),
                recovery.hosts(),
                host ->
                    List.of(
                        host.hostId(),
                        host.provider(),
                        host.address(),
                        host.filesAlone(),
                        host.filesCumulative())),
            recovery.truncated()
                ? "Only the first %d hosts are ranked. The other files need further hosts."
                    .formatted(recovery.hosts().size())
                : "");
  }

  private String formatPage(UnavailableFileQuery.Page page) {
    if (page.files().isEmpty()) {
      return after.isEmpty() ? "No file matches." : "No file follows the previous page.";
    }
    return TextFormat.formatTable(
            List.of("HEALTH", "SIZE", "PATH"),
            page.files(),
            file ->
                List.of(
                    file.undecodable() ? "undecodable" : file.health(),
                    TextFormat.formatBytes(file.bytes()),
                    file.path()))
        + (page.next().isEmpty() ? "" : "Continue with --after " + page.next());
  }
}
