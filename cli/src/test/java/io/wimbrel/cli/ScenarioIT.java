package io.wimbrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.testkit.checker.LinkRates;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.JavaCommands;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.scenario.NamespaceLoader;
import io.wimbrel.testkit.scenario.PlannedFile;
import io.wimbrel.testkit.scenario.Scenario;
import io.wimbrel.testkit.scenario.ScenarioReport;
import io.wimbrel.testkit.scenario.ScenarioRunner;
import io.wimbrel.testkit.util.Waits;
import io.wimbrel.transfer.ChunkWriter;
import io.wimbrel.transfer.Transfers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ScenarioIT {
  private static final String SMALL_SCENARIO =
      """
      {"name": "</script><b>", "seed": 1, "erasure": {"data_pieces": 2, "total_pieces": 6},
       "cluster": {"metadata": 1, "scheduler": 1, "worker": 1}, "hosts": {"count": 10},
       "namespace": {"files": 20, "chunks": 60}, "traffic": {"reads_per_s": 20, "uploads_per_s": 10},
       "events": [{"at_s": 0, "action": "process_pause", "role": "worker"}], "duration_s": %d}\
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"host-faults", "process-faults", "site-faults", "both-codes"})
  void holdsGuaranteesInShortScenario(String name) {
    Scenario scenario = Scenario.readScenario(Path.of("../scenarios/short", name + ".json"));

    JsonNode report =
        ScenarioRunner.runLocal(scenario, directory, _ -> {}, ClusterOptions::withShortLifetime);

    assertThat(report.path("errors")).isEmpty();
    assertThat(report.path("violations")).isEmpty();
    assertThat(report.path("passed").asBoolean()).isTrue();
    assertThat(report.path("guarantees"))
        .hasSize(6)
        .allMatch(counts -> counts.path("checked").asLong() > 0);
    assertThat(report.path("faults")).hasSameSizeAs(scenario.events());
    assertThat(report.at("/read_back/read_files")).isEqualTo(report.at("/read_back/total_files"));
    assertThat(report.at("/traffic/moved_bytes").asLong())
        .isGreaterThan(report.path("repair_bytes").asLong());
    assertThat(report.at("/cpu_s/worker").asDouble()).isPositive();
    assertThat(ScenarioReport.checkDirectory(directory, LinkRates.NONE)).isEqualTo(report);
    assertThat(directory.resolve("cluster/nodes")).doesNotExist();
    assertThat(directory.resolve("cluster/logs/metadata-0.log")).exists();
  }

  @Test
  void drivesExternalCluster() {
    Scenario scenario = Json.MAPPER.readValue(SMALL_SCENARIO.formatted(2), Scenario.class);
    var options =
        new ClusterOptions()
            .withShortLifetime()
            .withHostCount(10)
            .withProcessCount(Role.METADATA, 1)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 1)
            .withConfig("piece_bytes", 1024);
    ConfigFiles.createErasureOverrides(2, 6, 4, 5).forEach(options::withConfig);
    try (var cluster = LocalCluster.startTemporary(directory.resolve("external"), options)) {
      JsonNode report =
          ScenarioRunner.runExternal(
              scenario,
              cluster.getClient().getConfig(),
              cluster.listGatewayUris(),
              directory,
              _ -> {});

      assertThat(report.path("errors")).isEmpty();
      assertThat(report.path("passed").asBoolean()).isTrue();
      assertThat(report.at("/guarantees/exact_read/checked").asLong()).isPositive();
      assertThat(report.has("lost_chunks")).isFalse();
      assertThat(report.path("client_errors").asLong()).isZero();
      assertThat(report.at("/read_back/read_files").asLong()).isGreaterThan(20);
      assertThat(cluster.getClient().refreshSnapshot().getSettings().getRepairPaused()).isFalse();
      assertThat(directory.resolve("report.html")).content(UTF_8).doesNotContain(scenario.name());
      assertLoaderRetryLeavesNoPlaceholders(cluster.getClient());
    }
  }

  /** Loads a file of three chunks with three pieces, whose last append is refused once. */
  private static void assertLoaderRetryLeavesNoPlaceholders(ClusterClient client) {
    client.setRepairPaused(true);
    int totalPieces = client.getConfig().totalPieces();
    long initialCount = client.getHealthHistogram().countChunks(0, totalPieces);
    var countsDuringWrites = new ArrayList<Long>();
    var loader = new NamespaceLoader(client, 100, 1, EventSink.DISABLED, _ -> {});
    try (Transfers transfers = Transfers.open(client.getContext(), client.getView())) {
      var writer =
          new ChunkWriter() {
            @Override
            public CompletableFuture<NewChunk> loadChunk(
                int shardId, long epoch, byte[] plaintext, int length, int pieceCount) {
              countsDuringWrites.add(client.getHealthHistogram().countChunks(0, totalPieces));
              boolean refused = countsDuringWrites.size() == 3;
              return transfers
                  .getWriter()
                  .loadChunk(shardId, epoch, plaintext, length, pieceCount)
                  .thenApply(chunk -> {
                    NewChunk.Builder result = chunk.toBuilder();
                    if (refused) {
                      result.getPiecesBuilder(0).setHostId(1000);
                    }
                    return result.build();
                  });
            }

            @Override
            public CompletableFuture<NewChunk> writeChunk(
                int shardId, long epoch, byte[] plaintext, int length) {
              return transfers.getWriter().writeChunk(shardId, epoch, plaintext, length);
            }

            @Override
            public long estimateWriteMemoryBytes(int length) {
              return transfers.getWriter().estimateWriteMemoryBytes(length);
            }
          };
      loader.loadFiles(
          loader.createSubscribers("loader", 1),
          List.of(new PlannedFile(0, "file", ByteString.copyFrom(new byte[] {3, 3, 3}), 1)),
          writer);
    }

    assertThat(countsDuringWrites).hasSizeGreaterThanOrEqualTo(6).containsOnly(initialCount);
    assertThat(client.getHealthHistogram().countChunks(0, totalPieces)).isEqualTo(initialCount + 3);
    assertThat(client.getHealthHistogram().countChunks(3, 3)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNoProcessOrDataWhenTerminated(boolean sigkill) throws Exception {
    Path file =
        Files.writeString(directory.resolve("scenario.json"), SMALL_SCENARIO.formatted(120));
    Process runner =
        JavaCommands.createCommand(
                List.of(),
                Main.class.getName(),
                List.of("scenario", "run", file.toString(), "--output-dir", directory.toString()))
            .start();
    try {
      assertThat(runner.errorReader().lines().anyMatch(line -> line.contains("process_pause")))
          .isTrue();
      List<ProcessHandle> children = runner.descendants().toList();
      assertThat(children).hasSizeGreaterThanOrEqualTo(5);

      assertThat(sigkill ? runner.toHandle().destroyForcibly() : runner.toHandle().destroy())
          .isTrue();

      // A process that has exited, but that no parent has reaped, has no command.
      Waits.waitUntil(
          "every child exits",
          Duration.ofMinutes(1),
          () -> children.stream().allMatch(child -> child.info().command().isEmpty()));
      runner.waitFor();
      assertThat(directory.resolve("cluster/nodes")).doesNotExist();
    } finally {
      runner.destroyForcibly();
    }
  }
}
