package io.wimbrel.admin.query;

import java.io.IOException;
import java.io.Writer;

/** A result that is written while it is fetched, and whose first query has succeeded. */
public record Export(String contentType, RowWriter writer) {
  /** Writes the whole document, and neither flushes nor closes output. */
  @FunctionalInterface
  public interface RowWriter {
    void writeRows(Writer output) throws IOException;
  }

  static Export ofCsv(RowWriter writer) {
    return new Export("text/csv", writer);
  }
}
