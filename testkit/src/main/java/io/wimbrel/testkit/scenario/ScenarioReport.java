package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.testkit.checker.HistoryChecker;
import io.wimbrel.testkit.checker.LinkRates;
import io.wimbrel.testkit.util.ChartPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/**
 * Combines the runner's figures with the history checker's into report.json and report.html.
 *
 * <p>{@link io.wimbrel.testkit.checker.CheckResult} defines the checker's keys. The runner's, which
 * it also saves in run.json, are:
 *
 * <ul>
 *   <li>read_p99_ms, upload_p99_ms: latency from the intended send time, failed requests included.
 *       client_errors counts those.
 *   <li>cpu_s: by role, the CPU time of all its processes during the run.
 *   <li>peak_rss_mib: by role, the peak of its largest process, loading included.
 *   <li>fsck_mismatch_count, read_back: the results of the verification, which runs with repair
 *       paused, without host limits, and after temporary faults have ended.
 *   <li>represented_chunks: the size of a cluster in which the replayed outage puts
 *       namespace.endangered_chunks at risk.
 *   <li>faults, loading_s: the events as injected, and the duration of loading.
 *   <li>errors: processes that exited by themselves, events that could not be injected, fsck
 *       mismatches, and reads of content that was never written.
 * </ul>
 */
public final class ScenarioReport {
  static final String HISTORY_FILE = "history.jsonl";
  static final String FIGURES_FILE = "run.json";
  private static final String JSON_FILE = "report.json";
  private static final String HTML_FILE = "report.html";
  static final List<String> OUTPUT_FILES =
      List.of(HISTORY_FILE, FIGURES_FILE, JSON_FILE, HTML_FILE);

  private ScenarioReport() {}

  /** Checks the history in directory again, and returns the report. It changes no file. */
  public static ObjectNode checkDirectory(Path directory, LinkRates rates) {
    return createReport(directory, rates).without("series");
  }

  static ObjectNode writeReport(Path directory, LinkRates rates) {
    ObjectNode report = createReport(directory, rates);
    String html = ChartPage.renderPage("/scenario-report.html", report);
    report.remove("series");
    try {
      Files.writeString(directory.resolve(HTML_FILE), html);
      Files.writeString(directory.resolve(JSON_FILE), report.toPrettyString() + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return report;
  }

  private static ObjectNode createReport(Path directory, LinkRates rates) {
    ObjectNode report =
        Json.MAPPER.valueToTree(
            HistoryChecker.checkHistory(directory.resolve(HISTORY_FILE), rates));
    if (Files.exists(directory.resolve(FIGURES_FILE))) {
      ObjectNode figures = Json.readFile(directory.resolve(FIGURES_FILE), ObjectNode.class);
      if (figures.has("external_cluster")) {
        // The other fields need the events of the cluster's processes.
        report.retain("passed", "guarantees", "violations", "event_count");
        report.withObjectProperty("guarantees").retain("exact_read");
      }
      figures.forEachEntry(report::putIfAbsent);
      if (!figures.path("errors").isEmpty()) {
        report.put("passed", false);
      }
    }
    return report;
  }
}
