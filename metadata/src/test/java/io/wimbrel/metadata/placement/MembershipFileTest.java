package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.MembershipChange;
import io.wimbrel.protocol.v1.PlacementRecord;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipFileTest {
  @TempDir Path directory;
  private RpcTransport leader;
  private List<Endpoint> threeNodes;
  private List<Endpoint> fourNodes;
  private volatile ReplicaPlacement placement;

  @BeforeEach
  void startLeader() throws IOException {
    var credentials = Credentials.createCredentials(directory.resolve("credentials"), List.of());
    leader = new RpcTransport(Role.METADATA, credentials, NetworkInterceptors.NONE);
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    fourNodes =
        IntStream.rangeClosed(1, 4)
            .mapToObj(host -> new Endpoint("127.0.0." + host, port))
            .toList();
    threeNodes = fourNodes.subList(0, 3);
    placement =
        new ReplicaPlacement(1, threeNodes, List.of(), List.of(threeNodes, threeNodes), Sites.NONE);
    var service =
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          @Override
          public void changeMembers(
              MembershipChange change, StreamObserver<PlacementRecord> observer) {
            ReplicaPlacement changed = MembershipRules.changeMembers(placement, change, 3);
            setMembers(changed.nodes(), changed.retiringNodes());
            Rpcs.respond(observer, () -> CompletableFuture.completedFuture(placement.toRecord()));
          }
        };
    leader.startServer(fourNodes.getFirst(), List.of(service));
  }

  @AfterEach
  void stopLeader() {
    leader.close();
  }

  @Test
  void editsAddAndRetireNodes() {
    runNode(threeNodes);
    runNode(fourNodes);
    assertThat(placement.listActiveNodes()).isEqualTo(fourNodes);
    runNode(threeNodes);
    assertThat(placement.listActiveNodes()).isEqualTo(threeNodes);
    runNode(fourNodes);
    assertThat(placement.listActiveNodes()).isEqualTo(fourNodes);
  }

  @Test
  void editThatRecordsAnAdditionDoesNotCancelALaterRetirement() {
    runNode(
        threeNodes,
        () -> setMembers(fourNodes, List.of()),
        () -> setMembers(fourNodes, List.of(fourNodes.getLast())));
    runNode(fourNodes);
    assertThat(placement.listActiveNodes()).isEqualTo(threeNodes);
  }

  @Test
  void editThatRecordsARetirementDoesNotReverseALaterAddition() {
    setMembers(fourNodes, List.of());
    runNode(
        fourNodes, () -> setMembers(threeNodes, List.of()), () -> setMembers(fourNodes, List.of()));
    runNode(threeNodes);
    assertThat(placement.listActiveNodes()).isEqualTo(fourNodes);
  }

  private void setMembers(List<Endpoint> nodes, List<Endpoint> retiringNodes) {
    placement =
        new ReplicaPlacement(
            placement.version() + 1, nodes, retiringNodes, placement.groups(), Sites.NONE);
  }

  /** Starts a node with configuredNodes, lets it observe each command, and stops it. */
  private void runNode(List<Endpoint> configuredNodes, Runnable... commands) {
    ClusterConfig config =
        ConfigFiles.createConfig(
            Map.of(
                "metadata_nodes",
                configuredNodes,
                "shard_count",
                1,
                "credentials_directory",
                directory.resolve("credentials").toString()));
    try (var context =
        NodeContext.open(
            Role.METADATA,
            "node",
            config,
            configuredNodes.get(1),
            directory,
            EventSink.DISABLED,
            NetworkInterceptors.NONE)) {
      context.metadata().getPlacementCache().offerPlacement(placement);
      var file = new MembershipFile(context);
      file.submitConfigurationChange();
      for (Runnable command : commands) {
        command.run();
        context.metadata().getPlacementCache().offerPlacement(placement);
        file.savePlacement();
      }
    }
  }
}
