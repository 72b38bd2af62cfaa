package io.wimbrel.benchmarks.scheduler;

import com.google.common.collect.Lists;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.scenario.NamespaceLoader;
import io.wimbrel.testkit.scenario.NamespacePlanner;
import io.wimbrel.testkit.scenario.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Fills a running cluster with files whose chunks have records but no pieces. */
public final class SyntheticLoader {
  private static final int MAX_CHUNK_COUNT = 50_000_000;
  private static final int BATCH_CHUNK_COUNT = 2048;
  private static final int GROUP_FILE_COUNT = 128;

  private SyntheticLoader() {}

  /**
   * Returns a scenario whose namespace has the proportions of 300 million chunks in 40 million
   * files of 60,000 subscribers. With steadyState, health is uniform above the repair threshold;
   * otherwise it is uniform from min_upload_pieces to the threshold, so every chunk needs repair.
   */
  private static Scenario createScenario(
      ClusterConfig config, int chunkCount, boolean steadyState, long seed) {
    int fileCount = (int) (chunkCount / 7.5);
    int levelCount = config.repairThreshold() - config.minUploadPieces() + 1;
    Object backlog =
        IntStream.range(0, levelCount)
            .mapToObj(level ->
                Map.of(
                    "live_pieces",
                    config.minUploadPieces() + level,
                    "chunks",
                    (chunkCount + level) / levelCount))
            .toList();
    return Scenario.parseScenario(
        Json.MAPPER.valueToTree(
            Map.of(
                "name",
                "control-plane",
                "seed",
                seed,
                "duration_s",
                1,
                "repair_threshold",
                config.repairThreshold(),
                "erasure",
                Map.of("data_pieces", config.dataPieces(), "total_pieces", config.totalPieces()),
                "hosts",
                Map.of("count", config.totalPieces()),
                "initial_health",
                steadyState ? "steady_state" : backlog,
                "namespace",
                Map.of(
                    "subscribers",
                    Math.max(12, chunkCount / 5000),
                    "files",
                    fileCount,
                    "chunks",
                    chunkCount,
                    "subscriber_zipf",
                    1,
                    "max_depth",
                    16,
                    "largest_directory_files",
                    Math.min(fileCount / 10, 1_000_000),
                    "largest_file_chunks",
                    Math.min(chunkCount / 50, 100_000)))));
  }

  /** Throws IllegalArgumentException unless one call can load chunkCount chunks. */
  public static void checkChunkCount(int chunkCount) {
    SchedulerBenchmarkOptions.requireRange("--chunks", chunkCount, 1000, MAX_CHUNK_COUNT);
  }

  /** Pauses repair and loads new subscribers. Calls with different seeds may run concurrently. */
  public static void loadChunks(
      ClusterClient client, int chunkCount, boolean steadyState, long seed, Consumer<String> log) {
    ClusterConfig config = client.getConfig();
    if (config.maintenanceEnabled()) {
      throw new IllegalArgumentException(
          "maintenance_enabled must be false in a cluster that holds records without pieces, because audits would quarantine its hosts");
    }
    Scenario scenario = createScenario(config, chunkCount, steadyState, seed);
    client.setRepairPaused(true);
    client.refreshSnapshot();
    // The plan is ordered by subscriber, which would load one shard at a time.
    var groups =
        new ArrayList<>(Lists.partition(NamespacePlanner.planFiles(scenario), GROUP_FILE_COUNT));
    Collections.shuffle(groups, new Random(seed));
    var loader = new NamespaceLoader(client, 1, BATCH_CHUNK_COUNT, EventSink.DISABLED, log);
    loader.loadFiles(
        loader.createSubscribers("synthetic-" + seed, scenario.namespace().subscribers()),
        groups.stream().flatMap(List::stream).toList(),
        new SyntheticTransfers(client.getView(), config.totalPieces()));
  }
}
