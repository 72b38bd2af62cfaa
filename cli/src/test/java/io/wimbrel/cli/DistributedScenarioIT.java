package io.wimbrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.testkit.checker.LinkRates;
import io.wimbrel.testkit.cluster.JavaCommands;
import io.wimbrel.testkit.cluster.PortRange;
import io.wimbrel.testkit.distributed.ScenarioNode;
import io.wimbrel.testkit.history.HistoryEvent;
import io.wimbrel.testkit.history.HistoryReader;
import io.wimbrel.testkit.scenario.Scenario;
import io.wimbrel.testkit.scenario.ScenarioReport;
import io.wimbrel.testkit.scenario.ScenarioRunner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class DistributedScenarioIT {
  private static final List<String> NODE_NAMES =
      List.of("metadata-0", "scheduler-0", "worker-0", "gateway-0", "host-0", "host-1");
  private static final String SCENARIO =
      """
      {"name": "distributed", "seed": 1, "cluster": {"metadata": 1, "scheduler": 1, "worker": 1, "host": 2},
       "hosts": {"count": 50}, "namespace": {"files": 30, "chunks": 100},
       "initial_health": [{"live_pieces": 15, "chunks": 20}],
       "traffic": {"reads_per_s": 5, "uploads_per_s": 2},
       "events": [{"at_s": 0, "action": "hosts_offline", "count": 4},
                  {"at_s": 7, "action": "process_kill", "role": "scheduler", "select": "leader",
                   "duration_s": 1},
                  {"at_s": 8, "action": "process_kill", "role": "host", "select": "silent", "duration_s": 1},
                  {"at_s": 8, "action": "process_pause", "role": "gateway", "duration_s": 2},
                  {"at_s": 8, "action": "process_partition", "role": "host", "from": ["worker"], "duration_s": 1},
                  {"at_s": 9, "action": "hosts_flap", "count": 6, "period_s": 0.2, "duration_s": 6},
                  {"at_s": 10, "action": "hosts_join", "count": 4},
                  {"at_s": 17, "action": "process_partition", "role": "gateway", "from": ["metadata"], "duration_s": 2}],
       "duration_s": 20}\
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Map<String, Process> processesByName = new ConcurrentHashMap<>();
  private volatile boolean finished;

  @AfterEach
  void killNodes() {
    finished = true;
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  /** Runs a node, restarts it after a kill, and returns its final exit status. */
  private int superviseNode(String name, int port, String configFile, String runnerAddress) {
    ProcessBuilder command =
        JavaCommands.createCommand(
                List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
                Main.class.getName(),
                List.of(
                    "scenario",
                    "node",
                    name,
                    "--config=" + configFile,
                    "--address=127.0.0.1:" + port,
                    "--runner=" + runnerAddress,
                    "--data-dir=" + directory.resolve("data"),
                    "--event-dir=" + directory.resolve("events").resolve(name)))
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile()));
    try {
      while (true) {
        Process process = command.start();
        processes.add(process);
        processesByName.put(name, process);
        int exitStatus = process.onExit().join().exitValue();
        if (finished || exitStatus != ScenarioNode.KILLED_EXIT_STATUS) {
          return exitStatus;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Silences host-1 while hosts flap, and lets it restart once the runner has recorded that. */
  private void emulateMachineFailure(String logLine) {
    try {
      if (logLine.contains("hosts_flap")) {
        new ProcessBuilder(
                "sh", "-c", "kill -s STOP " + requireNonNull(processesByName.get("host-1")).pid())
            .start()
            .onExit()
            .join();
      } else if (logLine.contains("process_kill: host-1")) {
        requireNonNull(processesByName.get("host-1")).destroyForcibly();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Requires that no request succeeds within the second half of a gateway's fault. */
  private static void assertGatewayFaultsDelayRequests(Path historyFile) {
    var events = new ArrayList<HistoryEvent>();
    HistoryReader.readHistory(historyFile, "runner"::equals, events::add);
    List<Long> startTimes =
        events.stream()
            .filter(event ->
                event.message() instanceof ScenarioProcessFault fault
                    && fault.getProcessNamesList().contains("gateway-0")
                    && fault.getPhase() == ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING)
            .map(HistoryEvent::timeNanos)
            .toList();
    assertThat(startTimes).hasSize(2);
    for (long startTime : startTimes) {
      var operationIds = new HashSet<Long>();
      for (HistoryEvent event : events) {
        double seconds = (event.timeNanos() - startTime) / 1e9;
        if (seconds > 1 && event.message() instanceof ClientInvoked request) {
          operationIds.add(request.getOperationId());
        } else if (seconds < 1.9
            && event.message() instanceof ClientCompleted response
            && response.getOutcome() == ClientCompleted.Outcome.OK) {
          assertThat(operationIds).doesNotContain(response.getOperationId());
        }
      }
    }
  }

  private static void assertSuccess(String... arguments) {
    CommandResult.runCommand(List.of(arguments)).assertSuccess();
  }

  /** Returns the output directory. */
  private Path runScenario(String content) throws IOException {
    Scenario scenario =
        Scenario.readScenario(Files.writeString(directory.resolve("scenario.json"), content));
    String configFile = directory.resolve("wimbrel.json").toString();
    Path outputDirectory = directory.resolve("output");
    try (PortRange ports = PortRange.reserveFreePorts(70)) {
      String runnerAddress = "127.0.0.1:" + ports.getBasePort();
      int firstNodePort = ports.getBasePort() + 1;
      assertSuccess(
          "init",
          "--output-dir=" + directory,
          "--metadata-nodes=127.0.0.1:" + firstNodePort,
          "--set=piece_bytes=" + scenario.pieceBytes());
      List<CompletableFuture<Integer>> exitStatuses =
          NODE_NAMES.stream()
              .map(name ->
                  CompletableFuture.supplyAsync(
                      () ->
                          superviseNode(
                              name,
                              firstNodePort + 2 * NODE_NAMES.indexOf(name),
                              configFile,
                              runnerAddress),
                      Thread::startVirtualThread))
              .toList();
      ScenarioRunner.runDistributed(
          scenario,
          ConfigFiles.readConfig(Path.of(configFile)),
          Endpoint.parse(runnerAddress),
          outputDirectory,
          this::emulateMachineFailure);
      assertThat(exitStatuses).map(CompletableFuture::join).containsOnly(0);
    }
    return outputDirectory;
  }

  @Test
  void replaysAnOutageAndReportsTheUseOfEachLinkClass() throws IOException {
    Path outputDirectory =
        runScenario(
            """
            {"name": "replay", "seed": 1, "piece_bytes": 65536, "hosts": {"count": 60},
             "cluster": {"metadata": 1, "scheduler": 1, "worker": 1, "host": 2},
             "namespace": {"files": 6, "chunks": 12, "endangered_chunks": 12},
             "events": [{"at_s": 1, "action": "hosts_offline", "count": 12}], "duration_s": 20}
            """);
    CommandResult result =
        CommandResult.runCommand(
            List.of(
                "scenario", "merge", outputDirectory.toString(), "--host-links=1-30:10,31-60:4"));

    result.assertSuccess();
    assertThat(result.output())
        .containsSubsequence(
            "12 chunks at risk", "safety", "granted", "10 Mbit/s", "host 4 Mbit/s");
    JsonNode report = Json.readFile(outputDirectory.resolve("report.json"), JsonNode.class);
    assertThat(report.at("/chunks_by_code/product_matrix").asInt()).isEqualTo(12);
    assertThat(report.at("/outages/0/plan_limit_s").asDouble()).isPositive();
    assertThat(report.at("/usage/links"))
        .hasSize(2)
        .allMatch(links -> links.path("uplink_percent").asDouble() > 0);
    assertThat(report.at("/usage/roles"))
        .hasSize(6)
        .allMatch(role -> role.path("machine_cpu_percent").asDouble() > 0);
  }

  @Test
  void checksEveryGuaranteeFromGatheredLogs() throws IOException {
    Path outputDirectory = runScenario(SCENARIO);
    assertSuccess(
        "scenario", "merge", outputDirectory.toString(), directory.resolve("events").toString());
    String gatheredHistory = Files.readString(outputDirectory.resolve("history.jsonl"));
    assertSuccess("scenario", "merge", outputDirectory.toString(), "--host-links=1-54:10");
    assertThat(outputDirectory.resolve("history.jsonl")).hasContent(gatheredHistory);
    assertGatewayFaultsDelayRequests(outputDirectory.resolve("history.jsonl"));

    JsonNode report = ScenarioReport.checkDirectory(outputDirectory, LinkRates.NONE);
    assertThat(report.path("errors")).isEmpty();
    assertThat(report.path("violations")).isEmpty();
    assertThat(report.path("passed").asBoolean()).isTrue();
    assertThat(report.path("guarantees"))
        .hasSize(6)
        .allMatch(counts -> counts.path("checked").asLong() > 0);
    assertThat(report.at("/clock_error_bound_ms/max").asDouble()).isPositive();
    assertThat(directory.resolve("events/scheduler-0/scheduler-0.1.events")).exists();
  }
}
