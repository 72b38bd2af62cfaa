package io.wimbrel.cli;

import static java.util.Objects.requireNonNullElse;

import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.testkit.distributed.ScenarioNode;
import io.wimbrel.testkit.distributed.ScenarioNodeOptions;
import io.wimbrel.testkit.link.KernelLinks;
import io.wimbrel.testkit.scenario.RemoteLoader;
import io.wimbrel.testkit.scenario.Scenario;
import io.wimbrel.testkit.scenario.ScenarioGenerator;
import io.wimbrel.testkit.scenario.ScenarioOutput;
import io.wimbrel.testkit.scenario.ScenarioOverrides;
import io.wimbrel.testkit.scenario.ScenarioReport;
import io.wimbrel.testkit.scenario.ScenarioRunner;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "scenario", description = "Run, check or generate fault scenarios.")
final class ScenarioCommand {
  @Command(name = "run", description = "Run a scenario on real processes, and check its history.")
  int runScenario(
      @Mixin OutputOption output,
      @Mixin ConfigOption externalCluster,
      @Parameters(paramLabel = "FILE", description = "The scenario file.") Path file,
      @Option(
              names = "--output-dir",
              required = true,
              paramLabel = "DIR",
              description = "Receives report.json, report.html, history.jsonl and the logs.")
          Path outputDirectory,
      @Option(names = "--seed", paramLabel = "N", description = "Replaces the scenario's seed.")
          @Nullable Long seed,
      @Option(
              names = "--worker-link-mbit",
              paramLabel = "MBIT",
              description = "Replaces cluster.worker_bandwidth_mbit.")
          @Nullable Double workerMbit,
      @Option(
              names = "--rate-scale",
              paramLabel = "FACTOR",
              defaultValue = "1",
              description = "Multiplies every link rate.")
          double rateScale,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description =
                  "Replaces a key of the scenario, such as config.erasure_code=reed_solomon.")
          @Nullable Map<String, String> values,
      @ArgGroup(exclusive = false) @Nullable KernelLinkOptions kernelOptions,
      @Option(
              names = "--gateway",
              paramLabel = "URL",
              split = ",",
              description =
                  "Drive the running cluster of --config through these gateways, instead of starting a local one.")
          @Nullable List<URI> gateways,
      @Option(
              names = "--listen",
              paramLabel = "HOST:PORT",
              description =
                  "Run on the 'scenario node' processes that report to this address. Needs --config.")
          @Nullable Endpoint listenAddress) {
    if (Stream.of(gateways, listenAddress, kernelOptions).filter(Objects::nonNull).count() > 1) {
      throw new IllegalArgumentException(
          "--gateway, --listen and --kernel-links cannot be combined");
    }
    Scenario scenario =
        new ScenarioOverrides(seed, workerMbit, rateScale, requireNonNullElse(values, Map.of()))
            .readScenario(file);
    KernelLinks kernelLinks = kernelOptions == null ? null : kernelOptions.configureLinks();
    if (listenAddress != null) {
      ObjectNode figures =
          ScenarioRunner.runDistributed(
              scenario,
              externalCluster.readConfig(),
              listenAddress,
              outputDirectory,
              output::printProgress);
      output.printResult(figures.without("series"), ScenarioCommand::formatReport);
      output.printProgress("Check the nodes' event logs with 'wimbrel scenario merge'");
      return figures.path("errors").isEmpty() ? 0 : 1;
    }
    return printReport(
        output,
        gateways == null
            ? ScenarioRunner.runLocal(
                scenario,
                outputDirectory,
                output::printProgress,
                options -> options.withKernelLinks(kernelLinks))
            : ScenarioRunner.runExternal(
                scenario,
                externalCluster.readConfig(),
                gateways,
                outputDirectory,
                output::printProgress));
  }

  @Command(name = "node", description = "Run one node of a distributed scenario.")
  void runNode(
      @Mixin ConfigOption cluster,
      @Parameters(paramLabel = "NAME", description = "ROLE-INDEX, such as worker-3.") String name,
      @Option(
              names = "--address",
              required = true,
              paramLabel = "HOST:PORT",
              description = "The address at which others reach this node. It also uses PORT + 1.")
          Endpoint address,
      @Option(
              names = "--runner",
              required = true,
              paramLabel = "HOST:PORT",
              description = "The --listen address of 'scenario run'.")
          Endpoint runnerAddress,
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "The node stores its data in DIR/NAME.")
          Path dataDirectory,
      @Option(
              names = "--event-dir",
              required = true,
              paramLabel = "DIR",
              description = "Receives the node's event logs.")
          Path eventDirectory) {
    ClusterConfig config = cluster.readConfig();
    new ScenarioNode(
            new ScenarioNodeOptions(
                name, address, runnerAddress, config, dataDirectory.resolve(name), eventDirectory))
        .runNode(events -> new RemoteLoader(config, events));
  }

  @Command(
      name = "merge",
      description = "Merge and check the event logs of a distributed scenario.")
  int mergeLogs(
      @Mixin OutputOption output,
      @Mixin LinkRateOptions links,
      @Parameters(index = "0", paramLabel = "DIR", description = "The output directory of the run.")
          Path directory,
      @Parameters(
              index = "1..*",
              arity = "0..*",
              paramLabel = "EVENT_DIR",
              description =
                  "Directories that hold the nodes' event logs, at any depth. By default, the logs that the nodes delivered to the runner.")
          @Nullable List<Path> eventDirectories) {
    return printReport(
        output,
        new ScenarioOutput(directory)
            .mergeDistributedLogs(
                requireNonNullElse(eventDirectories, List.of()),
                links.toLinkRates(),
                output::printProgress));
  }

  @Command(name = "check", description = "Check a recorded history again.")
  int checkHistory(
      @Mixin OutputOption output,
      @Mixin LinkRateOptions links,
      @Parameters(paramLabel = "DIR", description = "The output directory of a run.")
          Path directory) {
    return printReport(output, ScenarioReport.checkDirectory(directory, links.toLinkRates()));
  }

  @Command(name = "generate", description = "Print a random fault scenario.")
  void generateScenario(
      @Mixin OutputOption output,
      @Option(
              names = "--seed",
              required = true,
              paramLabel = "N",
              description = "The same seed gives the same scenario.")
          long seed,
      @Option(
              names = "--duration-s",
              paramLabel = "T",
              defaultValue = "75",
              description = "The length of the run.")
          int durationS) {
    output.printResult(
        ScenarioGenerator.generateScenario(seed, durationS), ObjectNode::toPrettyString);
  }

  private static int printReport(OutputOption output, ObjectNode report) {
    output.printResult(report, ScenarioCommand::formatReport);
    return report.path("passed").asBoolean(false) ? 0 : 1;
  }

  private static String formatReport(ObjectNode report) {
    var rows = new ArrayList<List<?>>();
    report.forEachEntry((key, value) -> {
      switch (key) {
        case "passed", "faults", "usage" -> {}
        case "outages" ->
            value.forEach(outage ->
                rows.add(
                    List.of(
                        key,
                        outage
                            .asObject()
                            .deepCopy()
                            .retain("at_s", "chunks_at_risk", "limit_s", "plan_limit_s"))));
        case "guarantees" -> value.forEachEntry((name, counts) -> rows.add(List.of(name, counts)));
        case "errors", "violations" -> value.forEach(problem -> rows.add(List.of(key, problem)));
        default -> rows.add(List.of(key, value));
      }
    });
    return TextFormat.formatTable(List.of("KEY", "VALUE"), rows, row -> row)
        + TimeTables.formatTables(report)
        + "\npassed  %s\n".formatted(report.path("passed").asString("not checked"));
  }
}
