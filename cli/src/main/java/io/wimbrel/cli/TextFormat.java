package io.wimbrel.cli;

import io.wimbrel.admin.query.HealthHistogram;
import io.wimbrel.admin.query.HealthQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats results for a terminal. */
final class TextFormat {
  private static final int BAR_WIDTH = 40;

  private TextFormat() {}

  /** Formats aligned columns; returns an empty string when there are no items. */
  static <T> String formatTable(
      List<String> header, List<T> items, Function<T, List<?>> cellExtractor) {
    if (items.isEmpty()) {
      return "";
    }
    List<List<String>> rows = new ArrayList<>(List.of(header));
    items.forEach(
        item -> rows.add(cellExtractor.apply(item).stream().map(TextFormat::escapeText).toList()));
    String format =
        IntStream.range(0, header.size())
            .mapToObj(column ->
                "%-"
                    + (2 + rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
                    + "s")
            .collect(Collectors.joining());
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }

  /** Replaces control characters, so that a file name cannot drive the terminal. */
  static String escapeText(Object value) {
    return String.valueOf(value).replaceAll("\\p{Cc}", "?");
  }

  static String formatEntries(List<HealthQuery.Entry> entries) {
    return formatTable(
        List.of("HEALTH", "TYPE", "PATH"),
        entries,
        entry -> List.of(entry.health(), entry.directory() ? "directory" : "file", entry.path()));
  }

  static String formatHistogram(HealthHistogram histogram) {
    List<Long> counts = histogram.counts();
    long largestCount = Collections.max(counts);
    return formatTable(
        List.of("HEALTH", "CHUNKS", ""),
        IntStream.range(0, counts.size()).filter(health -> counts.get(health) > 0).boxed().toList(),
        health ->
            List.of(
                health,
                counts.get(health),
                "#".repeat((int) Math.ceilDiv(counts.get(health) * BAR_WIDTH, largestCount))));
  }

  static String formatBytes(long byteCount) {
    int exponent = (63 - Long.numberOfLeadingZeros(Math.max(1, byteCount))) / 10;
    return exponent == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            byteCount / Math.pow(1024, exponent),
            "KMGTPE".charAt(exponent - 1));
  }
}
