package io.wimbrel.cli;

import io.wimbrel.admin.query.HealthCertainty;
import io.wimbrel.admin.query.HealthHistogram;
import io.wimbrel.admin.query.HealthQuery;
import io.wimbrel.admin.query.HistoryQuery;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats results for a terminal. */
final class TextFormat {
  private static final int BAR_WIDTH = 40;
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

  private TextFormat() {}

  /** Formats aligned columns; returns an empty string when there are no items. */
  static <T> String formatTable(
      List<String> header, List<T> items, Function<T, List<?>> cellExtractor) {
    if (items.isEmpty()) {
      return "";
    }
    List<List<String>> rows = new ArrayList<>(List.of(header));
    items.forEach(
        item -> rows.add(cellExtractor.apply(item).stream().map(TextFormat::formatCell).toList()));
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

  /**
   * Replaces control and bidirectional control characters, so that a name cannot drive the
   * terminal.
   */
  static String escapeText(Object value) {
    return CONTROL_CHARACTER.matcher(String.valueOf(value)).replaceAll("?");
  }

  /** A Long is a count, and gets digit separators; an Integer may be an id, and gets none. */
  static String formatCell(Object value) {
    return switch (value) {
      case Long count -> "%,d".formatted(count);
      case List<?> items when items.isEmpty() -> "-";
      case List<?> items ->
          items.stream().map(TextFormat::escapeText).collect(Collectors.joining(","));
      default -> escapeText(value);
    };
  }

  static String formatHealth(Object recordedHealth, HealthCertainty certainty) {
    return certainty.isHealthKnown()
        ? recordedHealth.toString()
        : "unknown (recorded: " + recordedHealth + ")";
  }

  /** Returns a line that precedes results based on uncertain health, or an empty string. */
  static String formatWarning(HealthCertainty certainty) {
    return certainty.isHealthKnown()
        ? ""
        : "Health is unknown: " + certainty.formatReasons() + ".\n";
  }

  static String formatLimitNote(int rowCount, int limit) {
    return rowCount < limit ? "" : "The list ends at --limit " + limit + ".";
  }

  static String formatTime(@Nullable Instant time) {
    return time == null ? "-" : time.truncatedTo(ChronoUnit.SECONDS).toString();
  }

  static String formatDuration(double seconds) {
    if (seconds < 120) {
      return "%.0f s".formatted(Math.ceil(seconds));
    }
    return seconds < 7200 ? "%.0f min".formatted(seconds / 60) : "%.0f h".formatted(seconds / 3600);
  }

  static String formatEntries(List<HealthQuery.Entry> entries) {
    return formatTable(
        List.of("HEALTH", "TYPE", "PATH", "SUBSCRIBER"),
        entries,
        entry ->
            List.of(
                entry.health(),
                entry.directory() ? "directory" : "file",
                entry.path(),
                entry.subscriber()));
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

  /** Returns a line for each window. */
  static String formatMissingWrites(List<HistoryQuery.MissingWrites> windows) {
    return windows.stream()
        .map(window ->
            "The metadata was restored: writes from %s to %s may be missing.%n"
                .formatted(window.from(), window.until()))
        .collect(Collectors.joining());
  }
}
