package io.wimbrel.benchmarks.scheduler;

import io.wimbrel.metadata.placement.MembershipClient;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Runs the control-plane benchmark on a temporary local cluster. */
public final class SchedulerBenchmark {
  private SchedulerBenchmark() {}

  /** Runs the cluster under directory, where only its logs remain afterwards. */
  public static SchedulerBenchmarkResult runBenchmark(
      SchedulerBenchmarkOptions options, Duration maxDuration, Path directory, Consumer<String> log)
      throws IOException {
    Path clusterDirectory = Files.createDirectories(directory).resolve("cluster");
    Files.writeString(
        ControlPlaneWorkers.getCountFile(clusterDirectory),
        Integer.toString(options.workers() / options.workerProcesses()));
    var clusterOptions =
        new ClusterOptions()
            .withHostCount(options.hosts())
            .withProcessCount(Role.METADATA, options.metadataNodes())
            .withProcessCount(Role.GATEWAY, 0)
            .withProcessCount(Role.WORKER, options.workerProcesses())
            .withMainClass(Role.WORKER, ControlPlaneWorkers.class)
            .withConfig("maintenance_enabled", false)
            .withConfig("metadata_replicas", options.metadataReplicas())
            .withConfig("shard_count", options.shards())
            .withConfig("worker_memory_mib", options.workerSlots());
    log.accept(
        "Starting a local cluster with "
            + options.hosts()
            + " hosts ("
            + SchedulerBenchmarkResult.LABEL
            + ")");
    try (var cluster = LocalCluster.startTemporary(clusterDirectory, clusterOptions)) {
      ClusterClient client = cluster.getClient();
      new MembershipClient(client.getContext()).awaitBalance(log);
      SyntheticLoader.loadChunks(
          client,
          new SyntheticLoader.Part(
              options.chunks(),
              SyntheticLoader.MEAN_FILE_CHUNKS,
              options.offlineHosts() > 0,
              options.seed(),
              0,
              1),
          log);

      var measurement = new DrainMeasurement(client, cluster.getProcesses(), log, _ -> {});
      client.setRepairPaused(false);
      if (options.offlineHosts() > 0) {
        List<HostRecord> hosts = client.getView().getSnapshot().getHosts();
        List<Integer> hostIds =
            new Random(options.seed())
                .ints(0, hosts.size())
                .distinct()
                .limit(options.offlineHosts())
                .mapToObj(index -> hosts.get(index).getStatus().getHostId())
                .toList();
        cluster.getHosts().injectFault(hostIds, HostFault.Action.OFFLINE);
        measurement.awaitOutage(hostIds.size());
      }
      return measurement.measureDrain(
          (long) options.workers() * options.workerSlots(), maxDuration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the benchmark was interrupted", e);
    }
  }
}
