package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.security.SecretFiles;
import io.wimbrel.protocol.v1.ScenarioFinished;
import io.wimbrel.protocol.v1.ScenarioStarted;
import io.wimbrel.testkit.checker.LinkRates;
import io.wimbrel.testkit.cluster.ClusterLayout;
import io.wimbrel.testkit.history.EventRecorder;
import io.wimbrel.testkit.history.LogMerger;
import io.wimbrel.testkit.util.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** The output directory of a run, in which events are recorded and then merged into a history. */
public record ScenarioOutput(Path directory) {
  private static final String MARKER_FILE = ".scenario";

  /** The process name under which the runner records its events. */
  private static final String RUNNER_NAME = "runner";

  ClusterLayout getLayout() {
    return new ClusterLayout(directory.resolve("cluster"));
  }

  /** Returns the directory to which the nodes of a distributed scenario deliver their logs. */
  Path getDeliveryDirectory() {
    return getLayout().directory().resolve("delivered-events");
  }

  /** The run function returns its figures, and adds the incarnation count of each process. */
  ObjectNode recordRun(
      ScenarioStarted started, BiFunction<EventSink, ScenarioFinished.Builder, ObjectNode> run) {
    deleteEarlierRun();
    try (var recorder = EventRecorder.open(getLayout().getEventDirectory(), RUNNER_NAME)) {
      recorder.recordEvent(() -> started);
      var finished = ScenarioFinished.newBuilder().putIncarnationCounts(RUNNER_NAME, 1);
      ObjectNode figures = run.apply(recorder, finished);
      Json.MAPPER.writeValue(directory.resolve(ScenarioReport.FIGURES_FILE), figures);
      recorder.recordEvent(finished::build);
      return figures;
    }
  }

  /**
   * Merges the nodes' logs below logDirectories with the runner's, and returns the report. Without
   * logDirectories it takes the logs that the nodes delivered.
   */
  public ObjectNode mergeDistributedLogs(
      List<Path> logDirectories, LinkRates rates, Consumer<String> log) {
    Path figuresFile = directory.resolve(ScenarioReport.FIGURES_FILE);
    ObjectNode figures = Json.readFile(figuresFile, ObjectNode.class);
    var directories =
        new ArrayList<>(
            logDirectories.isEmpty() ? List.of(getDeliveryDirectory()) : logDirectories);
    directories.add(getLayout().getEventDirectory());
    LogMerger.Summary summary =
        LogMerger.mergeDistributedLogs(directories, directory.resolve(ScenarioReport.HISTORY_FILE));
    figures
        .putObject("clock_error_bound_ms")
        .put("p50", summary.clockErrorNanos().getValueAtPercentile(50) / 1e6)
        .put("p99", summary.clockErrorNanos().getValueAtPercentile(99) / 1e6)
        .put("max", summary.clockErrorNanos().getMaxValue() / 1e6);
    Json.MAPPER.writeValue(figuresFile, figures);
    return checkHistory(summary, rates, log);
  }

  /** Replaces the logs of this machine's processes with their history, and returns the report. */
  ObjectNode mergeLocalLogs(Consumer<String> log) {
    Path eventDirectory = getLayout().getEventDirectory();
    LogMerger.Summary summary =
        LogMerger.mergeLocalLogs(eventDirectory, directory.resolve(ScenarioReport.HISTORY_FILE));
    FileTrees.deleteTree(eventDirectory);
    return checkHistory(summary, LinkRates.NONE, log);
  }

  private ObjectNode checkHistory(
      LogMerger.Summary summary, LinkRates rates, Consumer<String> log) {
    log.accept("Checking " + summary.eventCount() + " recorded events");
    return ScenarioReport.writeReport(directory, rates);
  }

  /** A failed run must leave no stale report. */
  private void deleteEarlierRun() {
    ClusterLayout layout = getLayout();
    Path marker = layout.directory().resolve(MARKER_FILE);
    if (Files.exists(layout.getConfigFile())
        || (Files.exists(layout.directory()) && !Files.exists(marker))) {
      throw new IllegalArgumentException(
          layout.directory()
              + " is in use or was not left by a finished scenario; choose another output directory");
    }
    FileTrees.deleteTree(layout.directory());
    SecretFiles.writeSecretFile(marker, new byte[0]);
    ScenarioReport.OUTPUT_FILES.forEach(name -> FileTrees.deleteTree(directory.resolve(name)));
  }
}
