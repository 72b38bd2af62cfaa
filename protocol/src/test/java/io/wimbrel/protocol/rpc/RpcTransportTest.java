package io.wimbrel.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTransportTest {
  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final AtomicInteger callCount = new AtomicInteger();
  private List<Endpoint> nodes;

  @BeforeEach
  void startSecondNodeOnly() throws IOException {
    nodes = List.of(findFreeEndpoint(), findFreeEndpoint());
    Credentials.createCredentials(directory.resolve("cluster"), List.of());
    var service =
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          @Override
          public void updateSettings(Settings request, StreamObserver<Settings> observer) {
            callCount.incrementAndGet();
            Rpcs.respond(observer, () -> CompletableFuture.completedFuture(request));
          }
        };
    openContext("cluster", 3).transport().startServer(nodes.getLast(), List.of(service));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void retriesOnNextNode() {
    assertThat(
            pauseRepair(openContext("cluster", 3), MetadataClient.DEFAULT_TIMEOUT)
                .getRepairPaused())
        .isTrue();
  }

  @Test
  void acceptsCallerWithoutMasterKeyButNotWithAnother() throws IOException {
    Path keyFile = directory.resolve("cluster/master.key");
    Files.writeString(keyFile, "ab".repeat(32));
    assertThatThrownBy(() -> pauseRepair(openContext("cluster", 3), MetadataClient.DEFAULT_TIMEOUT))
        .hasMessageContaining("master_key_id");
    Files.delete(keyFile);
    assertThatThrownBy(
            () -> pauseRepair(openContext("cluster", 30), MetadataClient.DEFAULT_TIMEOUT))
        .hasMessageContaining("shard_count=30");
    pauseRepair(openContext("cluster", 3), MetadataClient.DEFAULT_TIMEOUT);
    assertThat(callCount).hasValue(1);
  }

  @Test
  void rejectsCallerWithOtherLayout() {
    assertThatThrownBy(() -> pauseRepair(openContext("cluster", 4), MetadataClient.DEFAULT_TIMEOUT))
        .hasMessageContaining("shard_count=4");
    assertThat(callCount).hasValue(0);
  }

  @Test
  void rejectsCallerWithCertificateOfOtherAuthority() throws IOException {
    pauseRepair(openContext("cluster", 3), MetadataClient.DEFAULT_TIMEOUT);
    Credentials.createCredentials(directory.resolve("other"), List.of());
    Files.copy(
        directory.resolve("cluster/ca.pem"),
        directory.resolve("other/ca.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    Files.copy(
        directory.resolve("cluster/master.key"),
        directory.resolve("other/master.key"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> pauseRepair(openContext("other", 3), Duration.ofSeconds(2)))
        .hasMessageContaining("UNAVAILABLE");
    assertThat(callCount).hasValue(1);
  }

  @Test
  void neverOverwritesMasterKey() throws IOException {
    Path keyFile = directory.resolve("cluster/master.key");
    String expectedKey = Files.readString(keyFile);
    assertThatThrownBy(() -> Credentials.createCredentials(directory.resolve("cluster"), List.of()))
        .hasMessageContaining("already exists");
    assertThat(Files.readString(keyFile)).isEqualTo(expectedKey);
    assertThat(Files.getPosixFilePermissions(keyFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  private NodeContext openContext(String credentialsName, int shardCount) {
    return resources.addResource(
        NodeContext.openClient(
            ConfigFiles.createConfig(
                Map.of(
                    "metadata_nodes",
                    nodes,
                    "shard_count",
                    shardCount,
                    "credentials_directory",
                    directory.resolve(credentialsName).toString()))));
  }

  private static Settings pauseRepair(NodeContext context, Duration timeout) {
    return Rpcs.await(
        context
            .metadata()
            .callCluster(
                ClusterServiceGrpc.getUpdateSettingsMethod(),
                Settings.newBuilder().setRepairPaused(true).build(),
                timeout));
  }

  static Endpoint findFreeEndpoint() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Endpoint("127.0.0.1", socket.getLocalPort());
    }
  }
}
