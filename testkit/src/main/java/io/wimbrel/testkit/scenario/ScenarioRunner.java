package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.SecretFiles;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ScenarioFinished;
import io.wimbrel.protocol.v1.ScenarioStarted;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterLayout;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.distributed.DistributedCluster;
import io.wimbrel.testkit.history.EventRecorder;
import io.wimbrel.testkit.history.LogMerger;
import io.wimbrel.testkit.util.FileTrees;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs a scenario, and writes history.jsonl, report.json and report.html to a directory. */
public final class ScenarioRunner {
  private static final String MARKER_FILE = ".scenario";
  private static final int MAX_LOCAL_PROCESS_COUNT = 64;

  /** The process name under which the runner records its events. */
  private static final String RUNNER_NAME = "runner";

  private ScenarioRunner() {}

  /** Runs scenario on a temporary local cluster, and returns the report. */
  public static ObjectNode runLocal(Scenario scenario, Path outputDirectory, Consumer<String> log) {
    return runLocal(scenario, outputDirectory, log, _ -> {});
  }

  /**
   * As {@link #runLocal(Scenario, Path, Consumer)}; customizer may change the cluster's options.
   */
  public static ObjectNode runLocal(
      Scenario scenario,
      Path outputDirectory,
      Consumer<String> log,
      Consumer<ClusterOptions> customizer) {
    scenario.events().forEach(ScenarioEvent::checkLocal);
    for (Role role : Role.values()) {
      Checks.checkRange(
          "cluster." + role, scenario.getProcessCount(role), 0, MAX_LOCAL_PROCESS_COUNT);
    }
    ClusterConfig config = createConfig(scenario);
    ClusterOptions options = createOptions(scenario);
    customizer.accept(options);
    ClusterLayout layout = prepareDirectory(outputDirectory);
    recordRun(
        outputDirectory,
        layout,
        describeRun(scenario, config, false),
        (events, finished) -> {
          log.accept(
              "Starting a local cluster with "
                  + scenario.hosts().count()
                  + " hosts; logs are in "
                  + layout.getLogDirectory());
          try (var cluster =
              LocalCluster.startTemporary(layout.directory(), options.withRecording(events))) {
            ObjectNode figures =
                new ScenarioRun(scenario, cluster.getClient(), cluster, events, log)
                    .runPhases(cluster.listGatewayUris(), "subscriber");
            for (NodeSpec node : cluster.getProcesses().listNodes()) {
              finished.putIncarnationCounts(
                  node.name(), EventRecorder.countLogs(layout.getEventDirectory(), node.name()));
            }
            return figures;
          }
        });
    return mergeLocalLogs(outputDirectory, log);
  }

  /**
   * Loads and drives a cluster that is already running. It injects no faults, and the history holds
   * only the requests and responses of its clients.
   */
  public static ObjectNode runExternal(
      Scenario scenario,
      ClusterConfig config,
      List<URI> gateways,
      Path outputDirectory,
      Consumer<String> log) {
    checkConfig(scenario, config);
    if (!scenario.events().isEmpty() || scenario.churn() != null) {
      log.accept(
          "The scenario's events and churn are not injected into an external cluster; inject them after 'loading ended'");
    }
    recordRun(
        outputDirectory,
        prepareDirectory(outputDirectory),
        describeRun(scenario, config, true),
        (events, _) -> {
          try (var client = new ClusterClient(config)) {
            boolean repairPaused =
                Rpcs.await(client.getView().refreshSnapshot()).getSettings().getRepairPaused();
            Runnable restoreSettings = () -> client.setRepairPaused(repairPaused);
            var shutdownHook = new Thread(restoreSettings, "restore-settings");
            Runtime.getRuntime().addShutdownHook(shutdownHook);
            try {
              return new ScenarioRun(scenario, client, null, events, log)
                  .runPhases(gateways, "scenario-" + Secrets.generateHex(4))
                  .put("external_cluster", true);
            } finally {
              restoreSettings.run();
              Runtime.getRuntime().removeShutdownHook(shutdownHook);
            }
          }
        });
    return mergeLocalLogs(outputDirectory, log);
  }

  /**
   * Runs scenario on the {@link ScenarioNode} processes that report to address, and returns the
   * runner's figures. {@link #mergeDistributedLogs} then creates the history and the report.
   */
  public static ObjectNode runDistributed(
      Scenario scenario,
      ClusterConfig config,
      Endpoint address,
      Path outputDirectory,
      Consumer<String> log) {
    checkConfig(scenario, config);
    scenario.events().forEach(ScenarioEvent::checkDistributed);
    return recordRun(
        outputDirectory,
        prepareDirectory(outputDirectory),
        describeRun(scenario, config, false),
        (events, finished) -> {
          log.accept("Waiting for the nodes on " + address);
          try (var cluster =
              DistributedCluster.awaitCluster(
                  config, address, createOptions(scenario).withRecording(events))) {
            ObjectNode figures =
                new ScenarioRun(scenario, cluster.getClient(), cluster, events, log)
                    .runPhases(cluster.listGatewayUris(), "subscriber");
            finished.mergeFrom(cluster.getProcesses().stopNodes());
            return figures;
          }
        });
  }

  /** Merges the nodes' logs below logDirectories with the runner's, and returns the report. */
  public static ObjectNode mergeDistributedLogs(
      Path outputDirectory, List<Path> logDirectories, Consumer<String> log) {
    Path figuresFile = outputDirectory.resolve(ScenarioReport.FIGURES_FILE);
    ObjectNode figures = Json.readFile(figuresFile, ObjectNode.class);
    var directories = new ArrayList<>(logDirectories);
    directories.add(getLayout(outputDirectory).getEventDirectory());
    LogMerger.Summary summary =
        LogMerger.mergeDistributedLogs(
            directories, outputDirectory.resolve(ScenarioReport.HISTORY_FILE));
    figures
        .putObject("clock_error_bound_ms")
        .put("p50", summary.clockErrorNanos().getValueAtPercentile(50) / 1e6)
        .put("p99", summary.clockErrorNanos().getValueAtPercentile(99) / 1e6)
        .put("max", summary.clockErrorNanos().getMaxValue() / 1e6);
    Json.MAPPER.writeValue(figuresFile, figures);
    return checkHistory(outputDirectory, summary, log);
  }

  private static ObjectNode mergeLocalLogs(Path outputDirectory, Consumer<String> log) {
    Path eventDirectory = getLayout(outputDirectory).getEventDirectory();
    LogMerger.Summary summary =
        LogMerger.mergeLocalLogs(
            eventDirectory, outputDirectory.resolve(ScenarioReport.HISTORY_FILE));
    FileTrees.deleteTree(eventDirectory);
    return checkHistory(outputDirectory, summary, log);
  }

  private static ObjectNode checkHistory(
      Path outputDirectory, LogMerger.Summary summary, Consumer<String> log) {
    log.accept("Checking " + summary.eventCount() + " recorded events");
    return ScenarioReport.writeReport(outputDirectory);
  }

  private static void checkConfig(Scenario scenario, ClusterConfig config) {
    JsonNode actualValues = Json.MAPPER.valueToTree(config);
    scenario
        .getConfigOverrides()
        .forEach((key, value) -> {
          if (!actualValues.path(key).asString("").equals(String.valueOf(value))) {
            throw new IllegalArgumentException(
                "%s is %s in the scenario, but %s in the cluster"
                    .formatted(key, value, actualValues.get(key)));
          }
        });
  }

  private static ClusterLayout getLayout(Path outputDirectory) {
    return new ClusterLayout(outputDirectory.resolve("cluster"));
  }

  /** The run function returns its figures, and adds the incarnation count of each process. */
  private static ObjectNode recordRun(
      Path outputDirectory,
      ClusterLayout layout,
      ScenarioStarted started,
      BiFunction<EventSink, ScenarioFinished.Builder, ObjectNode> run) {
    try (var recorder = EventRecorder.open(layout.getEventDirectory(), RUNNER_NAME)) {
      recorder.recordEvent(() -> started);
      var finished = ScenarioFinished.newBuilder().putIncarnationCounts(RUNNER_NAME, 1);
      ObjectNode figures = run.apply(recorder, finished);
      Json.MAPPER.writeValue(outputDirectory.resolve(ScenarioReport.FIGURES_FILE), figures);
      recorder.recordEvent(finished::build);
      return figures;
    }
  }

  /** Removes the results of an earlier run, so that a failed run leaves no stale report. */
  private static ClusterLayout prepareDirectory(Path outputDirectory) {
    ClusterLayout layout = getLayout(outputDirectory);
    Path marker = layout.directory().resolve(MARKER_FILE);
    if (Files.exists(layout.getConfigFile())
        || (Files.exists(layout.directory()) && !Files.exists(marker))) {
      throw new IllegalArgumentException(
          layout.directory()
              + " is in use or was not left by a finished scenario; choose another output directory");
    }
    FileTrees.deleteTree(layout.directory());
    SecretFiles.writeSecretFile(marker, new byte[0]);
    ScenarioReport.OUTPUT_FILES.forEach(
        name -> FileTrees.deleteTree(outputDirectory.resolve(name)));
    return layout;
  }

  private static ClusterConfig createConfig(Scenario scenario) {
    Map<String, Object> values = scenario.getConfigOverrides();
    values.put("metadata_nodes", List.of("unassigned:1"));
    return ConfigFiles.createConfig(values);
  }

  static ClusterOptions createOptions(Scenario scenario) {
    var options =
        new ClusterOptions()
            .withHosts(new HostPlanner(scenario.hosts()).planHosts(scenario.createRandom("hosts")));
    scenario.getConfigOverrides().forEach(options::withConfig);
    for (Role role : Role.values()) {
      options.withProcessCount(role, scenario.getProcessCount(role));
    }
    // Hosts that join may need more processes than the initial hosts do.
    double hostCount =
        scenario.hosts().count()
            + scenario.events().stream()
                .filter(event -> event.action() == FaultAction.HOSTS_JOIN)
                .mapToInt(ScenarioEvent::count)
                .sum();
    Scenario.Churn churn = scenario.churn();
    if (churn != null && churn.returnFraction() < 1) {
      hostCount +=
          20 + 2 * churn.computeOutagesPerSecond(scenario.hosts().count()) * scenario.durationS();
    }
    return options.withProcessCount(
        Role.HOST,
        Math.max(
            scenario.getProcessCount(Role.HOST),
            (int) Math.ceil(hostCount / ClusterOptions.MAX_HOSTS_PER_PROCESS)));
  }

  private static ScenarioStarted describeRun(
      Scenario scenario, ClusterConfig config, boolean external) {
    return ScenarioStarted.newBuilder()
        .setName(scenario.name())
        .setSeed(scenario.seed())
        .setDurationS(scenario.durationS())
        .setDataPieces(config.dataPieces())
        .setTotalPieces(config.totalPieces())
        .setMinUploadPieces(config.minUploadPieces())
        .setPieceBytes(config.pieceBytes())
        .setRepairThreshold(config.repairThreshold())
        .setShardCount(config.shardCount())
        .setExternalCluster(external)
        .build();
  }
}
