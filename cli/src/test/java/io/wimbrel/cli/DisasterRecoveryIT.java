package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.JavaCommands;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.cluster.PortRange;
import io.wimbrel.testkit.util.FileTrees;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/deployment.md, with its paths below a temporary directory. */
class DisasterRecoveryIT {
  private static final List<String> DOCUMENTED_NODES =
      List.of("control-7:7100", "control-8:7100", "control-9:7100");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void recoversOnNewAddressesFromBackupTargetAndCredentials() throws Exception {
    var options =
        new ClusterOptions()
            .withShortLifetime()
            .withHostCount(30)
            .withProcessCount(Role.METADATA, 1)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 1)
            .withConfig(
                "backup_directory",
                Files.createDirectories(root.resolve("mnt/backups/wimbrel")).toString());
    try (var cluster = LocalCluster.startTemporary(root.resolve("old"), options);
        var ports = PortRange.reserveFreePorts(DOCUMENTED_NODES.size() + 1);
        var servers = new ResourceStack()) {
      Path credentials = Path.of(cluster.getClient().getConfig().credentialsDirectory());
      FileTrees.copyTree(
          credentials, Files.createDirectories(root.resolve("media/saved")).resolve("credentials"));
      BucketClient oldBucket = cluster.getDefaultBucket();
      byte[] expectedContent = Secrets.generateBytes(100_000);
      oldBucket.putObject("saved", expectedContent);
      CommandResult.runOnCluster(cluster, "metadata", "backup").assertSuccess();
      destroySites(cluster.getProcesses());
      FileTrees.deleteTree(credentials);

      List<Endpoint> addresses =
          IntStream.rangeClosed(0, DOCUMENTED_NODES.size())
              .mapToObj(offset -> new Endpoint("127.0.0.1", ports.getBasePort() + offset))
              .toList();
      runDocumentedCommands(addresses);
      startServer(servers, Role.METADATA, addresses.get(0), "var/lib/wimbrel/metadata");
      startServer(servers, Role.METADATA, addresses.get(1), "control-8");
      startServer(servers, Role.METADATA, addresses.get(2), "control-9");
      startServer(servers, Role.GATEWAY, addresses.get(3), "gateway-3");

      var bucket =
          new BucketClient(
              oldBucket.httpClient(),
              URI.create("http://" + addresses.get(3)),
              oldBucket.subscriber());
      Awaitility.await()
          .atMost(Duration.ofMinutes(3))
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(bucket.getObject("saved")).isEqualTo(expectedContent));
      bucket.putObject("new", expectedContent);
      assertThat(bucket.getObject("new")).isEqualTo(expectedContent);
      runOnNewCluster("metadata", "status", "--wait-s", "120").assertSuccess();
      runOnNewCluster("fsck").assertSuccess();
      runOnNewCluster("metadata", "backup").assertSuccess();
      verifyCertificate(
          cluster.getClient().getContext().credentials(), addresses.getFirst(), "gateway-3");
    }
  }

  private static void destroySites(ClusterProcesses processes) {
    List<NodeSpec> nodes =
        processes.listNodes().stream().filter(node -> node.role() != Role.HOST).toList();
    processes.killNodes(nodes);
    nodes.forEach(processes::eraseDisk);
  }

  private void runDocumentedCommands(List<Endpoint> addresses)
      throws IOException, InterruptedException {
    String page = Files.readString(Path.of("../docs/deployment.md"));
    String script =
        Splitter.onPattern("```(sh)?")
            .splitToList(page.substring(page.indexOf("## Recovering")))
            .get(1)
            .replaceAll("(?<=[ =])/", root + "/");
    for (int index = 0; index < DOCUMENTED_NODES.size(); index++) {
      script = script.replace(DOCUMENTED_NODES.get(index), addresses.get(index).toString());
    }
    Files.createDirectories(root.resolve("etc/wimbrel"));
    ProcessBuilder builder = createCommand("recovery.log");
    String prologue = "launcher=(\"$@\"); wimbrel() { \"${launcher[@]}\" \"$@\"; }";
    builder.command().addAll(0, List.of("bash", "-ec", prologue + script, "bash"));
    assertThat(builder.start().waitFor())
        .as(Files.readString(root.resolve("recovery.log")))
        .isZero();
  }

  private void startServer(ResourceStack servers, Role role, Endpoint address, String dataDirectory)
      throws IOException {
    String name = role + "-" + address.port();
    Path bundle = root.resolve(name);
    runOnNewCluster(
            "node",
            "issue",
            name,
            "--role=" + role,
            "--public-names=gateway-3",
            "--output-dir=" + bundle)
        .assertSuccess();
    Process process =
        createCommand(
                name + ".log",
                "server",
                role.toString(),
                "--config=" + getConfigFile(),
                "--credentials-dir=" + bundle,
                "--address=" + address,
                "--data-dir=" + root.resolve(dataDirectory))
            .start();
    servers.<AutoCloseable>addResource(() -> process.destroyForcibly().waitFor());
  }

  private ProcessBuilder createCommand(String logName, String... arguments) {
    return JavaCommands.createCommand(
            List.of("-Xmx1g", "-Djava.io.tmpdir=" + root), Main.class.getName(), List.of(arguments))
        .redirectErrorStream(true)
        .redirectOutput(root.resolve(logName).toFile());
  }

  private CommandResult runOnNewCluster(String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--config=" + getConfigFile())).toList());
  }

  private Path getConfigFile() {
    return root.resolve("etc/wimbrel/wimbrel.json");
  }

  /** Throws unless a client that trusts only the old authority accepts the node as hostName. */
  private static void verifyCertificate(Credentials oldCredentials, Endpoint node, String hostName)
      throws IOException {
    try (var connection = new Socket(node.host(), node.port());
        var socket =
            (SSLSocket)
                oldCredentials
                    .createSslContext()
                    .getSocketFactory()
                    .createSocket(connection, hostName, node.port(), false)) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      parameters.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(parameters);
      socket.startHandshake();
    }
  }
}
