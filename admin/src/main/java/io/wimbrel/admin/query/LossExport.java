package io.wimbrel.admin.query;

import static org.apache.commons.csv.CSVFormat.RFC4180;

/**
 * Exports parts of the loss report as CSV. Every text cell starts with a bucket name, so a
 * spreadsheet evaluates no subscriber's key as a formula.
 */
public final class LossExport {
  private LossExport() {}

  public static Export exportSubscribers(ClusterAccess access) {
    LossQuery.Report report = LossQuery.fetchReport(access);
    return Export.ofCsv(output -> {
      RFC4180.printRecord(
          output, "subscriber", "files", "bytes", "unavailable_files", "unavailable_bytes");
      for (LossQuery.Usage row : report.subscribers()) {
        RFC4180.printRecord(
            output,
            row.name(),
            row.files(),
            row.bytes(),
            row.unavailableFiles(),
            row.unavailableBytes());
      }
    });
  }

  /** Exports all unavailable files, or those of a nonempty subscriberName, one page at a time. */
  public static Export exportFiles(ClusterAccess access, String subscriberName) {
    int limit = UnavailableFileQuery.MAX_PAGE_FILES;
    UnavailableFileQuery.Page firstPage =
        UnavailableFileQuery.fetchPage(access, subscriberName, "", limit);
    return Export.ofCsv(output -> {
      RFC4180.printRecord(output, "subscriber", "path", "bytes", "health", "undecodable");
      for (var page = firstPage;
          ;
          page = UnavailableFileQuery.fetchPage(access, subscriberName, page.next(), limit)) {
        for (UnavailableFileQuery.Row row : page.files()) {
          RFC4180.printRecord(
              output, row.subscriber(), row.path(), row.bytes(), row.health(), row.undecodable());
        }
        if (page.next().isEmpty()) {
          return;
        }
      }
    });
  }
}
