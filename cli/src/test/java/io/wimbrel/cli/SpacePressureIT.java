package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class SpacePressureIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int FILE_CHUNK_COUNT = 20;

  @Test
  void repairsAndAcceptsUploadsAfterTrashHasFilledEveryHost(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options =
        new ClusterOptions()
            .withShortLifetime()
            .withHostCount(0)
            .withProcessCount(Role.METADATA, 1)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 1)
            .withConfig("repair_threshold", 25)
            .withConfig("piece_bytes", 1024);
    try (LocalCluster cluster = LocalCluster.startTemporary(directory, options)) {
      cluster
          .getHosts()
          .addHosts(
              IntStream.range(0, 45)
                  .mapToObj(index ->
                      HostSpec.newBuilder()
                          .setProvider("provider-" + index)
                          .setCapacityBytes(60_000)
                          .build())
                  .toList());
      cluster.getHosts().awaitOnline();
      cluster.getClient().awaitShards();
      BucketClient bucket = cluster.getDefaultBucket();
      byte[] content = Secrets.generateBytes(FILE_CHUNK_COUNT * 10 * 1024);
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> bucket.putObject("kept", content));
      assertThatThrownBy(
          () -> IntStream.range(0, 10).forEach(_ -> bucket.putObject("deleted", content)));
      bucket.deleteObject("deleted");
      CommandResult.runOnCluster(cluster, "gc", "--grace-s=1", "--json").parseJson();

      List<Integer> lostHostIds = IntStream.rangeClosed(1, 14).boxed().toList();
      cluster.getHosts().injectFault(lostHostIds, HostFault.Action.OFFLINE);
      await().atMost(TIMEOUT).until(() -> cluster.getClient().hasAppliedOutage(lostHostIds));
      await("repair")
          .atMost(TIMEOUT)
          .until(() ->
              cluster.getClient().getHealthHistogram().countChunks(26, 30) == FILE_CHUNK_COUNT);
      await("upload")
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> bucket.putObject("new", content));
      assertThat(bucket.getObject("kept")).isEqualTo(content);
      assertThat(bucket.getObject("new")).isEqualTo(content);
    }
  }
}
