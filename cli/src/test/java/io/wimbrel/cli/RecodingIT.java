package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RecodingIT extends ReedSolomonClusterBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int CHUNK_COUNT = 12;
  private static final Map<String, byte[]> CONTENTS =
      Map.of(
          "large",
          Secrets.generateBytes(CHUNK_COUNT * 655_360),
          "small",
          Secrets.generateBytes(1000));

  RecodingIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    super(directory, new ClusterOptions().withHostCount(40).withConfig("piece_bytes", 65_536));
  }

  @Test
  void convertsAcrossCrashesAndKeepsTheOldChunksForABackup() {
    CONTENTS.forEach(cluster.getDefaultBucket()::putObject);
    runCommand("metadata", "backup", "--output-dir", backupDirectory);
    configureDefaultCode();
    assertThat(fetchProgress().get("state").asString()).isEqualTo("stopped");
    assertThat(fetchProgress().get("remaining_chunks").asInt()).isEqualTo(CHUNK_COUNT);

    // The limit admits one chunk, and the next one after the crashes.
    runCommand("repair", "limit", "0.001");
    runCommand("repair", "recode", "start");
    Waits.waitUntil(
        "a chunk is recoded", TIMEOUT, () -> fetchProgress().get("recoded_chunks").asInt() > 0);
    assertThat(fetchProgress().get("state").asString()).isEqualTo("running");
    for (Role role : List.of(Role.WORKER, Role.METADATA, Role.SCHEDULER)) {
      List<NodeSpec> nodes = cluster.getProcesses().listNodes(role);
      cluster.getProcesses().killNodes(nodes);
      cluster.getProcesses().startNodes(nodes);
    }
    runCommand("repair", "limit", "0");
    Waits.waitUntil(
        "recoding is finished",
        TIMEOUT,
        () -> fetchProgress().get("state").asString().equals("finished"));
    assertThat(fetchProgress().get("recoded_chunks").asInt()).isEqualTo(CHUNK_COUNT);
    assertFiles(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);

    assertThat(
            CommandResult.runOnCluster(cluster, "gc", "--grace-s=0", "--json")
                .parseJson()
                .get("trashed_pieces")
                .asInt())
        .isGreaterThanOrEqualTo(30 * CHUNK_COUNT);
    assertFiles(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    AdoptionIT.restoreBackup(cluster, backupDirectory);
    assertFiles(ChunkCode.CHUNK_CODE_REED_SOLOMON);
  }

  private void assertFiles(ChunkCode expectedCode) {
    assertThat(
            cluster
                .getClient()
                .getPathHealth(cluster.getDefaultBucket().subscriber(), "large")
                .getChunksList())
        .hasSize(CHUNK_COUNT)
        .allMatch(chunk -> chunk.getRecord().getCode() == expectedCode);
    CONTENTS.forEach(
        (key, content) -> assertThat(cluster.getDefaultBucket().getObject(key)).isEqualTo(content));
    runCommand("fsck");
  }

  private JsonNode fetchProgress() {
    return CommandResult.runOnCluster(cluster, "repair", "recode", "status", "--json").parseJson();
  }
}
