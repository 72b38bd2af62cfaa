package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ReturnedPiecesIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void countsKeepsReadsAndDrainsReturnedPieces(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options =
        new ClusterOptions()
            .withShortLifetime()
            .withHostCount(40)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 1)
            .withConfig("repair_threshold", 29);
    try (LocalCluster cluster = LocalCluster.startTemporary(directory, options)) {
      byte[] content = Secrets.generateBytes(900_001);
      cluster.getDefaultBucket().putObject("file", content);
      List<Integer> absentHostIds = awaitLivePieces(cluster, 30).subList(0, 10);
      cluster.getHosts().injectFault(absentHostIds, HostFault.Action.OFFLINE);
      Waits.waitUntil(
          "the outage is detected",
          TIMEOUT,
          () -> cluster.getClient().hasAppliedOutage(absentHostIds));
      awaitLivePieces(cluster, 30);

      cluster.getHosts().injectFault(absentHostIds, HostFault.Action.CLEAR);
      List<Integer> hostIds = awaitLivePieces(cluster, 40);
      JsonNode chunk = runCommand(cluster, "health", "backup/file", "--json").at("/chunks/0");
      assertThat(chunk.get("health").asInt()).isEqualTo(30);
      assertThat(chunk.get("surplus").asInt()).isEqualTo(10);
      assertThat(runCommand(cluster, "status", "--json").get("surplus_pieces").asInt())
          .isEqualTo(10);
      assertSurplusBelongsTo(cluster, absentHostIds);
      assertThat(
              runCommand(cluster, "gc", "--grace-s=0", "--json").get("referenced_pieces").asInt())
          .isEqualTo(40);

      // Every host holds a piece, so the drain has no target.
      CommandResult.runOnCluster(cluster, "host", "drain", hostIds.getFirst()).assertSuccess();
      assertThat(awaitLivePieces(cluster, 39)).doesNotContain(hostIds.getFirst());

      cluster.getHosts().injectFault(hostIds.subList(0, 30), HostFault.Action.OFFLINE);
      awaitLivePieces(cluster, 10);
      assertThat(cluster.getDefaultBucket().getObject("file")).isEqualTo(content);
      assertThat(cluster.getClient().countMismatches()).isZero();
    }
  }

  private static void assertSurplusBelongsTo(LocalCluster cluster, List<Integer> hostIds) {
    int pieceBytes =
        ChunkCodes.getSealedBytes(
            getChunk(cluster).getRecord(), cluster.getClient().getConfig().toErasureScheme());
    JsonNode capacity = runCommand(cluster, "capacity", "--json");
    assertThat(capacity.get("surplus_estimated").asBoolean()).isFalse();
    assertThat(capacity.at("/total/surplus_bytes").asInt()).isEqualTo(hostIds.size() * pieceBytes);
    runCommand(cluster, "host", "list", "--json")
        .valueStream()
        .collect(
            Collectors.toMap(
                host -> host.get("provider").asString(),
                host -> hostIds.contains(host.get("id").asInt()) ? pieceBytes : 0,
                Integer::sum))
        .forEach((provider, expectedBytes) ->
            assertThat(capacity.get("providers").get(provider).get("surplus_bytes").asInt())
                .isEqualTo(expectedBytes));
  }

  /** Returns the recorded host ids by piece index. */
  private static List<Integer> awaitLivePieces(LocalCluster cluster, int expectedCount) {
    Waits.waitUntil(
        expectedCount + " pieces are live",
        TIMEOUT,
        () -> getChunk(cluster).getHealth() == expectedCount);
    return getChunk(cluster).getRecord().getHostIdsList();
  }

  private static FileChunk getChunk(LocalCluster cluster) {
    return cluster
        .getClient()
        .getPathHealth(cluster.getDefaultBucket().subscriber(), "file")
        .getChunks(0);
  }

  private static JsonNode runCommand(LocalCluster cluster, Object... arguments) {
    return CommandResult.runOnCluster(cluster, arguments).parseJson();
  }
}
