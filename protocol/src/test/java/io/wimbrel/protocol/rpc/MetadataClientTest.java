package io.wimbrel.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.protocol.v1.PlacementRequest;
import io.wimbrel.protocol.v1.PollClusterRequest;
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
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MetadataClientTest {
  private static final HostList HOSTS =
      HostList.newBuilder().addHosts(HostRecord.newBuilder().setAddress("host:1")).build();

  /** Echoes a request, and rejects an empty one. */
  private static final class LeaderService extends ClusterServiceGrpc.ClusterServiceImplBase {
    @Override
    public void registerHosts(HostList request, StreamObserver<HostList> observer) {
      Rpcs.respond(
          observer,
          () ->
              request.getHostsCount() > 0
                  ? CompletableFuture.completedFuture(request)
                  : CompletableFuture.failedFuture(new IllegalArgumentException("hosts is empty")));
    }
  }

  private static final class LeaderStatusService extends RaftServiceGrpc.RaftServiceImplBase {
    @Override
    public void getRaftStatus(RaftStatusRequest request, StreamObserver<RaftStatus> observer) {
      var status = RaftStatus.newBuilder().addReplicas(ReplicaStatus.newBuilder().setLeader(true));
      Rpcs.respond(observer, () -> CompletableFuture.completedFuture(status.build()));
    }

    @Override
    public void getPlacement(PlacementRequest request, StreamObserver<PlacementRecord> observer) {
      Rpcs.respond(
          observer, () -> CompletableFuture.completedFuture(PlacementRecord.getDefaultInstance()));
    }
  }

  /** Leaves the calls of one role unanswered. */
  private static final class Partition implements NetworkInterceptors, ServerInterceptor {
    volatile Role droppedRole;

    Partition(Role droppedRole) {
      this.droppedRole = droppedRole;
    }

    @Override
    public List<ServerInterceptor> getServerInterceptors() {
      return List.of(this);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      return droppedRole.toString().equals(headers.get(RpcTransport.CALLER_ROLE))
          ? new ServerCall.Listener<>() {}
          : next.startCall(call, headers);
    }
  }

  @Test
  void callLeavesSilentNodeLongBeforeItsAttemptTimeout(@TempDir Path directory) throws IOException {
    var silentService =
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          @Override
          public void registerHosts(HostList request, StreamObserver<HostList> observer) {}
        };
    var credentials = Credentials.createCredentials(directory, List.of("127.0.0.1"));
    try (var transport = new RpcTransport(Role.ADMIN, credentials, NetworkInterceptors.NONE)) {
      List<Endpoint> nodes =
          List.of(
              startNode(transport, silentService),
              startNode(transport, new LeaderService(), new LeaderStatusService()));
      var result =
          new MetadataClient(transport, nodes, Sites.NONE, 1)
              .callCluster(ClusterServiceGrpc.getRegisterHostsMethod(), HOSTS, Duration.ofHours(6));
      assertThat(result).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(HOSTS);
    }
  }

  @Test
  void leaderThatIsSlowerThanTheFirstAttemptAnswersALaterOne(@TempDir Path directory)
      throws IOException {
    var slowService =
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          /** Answers only the calls that could wait for 4 s. */
          @Override
          public void registerHosts(HostList request, StreamObserver<HostList> observer) {
            if (Context.current().getDeadline().timeRemaining(TimeUnit.SECONDS) >= 4) {
              Rpcs.respond(observer, () -> CompletableFuture.completedFuture(request));
            }
          }
        };
    var credentials = Credentials.createCredentials(directory, List.of("127.0.0.1"));
    try (var transport = new RpcTransport(Role.ADMIN, credentials, NetworkInterceptors.NONE)) {
      var client =
          new MetadataClient(transport, List.of(startNode(transport, slowService)), Sites.NONE, 1);
      assertThat(client.callCluster(ClusterServiceGrpc.getRegisterHostsMethod(), HOSTS))
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(HOSTS);
    }
  }

  @Test
  void relaysCallsOnlyWhileTheLeaderIsUnreachable(@TempDir Path directory) throws IOException {
    var credentials = Credentials.createCredentials(directory, List.of("127.0.0.1"));
    var leaderPartition = new Partition(Role.GATEWAY);
    var followerPartition = new Partition(Role.WORKER);
    try (var gateway = new RpcTransport(Role.GATEWAY, credentials, NetworkInterceptors.NONE);
        var leader = new RpcTransport(Role.METADATA, credentials, leaderPartition);
        var follower = new RpcTransport(Role.METADATA, credentials, followerPartition)) {
      Endpoint leaderAddress = startNode(leader, new LeaderService(), new LeaderStatusService());
      Endpoint followerAddress =
          startNode(
              follower,
              new RelayService(
                  follower, new PlacementCache(follower, List.of(leaderAddress), Sites.NONE)));
      var client =
          new MetadataClient(gateway, List.of(leaderAddress, followerAddress), Sites.NONE, 1);
      var method = ClusterServiceGrpc.getRegisterHostsMethod();

      assertThat(client.callCluster(method, HOSTS, Duration.ofHours(6)))
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(HOSTS);
      assertThatThrownBy(
              () -> Rpcs.await(client.callCluster(method, HostList.getDefaultInstance())))
          .hasMessage("INVALID_ARGUMENT: hosts is empty");

      leaderPartition.droppedRole = Role.WORKER;
      followerPartition.droppedRole = Role.GATEWAY;
      assertThat(client.callCluster(method, HOSTS))
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(HOSTS);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void viewFailsInsteadOfWaitingIfTheClusterRejectsTheBuild(@TempDir Path directory)
      throws IOException {
    var rejectingService =
        new ClusterServiceGrpc.ClusterServiceImplBase() {
          @Override
          public void pollCluster(
              PollClusterRequest request, StreamObserver<ClusterUpdate> observer) {
            observer.onError(Status.FAILED_PRECONDITION.withDescription("too old").asException());
          }
        };
    var credentials = Credentials.createCredentials(directory, List.of("127.0.0.1"));
    try (var transport = new RpcTransport(Role.WORKER, credentials, NetworkInterceptors.NONE);
        var view =
            ClusterView.start(
                new MetadataClient(
                    transport, List.of(startNode(transport, rejectingService)), Sites.NONE, 1))) {
      assertThatThrownBy(view::awaitSnapshot).hasMessageContaining("too old");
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
