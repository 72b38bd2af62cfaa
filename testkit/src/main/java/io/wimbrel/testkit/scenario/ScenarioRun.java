package io.wimbrel.testkit.scenario;

import static java.util.Objects.requireNonNull;

import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterStatus;
import io.wimbrel.admin.query.HealthHistogram;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.ScenarioLoadingEnded;
import io.wimbrel.protocol.v1.ScenarioRunEnded;
import io.wimbrel.protocol.v1.ScenarioStatusReceived;
import io.wimbrel.protocol.v1.ScenarioVerificationEnded;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ControlledCluster;
import io.wimbrel.testkit.cluster.ProcessControl;
import io.wimbrel.testkit.cluster.ProcessUsage;
import io.wimbrel.testkit.distributed.DistributedCluster;
import io.wimbrel.testkit.util.Waits;
import java.net.URI;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The phases of a scenario on a running cluster: loading, the timed run, and verification. */
final class ScenarioRun {
  private static final int PROGRESS_INTERVAL_SECONDS = 5;

  private final Scenario scenario;
  private final ClusterClient client;
  private final @Nullable ControlledCluster cluster;
  private final EventSink events;
  private final Consumer<String> log;
  private final List<String> errors = new CopyOnWriteArrayList<>();
  private final ObjectNode figures = Json.MAPPER.createObjectNode();
  private final ArrayNode healthSamples = Json.MAPPER.createArrayNode();

  /** Faults are injected only if cluster is present. */
  ScenarioRun(
      Scenario scenario,
      ClusterClient client,
      @Nullable ControlledCluster cluster,
      EventSink events,
      Consumer<String> log) {
    this.scenario = scenario;
    this.client = client;
    this.cluster = cluster;
    this.events = events;
    this.log = log;
  }

  /** Returns the report fields that do not come from the history. */
  ObjectNode runPhases(List<URI> gateways, String subscriberPrefix) {
    figures
        .put("name", scenario.name())
        .put("seed", scenario.seed())
        .put("duration_s", scenario.durationS());
    long loadingStartNanos = System.nanoTime();
    log.accept(
        "Loading %d files with %d chunks"
            .formatted(scenario.namespace().files(), scenario.namespace().chunks()));
    client.setRepairPaused(true);
    var loader = new NamespaceLoader(client, scenario.getChunkBytes(), events, log);
    Set<Integer> outageHostIds = Set.of();
    if (cluster != null) {
      loader.awaitFeatureLevel();
      outageHostIds = FaultSchedule.selectOutageHosts(scenario, cluster);
    }
    if (!outageHostIds.isEmpty()) {
      figures.put(
          "represented_chunks",
          Math.round(
              scenario.namespace().endangeredChunks()
                  / scenario.createOutageSample().getEndangeredFraction()));
    }
    List<Subscriber> subscribers =
        loader.createSubscribers(subscriberPrefix, scenario.namespace().subscribers());
    List<PlannedFile> plannedFiles = NamespacePlanner.planFiles(scenario);
    List<StoredFile> files =
        cluster instanceof DistributedCluster distributedCluster
            ? new LoadingDispatcher(distributedCluster.getProcesses(), subscribers, outageHostIds)
                .loadFiles(plannedFiles, log)
            : loader.loadFiles(subscribers, plannedFiles, outageHostIds);
    figures.put(
        "loading_s", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - loadingStartNanos) / 1e3);
    if (scenario.startDelayS() > 0) {
      log.accept("All files are loaded; the run starts in " + scenario.startDelayS() + " s");
      Waits.sleepFor(Duration.ofSeconds(scenario.startDelayS()));
    }
    try (var s3Client = new RecordingClient(client, gateways, events)) {
      var traffic = new TrafficGenerator(scenario, s3Client, subscribers, files);
      runTimeline(traffic, outageHostIds);
      try {
        verifyCluster(traffic);
      } catch (RuntimeException e) {
        errors.add("verification failed: " + e);
      }
      if (traffic.getWrongReadCount() > 0) {
        errors.add(traffic.getWrongReadCount() + " reads returned a result that was never written");
      }
    }
    if (cluster != null) {
      cluster
          .getProcesses()
          .listCrashedNodes()
          .forEach(name -> errors.add(name + " exited unexpectedly; see its log"));
    }
    events.recordEvent(ScenarioVerificationEnded::getDefaultInstance);
    errors.forEach(figures.putArray("errors")::add);
    figures.putObject("series").set("health", healthSamples);
    return figures;
  }

  private void runTimeline(TrafficGenerator traffic, Set<Integer> outageHostIds) {
    if (cluster != null) {
      FaultSchedule.prepareCluster(scenario, cluster);
    }
    Map<Role, ProcessUsage> loadingUsage = readUsage();
    events.recordEvent(ScenarioLoadingEnded::getDefaultInstance);
    var timeline = new Timeline(scenario.durationS(), log, errors);
    timeline.logMessage("loading ended");
    if (cluster != null) {
      FaultSchedule.startFaults(scenario, cluster, timeline, events, outageHostIds);
    }
    timeline.startTask("resuming repair", () -> client.setRepairPaused(false));
    traffic.startTraffic(timeline);
    timeline.startTask("sampling health", () -> sampleHealth(timeline));
    timeline.sleepUntil(scenario.durationS());
    events.recordEvent(ScenarioRunEnded::getDefaultInstance);
    ObjectNode cpuSeconds = figures.putObject("cpu_s");
    ObjectNode peakRssMib = figures.putObject("peak_rss_mib");
    readUsage()
        .forEach((role, usage) -> {
          cpuSeconds.put(
              role.toString(),
              Math.round(
                      (usage.cpuSeconds() - requireNonNull(loadingUsage.get(role)).cpuSeconds())
                          * 100)
                  / 100.0);
          peakRssMib.put(role.toString(), Math.round(usage.peakRssMib()));
        });
    timeline.logMessage("run ended; waiting for open requests and ending faults");
    timeline.awaitTasks();
    if (cluster != null && cluster.getHosts().hasPendingFaults()) {
      errors.add("a host process never received a recorded fault");
    }
    traffic.addFigures(figures);
    figures.set("faults", Json.MAPPER.valueToTree(timeline.listFaults()));
  }

  private void sampleHealth(Timeline timeline) {
    for (int second = 0;
        second < scenario.durationS();
        second = (int) timeline.getTimeSeconds() + 1) {
      timeline.sleepUntil(second);
      try {
        ClusterStatus status = recordStatus();
        if (!status.complete()) {
          timeline.logMessage("health is unknown: " + status.certainty().formatReasons());
          continue;
        }
        HealthHistogram histogram = status.healthHistogram();
        healthSamples
            .addObject()
            .put("time_s", timeline.getTimeSeconds())
            .set("histogram", Json.MAPPER.valueToTree(histogram));
        if (second % PROGRESS_INTERVAL_SECONDS == 0) {
          timeline.logMessage(
              HealthSummary.summarizeHistogram(histogram, client.getConfig()).formatLine());
        }
      } catch (StatusRuntimeException e) {
        timeline.logMessage("health is unknown: " + e.getMessage());
      }
    }
  }

  private ClusterStatus recordStatus() {
    long startNanos = System.nanoTime();
    ClusterStatus status = client.fetchStatus();
    events.recordEvent(() ->
        ScenarioStatusReceived.newBuilder()
            .setSafe(status.safety() == ClusterStatus.Safety.SAFE)
            .setDurationNs(System.nanoTime() - startNanos)
            .build());
    return status;
  }

  private void verifyCluster(TrafficGenerator traffic) {
    // Repairs without the hosts' limits would distort the figures.
    client.setRepairPaused(true);
    if (cluster != null) {
      FaultSchedule.setLinkLimits(scenario, cluster, false);
    }
    client.awaitShards();
    log.accept("Running fsck and reading files back");
    long mismatchCount = client.countMismatches();
    figures.put("fsck_mismatch_count", mismatchCount);
    if (mismatchCount > 0) {
      errors.add("fsck found " + mismatchCount + " mismatches");
    }
    long failedReadCount = traffic.readBack(figures, log);
    // With the nodes' events, the history checker decides whether the injected faults explain them.
    if (cluster == null && failedReadCount > 0) {
      errors.add(failedReadCount + " files could not be read back");
    }
  }

  private Map<Role, ProcessUsage> readUsage() {
    var usage = new EnumMap<Role, ProcessUsage>(Role.class);
    if (cluster != null) {
      ProcessControl processes = cluster.getProcesses();
      processes
          .listNodes()
          .forEach(node -> usage.computeIfAbsent(node.role(), processes::readUsage));
    }
    return usage;
  }
}
