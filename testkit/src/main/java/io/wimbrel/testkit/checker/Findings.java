package io.wimbrel.testkit.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Counts checks and violations by rule, and keeps the description of every violation. */
final class Findings {
  /** Bounds memory. It applies per message, so that a frequent violation hides no other kind. */
  static final int MAX_SAMPLES_PER_FORMAT = 100_000;

  private static final class Counter {
    long checkedCount;
    long violationCount;
  }

  private final Map<Rule, Counter> counters = new EnumMap<>(Rule.class);
  private final Map<String, Long> countsByFormat = new HashMap<>();
  private final List<String> samples = new ArrayList<>();
  private final long timeZero;
  private long time;

  Findings(long timeZero) {
    this.timeZero = timeZero;
  }

  /** Sets the time of the following violations. */
  void setTime(long time) {
    this.time = time;
  }

  void countChecks(Rule rule, long count) {
    getCounter(rule).checkedCount += count;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void addViolation(Rule rule, String format, Object... arguments) {
    getCounter(rule).violationCount++;
    long count = countsByFormat.merge(format, 1L, Long::sum);
    if (count <= MAX_SAMPLES_PER_FORMAT + 1) {
      String suffix =
          count > MAX_SAMPLES_PER_FORMAT ? " (later violations of this kind are only counted)" : "";
      samples.add(rule.getKey() + " " + prefixTime(format.formatted(arguments)) + suffix);
    }
  }

  String prefixTime(String description) {
    return "at " + Times.toSeconds(time - timeZero) + " s: " + description;
  }

  List<String> getSamples() {
    return List.copyOf(samples);
  }

  Map<String, CheckResult.Counts> getCounts(Predicate<Rule> filter) {
    var counts = new LinkedHashMap<String, CheckResult.Counts>();
    for (Rule rule : Rule.values()) {
      if (filter.test(rule)) {
        Counter counter = getCounter(rule);
        counts.put(
            rule.getKey(), new CheckResult.Counts(counter.checkedCount, counter.violationCount));
      }
    }
    return counts;
  }

  private Counter getCounter(Rule rule) {
    return counters.computeIfAbsent(rule, _ -> new Counter());
  }
}
