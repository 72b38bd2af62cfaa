package io.wimbrel.benchmarks.policy;

import io.wimbrel.benchmarks.policy.PolicyBenchmarkResult.Metrics;
import io.wimbrel.benchmarks.policy.PolicyBenchmarkResult.Run;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.testkit.util.ChartPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import tools.jackson.databind.node.ObjectNode;

/** Presents a policy comparison as a table, as JSON and as plots. */
public final class PolicyReport {
  private static final String ROW = "%-17s %-9s %-20s %5s %10s %8s %8s %10s%n";

  private PolicyReport() {}

  /** Writes policy.json and policy.html into an existing directory. */
  public static void writeReport(PolicyBenchmarkResult result, Path directory) throws IOException {
    ObjectNode report = Json.MAPPER.valueToTree(result);
    Files.writeString(directory.resolve("policy.json"), report.toPrettyString() + "\n");
    report.set(
        "samples", Json.MAPPER.valueToTree(result.runs().stream().map(Run::samples).toList()));
    Files.writeString(
        directory.resolve("policy.html"), ChartPage.renderPage("/policy-report.html", report));
  }

  public static String formatTable(PolicyBenchmarkResult result) {
    var table =
        new StringBuilder(
            ROW.formatted(
                "Trace", "Detection", "Policy", "Seed", "Safety (s)", "Lost", "Queued", "Reads"));
    for (Run run : result.runs()) {
      Metrics metrics = run.metrics();
      table.append(
          ROW.formatted(
              run.trace(),
              run.detection(),
              run.policy(),
              run.seed(),
              Objects.toString(metrics.timeToSafetyS(), "never"),
              metrics.lostChunks(),
              metrics.peakQueuedChunks(),
              metrics.metadataReads()));
    }
    return table.append("Verified: ").append(result.verified()).toString();
  }
}
