package io.wimbrel.benchmarks.failover;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.RaftRuntime;
import io.wimbrel.raft.ReplicaListing;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Kills, wipes and pauses the cluster group's leader in an otherwise idle local cluster. */
public final class FailoverBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int HOST_COUNT = 30;

  /** What happens to the leader's process. */
  public enum Fault {
    KILL,
    KILL_AND_ERASE_DISK,
    PAUSE
  }

  /**
   * One fault.
   *
   * @param writeOutageMs from the fault until a client's next write is acknowledged
   * @param rejoinMs from the restart or SIGCONT until the node is a voter that has caught up
   */
  public record Trial(Fault fault, long writeOutageMs, long rejoinMs) {}

  /** All trials. verified is true if every acknowledged write was readable at the end. */
  public record Result(List<Trial> trials, boolean verified) {}

  private final ClusterClient client;
  private final ClusterProcesses processes;
  private final List<Subscriber> acknowledgedWrites = new ArrayList<>();

  private FailoverBenchmark(LocalCluster cluster) {
    client = cluster.getClient();
    processes = cluster.getProcesses();
  }

  /** Injects each fault roundCount times into a new cluster in directory. */
  public static Result runBenchmark(Path directory, int roundCount) {

    try (var cluster =
        LocalCluster.startTemporary(directory, new ClusterOptions().withHostCount(HOST_COUNT))) {
      var benchmark = new FailoverBenchmark(cluster);
      List<Trial> trials =
          IntStream.range(0, roundCount)
              .boxed()
              .flatMap(_ -> Stream.of(Fault.values()))
              .map(benchmark::runTrial)
              .toList();
      return new Result(
          trials,
          cluster
              .getClient()
              .refreshSnapshot()
              .getSubscribers()
              .containsAll(benchmark.acknowledgedWrites));
    }
  }

  private Trial runTrial(Fault fault) {
    commitWrite();
    Endpoint leader = RaftRuntime.findLeader(client.getContext(), 0).orElseThrow();
    List<NodeSpec> nodes =
        processes.listNodes(Role.METADATA).stream()
            .filter(node -> node.toEndpoint().equals(leader))
            .toList();
    long faultNanos = System.nanoTime();
    if (fault == Fault.PAUSE) {
      processes.pauseNodes(nodes);
    } else {
      processes.killNodes(nodes);
    }
    commitWrite();
    long writeOutageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - faultNanos);
    if (fault == Fault.KILL_AND_ERASE_DISK) {
      nodes.forEach(processes::eraseDisk);
    }
    long restartNanos = System.nanoTime();
    if (fault == Fault.PAUSE) {
      processes.resumeNodes(nodes);
    } else {
      processes.startNodes(nodes);
    }
    Waits.waitUntil(
        "every replica has caught up",
        TIMEOUT,
        () -> ReplicaListing.queryReplicas(client.getContext()).hasConverged());
    return new Trial(
        fault, writeOutageMs, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - restartNanos));
  }

  private void commitWrite() {
    acknowledgedWrites.add(client.createSubscriber("write-" + acknowledgedWrites.size()));
  }
}
