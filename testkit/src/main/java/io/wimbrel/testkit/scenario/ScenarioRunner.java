package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ScenarioStarted;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterLayout;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.distributed.DistributedCluster;
import io.wimbrel.testkit.history.EventRecorder;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs a scenario on a local, an external or a distributed cluster. */
public final class ScenarioRunner {
  private static final int MAX_LOCAL_PROCESS_COUNT = 64;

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
      checkRange("cluster." + role, scenario.getProcessCount(role), 0, MAX_LOCAL_PROCESS_COUNT);
    }
    ClusterConfig config = ConfigFiles.createStandaloneConfig(scenario.getConfigOverrides());
    ClusterOptions options = createOptions(scenario);
    customizer.accept(options);
    var output = new ScenarioOutput(outputDirectory);
    ClusterLayout layout = output.getLayout();
    output.recordRun(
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
    return output.mergeLocalLogs(log);
  }

  /**
   * Loads and drives a cluster that is already running. It injects no faults, and the history holds
   * only the requests and responses of its clients.
   */
  public static ObjectNode runExternal(
      Scenario requestedScenario,
      ClusterConfig config,
      List<URI> gateways,
      Path outputDirectory,
      Consumer<String> log) {
    Scenario scenario = requestedScenario.withDefaultThreshold(config.repairThreshold());
    checkConfig(scenario, config);
    checkRange(
        "namespace.endangered_chunks of an external cluster",
        scenario.namespace().endangeredChunks(),
        0,
        0);
    if (!scenario.events().isEmpty() || scenario.churn() != null) {
      log.accept(
          "The scenario's events and churn are not injected into an external cluster; inject them after 'loading ended'");
    }
    var output = new ScenarioOutput(outputDirectory);
    output.recordRun(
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
    return output.mergeLocalLogs(log);
  }

  /**
   * Runs scenario on the {@link ScenarioNode} processes that report to address, and returns the
   * runner's figures. {@link ScenarioOutput#mergeDistributedLogs} then creates the history and the
   * report.
   */
  public static ObjectNode runDistributed(
      Scenario requestedScenario,
      ClusterConfig config,
      Endpoint address,
      Path outputDirectory,
      Consumer<String> log) {
    Scenario scenario = requestedScenario.withDefaultThreshold(config.repairThreshold());
    checkRange(
        "cluster.sites.count of a distributed scenario", scenario.cluster().sites().count(), 1, 1);
    checkConfig(scenario, config);
    scenario.events().forEach(ScenarioEvent::checkDistributed);
    var output = new ScenarioOutput(outputDirectory);
    return output.recordRun(
        describeRun(scenario, config, false),
        (events, finished) -> {
          log.accept("Waiting for the nodes on " + address);
          try (var cluster =
              DistributedCluster.awaitCluster(
                  config,
                  address,
                  createOptions(scenario).withRecording(events),
                  output.getDeliveryDirectory())) {
            ObjectNode figures =
                new ScenarioRun(scenario, cluster.getClient(), cluster, events, log)
                    .runPhases(cluster.listGatewayUris(), "subscriber");
            finished.mergeFrom(cluster.getProcesses().stopNodes());
            if (finished.getLostLogsCount() > scenario.cluster().maxLostProcesses()) {
              figures
                  .withArrayProperty("errors")
                  .add(
                      "the processes of %s stopped reporting, but cluster.max_lost_processes is %d"
                          .formatted(
                              finished.getLostLogsList(), scenario.cluster().maxLostProcesses()));
            }
            return figures;
          }
        });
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

  static ClusterOptions createOptions(Scenario scenario) {
    var options =
        new ClusterOptions()
            .withSites(scenario.cluster().sites())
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
        .setMaxPiecesPerProvider(config.maxPiecesPerProvider())
        .setSpreadOverSubnets(config.spreadOverSubnets())
        .setWorkerBandwidthMbit(requireNonNullElse(scenario.cluster().workerBandwidthMbit(), 0.0))
        .setExternalCluster(external)
        .build();
  }
}
