package io.wimbrel.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderWatchTest {
  @Test
  void callLeavesSilentNodeLongBeforeItsAttemptTimeout(@TempDir Path directory) throws IOException {
    var expected = HostList.newBuilder().addHosts(HostRecord.getDefaultInstance()).build();
    var silentService =
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          @Override
          public void registerHosts(HostList request, StreamObserver<HostList> observer) {}
        };
    var leaderService =
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          @Override
          public void registerHosts(HostList request, StreamObserver<HostList> observer) {
            Rpcs.respond(observer, () -> CompletableFuture.completedFuture(request));
          }
        };
    var statusService =
        new RaftServiceGrpc.RaftServiceImplBase() {
          @Override
          public void getRaftStatus(
              RaftStatusRequest request, StreamObserver<RaftStatus> observer) {
            var status =
                RaftStatus.newBuilder().addReplicas(ReplicaStatus.newBuilder().setLeader(true));
            Rpcs.respond(observer, () -> CompletableFuture.completedFuture(status.build()));
          }
        };
    var credentials = Credentials.createCredentials(directory, List.of("127.0.0.1"));
    try (var transport = new RpcTransport(Role.ADMIN, credentials, NetworkInterceptors.NONE)) {
      List<Endpoint> nodes =
          List.of(
              startNode(transport, silentService),
              startNode(transport, leaderService, statusService));
      var result =
          new MetadataClient(transport, nodes, 1)
              .callCluster(
                  ClusterServiceGrpc.getRegisterHostsMethod(), expected, Duration.ofHours(6));
      assertThat(result).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(expected);
    }
  }

  private static Endpoint startNode(RpcTransport transport, BindableService... services)
      throws IOException {
    Endpoint address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Endpoint("127.0.0.1", socket.getLocalPort());
    }
    transport.startServer(address, List.of(services));
    return address;
  }
}
