package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.util.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ClusterCommandIT {
  @AutoClose private final ResourceStack reservations = new ResourceStack();
  private Path directory;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent) {
    directory = parent.resolve("user's cluster");
    runCommand("cluster start --hosts 50 --set piece_bytes=4096").assertSuccess();
  }

  @AfterEach
  void stopCluster() {
    runCommand("cluster stop").assertSuccess();
    runCommand("fault hosts_offline").assertFailure(1, "is not running");
  }

  @Test
  void resumesWithEverySavedFileAfterSigkillOfAllProcesses() throws Exception {
    var savedFiles = new ConcurrentHashMap<String, byte[]>();
    runCommand("fault hosts_join --count 2").assertSuccess();
    runCommand("fault hosts_offline --hosts 3,52").assertSuccess();
    runCommand("fault hosts_offline --hosts 53").assertFailure(2, "[53]");
    Map<String, Integer> portsByNode;
    try (var cluster = LocalCluster.attachCluster(directory)) {
      reservePorts(cluster);
      portsByNode =
          Map.of(
              "gateway-0",
              cluster.getAdminUri().getPort(),
              "metadata-0",
              cluster.getClient().getConfig().metadataNodes().getFirst().port(),
              "host-0",
              cluster.getHosts().listHosts().getLast().port());
      CompletableFuture<Void> uploads =
          CompletableFuture.runAsync(
              () -> {
                while (true) {
                  byte[] content = Secrets.generateBytes(savedFiles.size() * 997 % 100_000);
                  String key = "directory " + savedFiles.size() % 7 + "/file+" + savedFiles.size();
                  cluster.getDefaultBucket().putObject(key, content);
                  savedFiles.put(key, content);
                }
              },
              Thread::startVirtualThread);
      Waits.waitUntil(
          "100 files are saved",
          Duration.ofMinutes(2),
          () -> savedFiles.size() >= 100 || uploads.isDone());
      assertThat(uploads).isNotDone();
      listProcessIds().forEach(pid -> ProcessHandle.of(pid).orElseThrow().destroyForcibly());
      ClusterProcesses processes = cluster.getProcesses();
      Waits.waitUntil(
          "all processes exit",
          Duration.ofMinutes(1),
          () -> uploads.isDone() && processes.listProcesses(processes.listNodes()).isEmpty());
    }
    for (Map.Entry<String, Integer> entry : portsByNode.entrySet()) {
      assertRefusesBoundPort(entry.getKey(), entry.getValue());
    }

    runCommand("cluster start").assertSuccess();

    try (var cluster = LocalCluster.attachCluster(directory)) {
      cluster.getDefaultBucket().putObject("after-restart", new byte[10]);
      savedFiles.forEach((key, content) ->
          assertThat(cluster.getDefaultBucket().getObject(key)).isEqualTo(content));
      assertThat(cluster.getClient().countMismatches()).isZero();
      assertThat(cluster.getHosts().listHosts())
          .filteredOn(LocalHost::offline)
          .map(LocalHost::hostId)
          .containsExactly(3, 52);
    }
    List<Long> expectedProcessIds = listProcessIds();
    runCommand("cluster start").assertSuccess();
    assertThat(listProcessIds()).hasSize(9).isEqualTo(expectedProcessIds);
    Process shell =
        new ProcessBuilder("sh", "-c", ". ./client.env && printenv WIMBREL_CONFIG")
            .directory(directory.toFile())
            .start();
    assertThat(shell.inputReader().readLine())
        .isEqualTo(directory.resolve("cluster.json").toString());
  }

  private void assertRefusesBoundPort(String nodeName, int port) throws IOException {
    List<Long> expectedProcessIds = listProcessIds();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      runCommand("cluster start").assertFailure(1, nodeName + " needs port " + port);
    }
    assertThat(listProcessIds()).isEqualTo(expectedProcessIds);
  }

  /** Keeps concurrent tests from taking the ports while the cluster has no process. */
  private void reservePorts(LocalCluster cluster) {
    IntStream.concat(
            IntStream.rangeClosed(
                cluster.listGatewayUris().getFirst().getPort(), cluster.getAdminUri().getPort()),
            cluster.getHosts().listHosts().stream().mapToInt(LocalHost::port))
        .forEach(port -> reservations.addResource(TestPorts.awaitPorts(port, 1)));
  }

  private List<Long> listProcessIds() {
    return Json.readFile(directory.resolve("processes.json"), JsonNode.class)
        .valueStream()
        .map(process -> process.get("pid").asLong())
        .toList();
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(command.split(" ")), Stream.of("--data-dir", directory.toString()))
            .toList());
  }
}
