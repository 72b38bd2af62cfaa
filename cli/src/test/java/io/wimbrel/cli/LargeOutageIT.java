package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An outage of every host, after which 26 of 400 return. */
class LargeOutageIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void reportsUnknownHealthAndThenRepairsOnTheFewHostsThatAnswer(@TempDir Path directory) {
    var options =
        new ClusterOptions().withShortLifetime().withHostCount(400).withConfig("piece_bytes", 1024);
    try (var cluster = LocalCluster.startTemporary(directory, options)) {
      byte[] content = Secrets.generateBytes(5000);
      BucketClient bucket = cluster.getDefaultBucket();
      bucket.putObject("file", content);
      Supplier<FileChunk> chunk =
          () -> cluster.getClient().getPathHealth(bucket.subscriber(), "file").getChunks(0);
      List<Integer> holderIds = chunk.get().getRecord().getHostIdsList();
      List<Integer> hostIds =
          cluster.getHosts().listHosts().stream().map(LocalHost::hostId).toList();
      List<Integer> survivorIds =
          Stream.concat(
                  holderIds.stream().filter(hostId -> hostId != 0).limit(11),
                  hostIds.stream().filter(hostId -> !holderIds.contains(hostId)).limit(15))
              .toList();

      cluster.getHosts().injectFault(hostIds, HostFault.Action.OFFLINE);
      Waits.waitUntil(
          "safety is unknown",
          TIMEOUT,
          () ->
              CommandResult.runOnCluster(cluster, "status")
                  .output()
                  .matches("(?s)Safety:  unknown: \\S+ reaches no host.*"));
      JsonNode status = CommandResult.runOnCluster(cluster, "status", "--json").parseJson();
      assertThat(status.get("safety").asString()).isEqualTo("unknown");
      assertThat(status.get("health_known").asBoolean()).isFalse();
      assertThat(status.get("unknown_reasons")).isNotEmpty();
      assertThat(status.get("estimated_time_to_safety_s").isNull()).isTrue();
      for (String command : List.of("health", "explain")) {
        assertThat(CommandResult.runOnCluster(cluster, command, "backup/file").output())
            .startsWith("backup/file: health unknown");
      }

      cluster.getHosts().injectFault(survivorIds, HostFault.Action.CLEAR);
      Waits.waitUntil(
          "every surviving host holds a piece",
          TIMEOUT,
          () -> chunk.get().getRecord().getHostIdsList().containsAll(survivorIds));
      Waits.waitUntil(
          "the data is safe",
          TIMEOUT,
          () ->
              CommandResult.runOnCluster(cluster, "status")
                  .output()
                  .startsWith("Safety:  no chunk is at risk"));
      assertThat(bucket.getObject("file")).isEqualTo(content);
    }
  }
}
