package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.PlacementCache;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Destroys all metadata nodes while clients write to every shard, and checks their record. */
class ContinuousBackupIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** An acknowledged upload. */
  private record Write(BucketClient bucket, String key, Instant sentAt, Instant acknowledgedAt) {
    boolean isPresent() {
      return bucket.readObject(key, _ -> {});
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private final ResourceStack resources = new ResourceStack();
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor();
  private LocalCluster cluster;

  @Test
  void directoryLosesAtMostTheLagAfterTheShipperHasFailed() {
    startLoad(new ClusterOptions().withHostCount(30));
    awaitWrites(Duration.ofSeconds(5));
    // The first node is the preferred leader of the cluster group.
    cluster.getProcesses().killNodes(listMetadataNodes().subList(0, 1));
    awaitWrites(Duration.ofSeconds(15));

    assertRestoreLosesAtMostTheLag();
  }

  @Test
  @DisabledIfEnvironmentVariable(named = "WIMBREL_NO_S3_SERVER", matches = "1")
  void bucketLosesAtMostTheLagAfterItHasHung() throws Exception {
    var server = resources.addResource(new S3Server(directory.resolve("s3")));
    server.createBucket();
    server.writeKeyFile(directory.resolve("credentials"));
    startLoad(
        new ClusterOptions()
            .withHostCount(30)
            .withConfig("credentials_directory", directory.resolve("credentials").toString())
            .withConfig("backup_directory", "s3://" + S3Server.BUCKET + "/cluster a")
            .withConfig("backup_s3_endpoint", server.getEndpoint()));
    awaitWrites(Duration.ofSeconds(5));

    server.sendSignal("STOP");
    await().atMost(TIMEOUT).until(() -> describeAlerts().contains("metadata_backup_lag"));
    runCommand("subscriber", "rotate-key", "idle").assertFailure(1, "did not answer");
    awaitWrites(Duration.ofSeconds(1));
    server.sendSignal("CONT");
    await().atMost(TIMEOUT).until(() -> !describeAlerts().contains("metadata_backup"));
    awaitWrites(Duration.ofSeconds(3));

    assertRestoreLosesAtMostTheLag();
  }

  @Test
  void earlierMomentHasDeletedFilesAndNoLaterWrite() {
    startLoad(new ClusterOptions().withHostCount(30));
    awaitWrites(Duration.ofSeconds(5));
    List<Write> deleted = writes.stream().limit(20).toList();
    Instant until = Instant.now();
    deleted.forEach(write -> write.bucket().deleteObject(write.key()));
    awaitWrites(Duration.ofSeconds(5));
    writers.shutdownNow();
    assertThat(runCommand("gc", "--grace-s", 0, "--json").parseJson().get("trashed_pieces").asInt())
        .isPositive();
    destroyNodes();

    runCommand("metadata", "restore", "--data-dir", directory, "--until", "2027-01-10 15:04")
        .assertFailure(2, "with a time zone");
    runCommand("metadata", "restore", "--data-dir", directory, "--until", Instant.EPOCH)
        .assertFailure(2, "earliest restorable time");
    Instant reachedTime = restoreNodes("--until", until);

    assertThat(reachedTime).isBetween(until.minusSeconds(10), until);
    assertThat(writes).filteredOn(write -> write.sentAt().isAfter(until)).isNotEmpty();
    assertThat(writes).noneMatch(write -> write.sentAt().isAfter(until) && write.isPresent());
  }

  @Test
  void shardsAddedWhileProcessesFailAreRepairedAndRestored() {
    startLoad(new ClusterOptions().withHostCount(32).withConfig("shard_count", 1));
    awaitWrites(Duration.ZERO);
    // The scheduler and the worker keep running, and must learn the new count by themselves.
    List<NodeSpec> killedNodes =
        List.of(
            listMetadataNodes().getFirst(),
            cluster.getProcesses().listNodes(Role.GATEWAY).getFirst());
    PlacementCache placements = cluster.getClient().getContext().metadata().getPlacementCache();

    var command =
        CompletableFuture.supplyAsync(
            () -> runCommand("metadata", "add-shards", "--count", 2, "--json"));
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> command.isDone() || placements.getPlacement().addition() != null);
    cluster.getProcesses().killNodes(killedNodes);
    cluster.getProcesses().startNodes(killedNodes);
    assertThat(command.join().parseJson().get("shard_count").asInt()).isEqualTo(3);

    List<BucketClient> buckets = List.of(startWriter("late-1"), startWriter("late-2"));
    assertThat(buckets)
        .map(bucket -> bucket.subscriber().getShardId())
        .containsExactlyInAnyOrder(1, 2);
    for (BucketClient bucket : buckets) {
      await()
          .atMost(TIMEOUT)
          .until(() -> writes.stream().anyMatch(write -> write.bucket() == bucket));
    }
    assertChunkIsRepaired(buckets.getFirst());
    awaitWrites(Duration.ofSeconds(cluster.getClient().getConfig().backupLagS()));
    assertRestoreLosesAtMostTheLag();
    assertThat(cluster.getClient().listShardStatuses()).hasSize(3);
  }

  private void assertChunkIsRepaired(BucketClient bucket) {
    String key =
        writes.stream().filter(write -> write.bucket() == bucket).findFirst().orElseThrow().key();
    Supplier<List<Integer>> hostIds =
        () ->
            cluster
                .getClient()
                .getPathHealth(bucket.subscriber(), key)
                .getChunks(0)
                .getRecord()
                .getHostIdsList();
    int hostId = hostIds.get().stream().filter(id -> id != 0).findFirst().orElseThrow();
    runCommand("host", "drain", hostId).assertSuccess();
    await().atMost(TIMEOUT).until(() -> !hostIds.get().contains(hostId));
  }

  private void startLoad(ClusterOptions options) {
    cluster =
        resources.addResource(
            LocalCluster.startTemporary(
                directory.resolve("cluster"),
                options
                    .withShortLifetime()
                    .withProcessCount(Role.SCHEDULER, 1)
                    .withProcessCount(Role.WORKER, 1)));
    resources.<AutoCloseable>addResource(writers::shutdownNow);
    cluster.getClient().createSubscriber("idle");
    for (int index = 0; index < 2 * cluster.getClient().getConfig().shardCount(); index++) {
      startWriter("writer-" + index);
    }
  }

  private BucketClient startWriter(String subscriberName) {
    BucketClient bucket = cluster.getBucket(cluster.getClient().createSubscriber(subscriberName));
    writers.execute(() -> writeFiles(bucket));
    return bucket;
  }

  private void writeFiles(BucketClient bucket) {
    for (int index = 0; !writers.isShutdown(); index++) {
      String key = "file-" + index;
      Instant sentAt = Instant.now();
      try {
        bucket.putObject(key, createContent(key));
        writes.add(new Write(bucket, key, sentAt, Instant.now()));
      } catch (RuntimeException _) {
        // The outcome is unknown, so either is correct.
      }
    }
  }

  private static byte[] createContent(String key) {
    return key.repeat(100).getBytes(StandardCharsets.UTF_8);
  }

  /** Waits for an acknowledgement that is at least delay from now. */
  private void awaitWrites(Duration delay) {
    await().atMost(TIMEOUT).until(() -> writes.size() > 50);
    Instant time = Instant.now().plus(delay);
    await()
        .atMost(TIMEOUT)
        .until(() -> writes.stream().anyMatch(write -> write.sentAt().isAfter(time)));
  }

  private void assertRestoreLosesAtMostTheLag() {
    Instant lossTime = Instant.now();
    destroyNodes();
    writers.shutdownNow();

    Instant reachedTime = restoreNodes();

    List<Write> lost = writes.parallelStream().filter(write -> !write.isPresent()).toList();
    System.out.printf(
        "Lost %d of %d writes; the restore reached %s before the loss.%n",
        lost.size(), writes.size(), Duration.between(reachedTime, lossTime));
    assertThat(reachedTime)
        .isAfter(lossTime.minusSeconds(cluster.getClient().getConfig().backupLagS()));
  }

  private void destroyNodes() {
    cluster.getProcesses().killNodes(listMetadataNodes());
    listMetadataNodes().forEach(cluster.getProcesses()::eraseDisk);
  }

  /** Returns the reached time, after checking the earlier writes and the reported window. */
  private Instant restoreNodes(Object... options) {
    Path dataDirectory = cluster.getLayout().getDataDirectory(listMetadataNodes().getLast().name());
    String reachedText =
        runCommand(
                Stream.concat(
                        Stream.of("metadata", "restore", "--json", "--data-dir", dataDirectory),
                        Stream.of(options))
                    .toArray())
            .parseJson()
            .get("reached_time")
            .asString();
    Instant reachedTime = Instant.parse(reachedText);
    cluster.getProcesses().startNodes(listMetadataNodes());
    runCommand("metadata", "status", "--wait-s", TIMEOUT.toSeconds()).assertSuccess();

    List<Write> expected =
        writes.stream().filter(write -> write.acknowledgedAt().isBefore(reachedTime)).toList();
    assertThat(expected).hasSizeGreaterThan(20);
    expected.parallelStream()
        .forEach(write ->
            assertThat(write.bucket().getObject(write.key()))
                .isEqualTo(createContent(write.key())));
    assertThat(cluster.getClient().countMismatches()).isZero();
    for (String command : List.of("loss", "incidents")) {
      assertThat(runCommand(command).output()).contains("writes from " + reachedText);
    }
    return reachedTime;
  }

  private String describeAlerts() {
    return runCommand("status", "--json").parseJson().get("alerts").toString();
  }

  private List<NodeSpec> listMetadataNodes() {
    return cluster.getProcesses().listNodes(Role.METADATA);
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runOnCluster(cluster, arguments);
  }
}
