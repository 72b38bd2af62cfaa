package io.wimbrel.benchmarks.scheduler;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.wimbrel.benchmarks.health.SyntheticNamespace;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.scenario.NamespaceLoader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Consumer;

/** Fills a running cluster with files whose chunks have records but no pieces. */
public final class SyntheticLoader {
  private static final int MAX_CHUNKS_PER_PART = 50_000_000;
  public static final double MEAN_FILE_CHUNKS = 7.5;
  private static final int BATCH_CHUNK_COUNT = 2048;
  private static final int GROUP_FILE_COUNT = 128;

  private SyntheticLoader() {}

  /**
   * One loader's share of a namespace that has the proportions of 300 million chunks in 40 million
   * files of 60,000 subscribers. The parts may be loaded concurrently.
   *
   * @param chunkCount the sum over all parts
   * @param steadyState health is uniform above the repair threshold; otherwise it is uniform from
   *     min_upload_pieces to the threshold, so every chunk needs repair
   */
  public record Part(
      int chunkCount,
      double meanFileChunks,
      boolean steadyState,
      long seed,
      int partIndex,
      int partCount) {
    public Part {
      checkRange("--parts", partCount, 1, 1000);
      checkRange("--part", partIndex, 0, partCount - 1);
      checkChunkCount(chunkCount, partCount);
      if (!(meanFileChunks >= 1 && meanFileChunks <= 100)) {
        throw new IllegalArgumentException(
            "--file-chunks must be from 1 to 100, but was " + meanFileChunks);
      }
    }
  }

  static void checkChunkCount(int chunkCount, int partCount) {
    checkRange(
        "--chunks", chunkCount, 1000, Ints.saturatedCast((long) partCount * MAX_CHUNKS_PER_PART));
  }

  /** Pauses repair, and loads the subscribers of part. */
  public static void loadChunks(ClusterClient client, Part part, Consumer<String> log) {
    long startNanos = System.nanoTime();
    ClusterConfig config = client.getConfig();
    if (config.maintenanceEnabled()) {
      throw new IllegalArgumentException(
          "maintenance_enabled must be false in a cluster that holds records without pieces, because audits would quarantine its hosts");
    }
    var planner =
        part.steadyState()
            ? new FilePlanner(config.repairThreshold() + 1, config.totalPieces(), part.seed())
            : new FilePlanner(config.minUploadPieces(), config.repairThreshold(), part.seed());
    SyntheticNamespace.createShards(
            (int) (part.chunkCount() / part.meanFileChunks()),
            part.chunkCount(),
            part.partCount(),
            part.seed())
        .get(part.partIndex())
        .replayNamespace(planner);
    client.setRepairPaused(true);
    client.refreshSnapshot();
    // The plan is ordered by subscriber, which would load one shard at a time.
    var groups = new ArrayList<>(Lists.partition(planner.getFiles(), GROUP_FILE_COUNT));
    Collections.shuffle(groups, new Random(part.seed()));
    var loader = new NamespaceLoader(client, 1, BATCH_CHUNK_COUNT, EventSink.DISABLED, log);
    loader.awaitFeatureLevel();
    loader.loadFiles(
        loader.createSubscribers(
            "synthetic-" + part.seed() + "-" + part.partIndex(), planner.getSubscriberCount()),
        groups.stream().flatMap(List::stream).toList(),
        new SyntheticTransfers(client.getView(), config));
    log.accept(
        String.format(
            Locale.ROOT,
            "Loaded %,d chunks in %.1f s",
            planner.getFiles().stream().mapToLong(file -> file.chunkHealths().size()).sum(),
            (System.nanoTime() - startNanos) / 1e9));
  }
}
