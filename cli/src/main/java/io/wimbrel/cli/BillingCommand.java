package io.wimbrel.cli;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterators;
import io.wimbrel.admin.query.BillingPeriod;
import io.wimbrel.admin.query.BillingQuery;
import io.wimbrel.admin.query.BillingReport;
import io.wimbrel.admin.query.ClusterAccess;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "billing",
    description = "List byte-hours, traffic and requests by UTC day.",
    subcommands = {BillingCommand.Subscribers.class, BillingCommand.Hosts.class})
final class BillingCommand {
  /** The options and output of both reports. */
  abstract static class ReportCommand extends ClientCommand implements Runnable {
    /** A table needs its rows in memory, so a longer report has several. */
    private static final int TABLE_ROWS = 1000;

    @Option(
        names = "--from",
        paramLabel = "DATE",
        description = "The first day, such as 2027-01-01; by default the first of the month.")
    private String from = "";

    @Option(names = "--to", paramLabel = "DATE", description = "The last day; by default today.")
    private String to = "";

    @Option(names = "--total", description = "Sum the days.")
    private boolean total;

    @Option(
        names = "--csv",
        paramLabel = "FILE",
        description = "Write the rows to this file, in UTF-8.")
    private @Nullable Path csvFile;

    abstract BillingReport fetchReport(ClusterAccess access, BillingPeriod period);

    @Override
    public void run() {
      var period = BillingPeriod.parsePeriod(from, to, total);
      Path target = csvFile;
      if (target == null) {
        cluster.runAction(access -> printReport(fetchReport(access, period)));
      } else {
        cluster.runAction(
            access -> CsvFile.writeExport(target, () -> fetchReport(access, period).exportCsv()));
        output.printMessage("Wrote " + target + ".");
      }
    }

    private void printReport(BillingReport report) {
      PrintWriter writer = output.getWriter();
      try {
        if (output.isJson()) {
          report.exportJson().writer().writeRows(writer);
        } else {
          printTables(report, writer);
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot print the report: " + e, e);
      }
      writer.flush();
    }

    private static void printTables(BillingReport report, PrintWriter writer) {
      List<String> header =
          report.columns().stream().map(column -> Ascii.toUpperCase(column.name())).toList();
      var tables = Iterators.partition(report.iterateRows(), TABLE_ROWS);
      if (!tables.hasNext()) {
        writer.println("No usage is recorded for this selection.");
      }
      tables.forEachRemaining(rows ->
          writer.print(TextFormat.formatTable(header, rows, row -> List.copyOf(row.values()))));
    }
  }

  @Command(name = "subscribers", description = "List what each subscriber has used.")
  static final class Subscribers extends ReportCommand {
    @Option(names = "--subscriber", paramLabel = "NAME", description = "List only this one.")
    private String name = "";

    @Override
    BillingReport fetchReport(ClusterAccess access, BillingPeriod period) {
      return BillingQuery.listSubscribers(access, period, name);
    }
  }

  @Command(
      name = "hosts",
      description = "List what each host has provided, as the cluster measured it.")
  static final class Hosts extends ReportCommand {
    @Option(names = "--host", paramLabel = "ID", description = "List only this host.")
    private @Nullable Integer hostId;

    @Option(names = "--provider", paramLabel = "NAME", description = "List only its hosts.")
    private String provider = "";

    @Override
    BillingReport fetchReport(ClusterAccess access, BillingPeriod period) {
      if (hostId != null) {
        checkRange("--host", hostId, 1, Integer.MAX_VALUE);
      }
      return BillingQuery.listHosts(access, period, hostId == null ? 0 : hostId, provider);
    }
  }
}
