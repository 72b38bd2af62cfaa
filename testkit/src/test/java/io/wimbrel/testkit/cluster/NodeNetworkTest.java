package io.wimbrel.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.v1.AlertList;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeNetworkTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final AtomicInteger handledCount = new AtomicInteger();
  private NetworkTable table;
  private Credentials credentials;
  private Endpoint endpoint;
  private volatile Runnable handlerAction = () -> {};

  @BeforeEach
  void startServer() {
    table = new NetworkTable(directory.resolve("partitions"));
    credentials = Credentials.createCredentials(directory.resolve("credentials"), List.of());
    endpoint =
        new Endpoint(
            NodeSpec.LOOPBACK, resources.addResource(PortRange.reserveFreePorts(1)).getBasePort());
    openTransport(Role.METADATA)
        .startServer(
            endpoint,
            List.of(
                new MetadataNodeServiceGrpc.MetadataNodeServiceImplBase() {
                  @Override
                  public void listAlerts(Empty request, StreamObserver<AlertList> observer) {
                    handledCount.incrementAndGet();
                    handlerAction.run();
                    observer.onNext(AlertList.getDefaultInstance());
                    observer.onCompleted();
                  }
                }));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  /** A partition from METADATA drops at the caller, and one from WORKER drops at the server. */
  @ParameterizedTest
  @ValueSource(strings = {"METADATA", "WORKER"})
  void dropsRequestsSilentlyUntilPartitionEnds(Role peerRole) {
    RpcTransport worker = openTransport(Role.WORKER);
    assertThat(callServer(worker, LONG_TIMEOUT).join()).isEqualTo(Status.Code.OK);

    table.adjustRoleCount(peerRole, 1);
    CompletableFuture<Status.Code> longCall = callServer(worker, LONG_TIMEOUT);
    assertThat(callServer(worker, SHORT_TIMEOUT).join()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    assertThat(longCall).isNotDone();
    assertThat(handledCount).hasValue(1);

    table.adjustRoleCount(peerRole, -1);
    assertThat(longCall.join()).isNotEqualTo(Status.Code.DEADLINE_EXCEEDED);
    assertThat(callServer(worker, LONG_TIMEOUT).join()).isEqualTo(Status.Code.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"METADATA", "WORKER"})
  void dropsResponseToRequestThatWasHandled(Role peerRole) {
    RpcTransport worker = openTransport(Role.WORKER);
    callServer(worker, LONG_TIMEOUT).join();
    handlerAction = () -> table.adjustRoleCount(peerRole, 1);

    assertThat(callServer(worker, SHORT_TIMEOUT).join()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
  }

  @Test
  void deliversTrafficOfOtherRoles() {
    table.adjustRoleCount(Role.WORKER, 1);

    assertThat(callServer(openTransport(Role.GATEWAY), LONG_TIMEOUT).join())
        .isEqualTo(Status.Code.OK);
  }

  private RpcTransport openTransport(Role role) {
    return resources.addResource(
        new RpcTransport(
            role, credentials, new NodeNetwork(new NetworkTable(directory.resolve("partitions")))));
  }

  private CompletableFuture<Status.Code> callServer(RpcTransport caller, Duration timeout) {
    return Rpcs.callUnary(
            caller.getChannel(endpoint, Role.METADATA),
            MetadataNodeServiceGrpc.getListAlertsMethod(),
            Empty.getDefaultInstance(),
            timeout)
        .handle((_, error) -> error == null ? Status.Code.OK : Rpcs.getStatus(error).getCode());
  }
}
