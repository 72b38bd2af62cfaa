package io.wimbrel.admin.query;

import com.google.common.collect.Iterators;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.v1.DailyUsage;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;

/** Usage records and their columns. It fetches rows while it is read, and can be read once. */
public record BillingReport(List<Column> columns, Iterator<DailyUsage> records) {
  private static final CSVFormat CSV =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.NON_NUMERIC).get();

  /** extractor returns a String or a Number. */
  public record Column(String name, Function<DailyUsage, Object> extractor) {}

  /** Returns each row's values by column name, in column order. */
  public Iterator<Map<String, Object>> iterateRows() {
    return Iterators.transform(
        records,
        record -> {
          Map<String, Object> row = new LinkedHashMap<>();
          columns.forEach(column -> row.put(column.name(), column.extractor().apply(record)));
          return row;
        });
  }

  public Export exportJson() {
    return new Export(
        "application/json",
        output -> {
          output.write('[');
          for (var rows = iterateRows(); rows.hasNext(); ) {
            output.write(Json.MAPPER.writeValueAsString(rows.next()));
            output.write(rows.hasNext() ? ",\n" : "");
          }
          output.write("]\n");
        });
  }

  public Export exportCsv() {
    return Export.ofCsv(output -> {
      CSV.printRecord(output, columns.stream().map(Column::name).toArray());
      for (var rows = iterateRows(); rows.hasNext(); ) {
        CSV.printRecord(
            output, rows.next().values().stream().map(BillingReport::escapeFormula).toArray());
      }
    });
  }

  /** An apostrophe precedes text that a spreadsheet could evaluate. */
  private static Object escapeFormula(Object value) {
    return value instanceof String text
            && !text.isEmpty()
            && !Character.isLetterOrDigit(text.codePointAt(0))
            && !text.startsWith("[")
        ? "'" + text
        : value;
  }
}
