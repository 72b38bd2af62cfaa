package io.wimbrel.testkit.scenario;

import com.google.errorprone.annotations.FormatMethod;
import io.wimbrel.admin.query.HealthHistogram;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.FileTrees;
import io.wimbrel.testkit.util.Resources;
import io.wimbrel.testkit.util.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Shows worst-first repair after an outage of 8% of the hosts, on a temporary local cluster. */
public final class Demo {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);
  private static final double ROW_INTERVAL_SECONDS = 1;
  private static final double STALL_TIMEOUT_SECONDS = 120;

  /** The table's first column counts the chunks with this health or less. */
  private static final int LOWEST_COLUMN_HEALTH = 17;

  /**
   * Describes the hosts, the outage and the older backups, whose health is that of a long-running
   * cluster.
   */
  private final Scenario scenario =
      Json.MAPPER.readValue(Resources.readText("/demo-scenario.json"), Scenario.class);

  private final Consumer<String> output;

  public Demo(Consumer<String> output) {
    this.output = output;
  }

  /**
   * Runs the demo with the files below inputDirectory or, if it is null, generated files. With
   * keepRunning it never returns, and the cluster runs until this JVM exits.
   */
  public void runDemo(@Nullable Path inputDirectory, boolean keepRunning)
      throws IOException, InterruptedException {
    List<Path> inputFiles =
        inputDirectory == null ? List.of() : DemoFiles.listFiles(inputDirectory);
    Path directory = Files.createTempDirectory("wimbrel-demo-");
    var options =
        new ClusterOptions()
            .withShortLifetime()
            .withHosts(new HostPlanner(scenario.hosts()).planHosts(scenario.createRandom("hosts")));
    printLine(
        "Starting 3 metadata nodes, 2 schedulers, 2 workers, 1 gateway and %d hosts in %s",
        scenario.hosts().count(), directory);
    try (var cluster = LocalCluster.startTemporary(directory, options)) {
      printLine("Dashboard: %s", cluster.describeDashboard());
      var loader =
          new NamespaceLoader(
              cluster.getClient(), scenario.getChunkBytes(), EventSink.DISABLED, output);
      loader.awaitFeatureLevel();
      Set<Integer> offlineIds = FaultSchedule.selectOutageHosts(scenario, cluster);
      List<StoredFile> files =
          new ArrayList<>(
              inputDirectory == null
                  ? DemoFiles.uploadGeneratedFiles(cluster.getDefaultBucket(), output)
                  : DemoFiles.uploadFiles(
                      cluster.getDefaultBucket(), inputDirectory, inputFiles, output));
      printLine(
          "%nUploaded %,d files (%.1f MiB) over S3. Each chunk has 30 pieces; any 10 rebuild it.",
          files.size(), files.stream().mapToLong(StoredFile::sizeBytes).sum() / 1048576.0);
      printLine(
          "Adding %,d older files, whose %,d chunks have 28 to 30 pieces left.%nThe coming outage puts one chunk in %,.0f at risk, so %,d of them are drawn from those.",
          scenario.namespace().files(),
          scenario.namespace().chunks(),
          1 / scenario.createOutageSample().getEndangeredFraction(),
          scenario.namespace().endangeredChunks());
      files.addAll(
          loader.loadFiles(
              loader.createSubscribers("subscriber", scenario.namespace().subscribers()),
              NamespacePlanner.planFiles(scenario),
              offlineIds));
      cluster.getHosts().setShaping(true);
      showOutage(cluster, offlineIds);
      cluster.getHosts().setShaping(false);
      DemoFiles.verifyFiles(cluster, files, output);
      printLine(
          "Read all %,d files back over S3, with the hosts still offline: every file matches.",
          files.size());
      if (keepRunning) {
        printLine(
            "%n%s%nThe cluster keeps running. Press Ctrl-C to stop it and delete its data.",
            cluster.describeAccess());
        Thread.currentThread().join();
      }
    }
    FileTrees.deleteTree(directory);
  }

  private void showOutage(LocalCluster cluster, Set<Integer> offlineIds) {
    ClusterClient client = cluster.getClient();
    printLine(
        "%nTaking %d of %d hosts offline. Repair empties the leftmost column first.%n",
        offlineIds.size(), scenario.hosts().count());
    printHeader(client.getConfig());
    long startNanos = System.nanoTime();
    cluster.getHosts().injectFault(List.copyOf(offlineIds), HostFault.Action.OFFLINE);
    double detectionTime = Double.NaN;
    double safetyTime = Double.NaN;
    double rowTime = 0;
    HealthSummary rowSummary = null;
    while (true) {
      boolean detected = client.hasAppliedOutage(offlineIds);
      HealthHistogram histogram = client.getHealthHistogram();
      HealthSummary summary = HealthSummary.summarizeHistogram(histogram, client.getConfig());
      double time = (System.nanoTime() - startNanos) / 1e9;
      String note = "";
      if (detected && Double.isNaN(detectionTime)) {
        detectionTime = time;
        note = "  outage detected";
      }
      boolean available = detected && summary.unavailableChunks() == 0;
      if (available && summary.unsafeChunks() == 0 && Double.isNaN(safetyTime)) {
        safetyTime = time;
        note += "  safe";
      }
      boolean drained = available && summary.degradedChunks() == 0;
      if (rowSummary == null
          || drained
          || !note.isEmpty()
          || summary.worstHealth() != rowSummary.worstHealth()
          || (time - rowTime >= ROW_INTERVAL_SECONDS && !summary.equals(rowSummary))) {
        printLine("%5.1f s%s%s", time, formatCounts(histogram, client.getConfig()), note);
        rowTime = time;
        rowSummary = summary;
      }
      if (drained) {
        break;
      }
      if (time - rowTime > STALL_TIMEOUT_SECONDS) {
        throw new IllegalStateException(
            "repair made no progress for "
                + STALL_TIMEOUT_SECONDS
                + " s; see "
                + cluster.getLayout().getLogDirectory());
      }
      Waits.sleepFor(SAMPLE_INTERVAL);
    }
    printLine(
        "%nTime to safety: %.1f s (no chunk below 20 pieces; detection took %.1f s of it)",
        safetyTime, detectionTime);
    printLine(
        "Repaired %,d chunks in %.1f s.",
        client.listShardStatuses().stream().mapToLong(ShardStatus::getRepairedChunks).sum(),
        rowTime);
  }

  private void printHeader(ClusterConfig config) {
    var header = new StringBuilder("%7s%7s".formatted("time", "<=" + LOWEST_COLUMN_HEALTH));
    IntStream.rangeClosed(LOWEST_COLUMN_HEALTH + 1, config.repairThreshold())
        .forEach(health -> header.append("%7s".formatted(health)));
    printLine(
        "%10schunks by number of live pieces%n%s%7s", "", header, ">" + config.repairThreshold());
  }

  private static String formatCounts(HealthHistogram histogram, ClusterConfig config) {
    long[] columns = new long[config.repairThreshold() + 2 - LOWEST_COLUMN_HEALTH];
    for (int health = 0; health <= config.totalPieces(); health++) {
      columns[Math.clamp(health - (long) LOWEST_COLUMN_HEALTH, 0, columns.length - 1)] +=
          histogram.counts().get(health);
    }
    return Arrays.stream(columns)
        .mapToObj(count -> "%7s".formatted(count == 0 ? "." : count))
        .collect(Collectors.joining());
  }

  @FormatMethod
  private void printLine(String format, Object... arguments) {
    output.accept(String.format(Locale.ROOT, format, arguments));
  }
}
