package io.wimbrel.protocol.rpc;

import static io.wimbrel.protocol.rpc.RpcTransportTest.findFreeEndpoint;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.CertificateAuthority;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.v1.CallRelayServiceGrpc;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.NodeAccessServiceGrpc;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.RaftMessage;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RelayedRequest;
import io.wimbrel.protocol.v1.RevocationDigest;
import io.wimbrel.protocol.v1.Revocations;
import io.wimbrel.protocol.v1.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The revoked side never learns of its revocation here, so only its peer can enforce it. */
@Timeout(300)
class CallAuthorizationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final PollClusterRequest FULL_POLL = PollClusterRequest.getDefaultInstance();
  private static final PollClusterRequest HOST_POLL =
      PollClusterRequest.newBuilder().setOmitSubscribers(true).build();
  private static final MethodDescriptor<PollClusterRequest, ClusterUpdate> POLL_METHOD =
      ClusterServiceGrpc.getPollClusterMethod();

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final AtomicInteger handledCount = new AtomicInteger();
  private Endpoint address;
  private RpcTransport server;

  /** Returns each message, and never ends the stream. */
  private record EchoObserver(StreamObserver<RaftMessage> responses)
      implements StreamObserver<RaftMessage> {
    @Override
    public void onNext(RaftMessage message) {
      responses.onNext(message);
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }

  private record RaftStream(CompletableFuture<RaftMessage> answer, CompletableFuture<Status> end)
      implements StreamObserver<RaftMessage> {
    @Override
    public void onNext(RaftMessage message) {
      answer.complete(message);
    }

    @Override
    public void onError(Throwable error) {
      end.complete(Rpcs.getStatus(error));
    }

    @Override
    public void onCompleted() {
      end.complete(Status.OK);
    }
  }

  @BeforeEach
  void startMetadataServer() throws IOException {
    Credentials.createCredentials(directory, List.of());
    address = findFreeEndpoint();
    server = openTransport(Role.METADATA, "server");
    startServer(server, address);
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @CsvSource({
    "METADATA, OK, OK",
    "GATEWAY, OK, OK",
    "WORKER, PERMISSION_DENIED, OK",
    "SCHEDULER, PERMISSION_DENIED, PERMISSION_DENIED"
  })
  void revealsSubscribersAndHostsOnlyToRolesThatNeedThem(
      Role role, Status.Code expectedFullCode, Status.Code expectedHostCode) {
    RpcTransport caller = openTransport(role, "caller");

    assertThat(callServer(caller, POLL_METHOD, FULL_POLL).getCode()).isEqualTo(expectedFullCode);
    assertThat(callRelay(caller, wrapRequest(POLL_METHOD, FULL_POLL))).isEqualTo(expectedFullCode);
    assertThat(callServer(caller, POLL_METHOD, HOST_POLL).getCode()).isEqualTo(expectedHostCode);
    assertThat(callRelay(caller, wrapRequest(POLL_METHOD, HOST_POLL))).isEqualTo(expectedHostCode);
  }

  @Test
  void deniesMethodOfOtherRoleDirectlyAndThroughRelays() {
    var method = ClusterServiceGrpc.getUpdateSettingsMethod();
    RelayedRequest relayed = wrapRequest(method, Settings.getDefaultInstance());
    RpcTransport worker = openTransport(Role.WORKER, "worker-1");

    assertThat(callServer(worker, method, Settings.getDefaultInstance()).getDescription())
        .contains("worker 'worker-1' must not call", "UpdateSettings");
    assertThat(callRelay(worker, relayed)).isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(callRelay(worker, wrapRequest(CallRelayServiceGrpc.getRelayCallMethod(), relayed)))
        .isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(handledCount).hasValue(0);
    assertThat(callRelay(openTransport(Role.ADMIN, "operator"), relayed)).isEqualTo(Status.Code.OK);
  }

  @Test
  void ignoresRoleThatCallerDeclares() {
    var caller =
        resources.addResource(
            new RpcTransport(
                Role.METADATA,
                Credentials.loadCredentials(directory, Role.WORKER, "worker-1"),
                NetworkInterceptors.NONE));

    assertThat(callServer(caller, POLL_METHOD, FULL_POLL).getCode())
        .isEqualTo(Status.Code.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @EnumSource(names = {"SCHEDULER", "WORKER", "GATEWAY", "ADMIN"})
  void acceptsRaftMessagesOnlyFromMetadataNodes(Role role) {
    assertThat(openStream(openTransport(role, "caller")).end().join().getCode())
        .isEqualTo(Status.Code.PERMISSION_DENIED);
  }

  @Test
  void deniesMethodWithoutRowToEveryRole() throws IOException {
    var method = POLL_METHOD.toBuilder().setFullMethodName("wimbrel.v1.NewService/Call").build();
    BindableService service =
        () ->
            ServerServiceDefinition.builder("wimbrel.v1.NewService")
                .addMethod(
                    method, ServerCalls.asyncUnaryCall((_, _) -> handledCount.incrementAndGet()))
                .build();
    address = findFreeEndpoint();
    server.startServer(address, List.of(service));

    assertThat(callServer(server, method, FULL_POLL).getDescription())
        .contains("has no row in RpcPermissions");
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void sendsNothingToServerOfOtherRole() throws IOException {
    address = findFreeEndpoint();
    startServer(openTransport(Role.WORKER, "worker-1"), address);

    assertThat(callServer(server, POLL_METHOD, FULL_POLL).getDescription())
        .isEqualTo("expected the role metadata, but reached worker 'worker-1'");
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void closesStreamOfRevokedCallerAndDeniesItsCalls() {
    RpcTransport revoked = openTransport(Role.METADATA, "revoked");
    RaftStream revokedStream = openStream(revoked);
    RaftStream otherStream = openStream(openTransport(Role.METADATA, "other"));
    revokedStream.answer().join();
    otherStream.answer().join();

    server.getRevocations().addRevocations(signRevocation(directory, "revoked"));

    assertThat(revokedStream.end().join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(callUntilDescribed(revoked, "metadata 'revoked' is revoked").getCode())
        .isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(handledCount).hasValue(0);
    assertThat(otherStream.end()).isNotDone();
  }

  @Test
  void closesStreamToRevokedServerAndNeverReconnects() {
    RpcTransport caller = openTransport(Role.METADATA, "caller");
    RaftStream stream = openStream(caller);
    stream.answer().join();

    caller.getRevocations().addRevocations(signRevocation(directory, "server"));

    assertThat(stream.end().join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(callUntilDescribed(caller, "metadata 'server' is revoked").getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void pollsRevocationsPastNodeThatWithholdsThem() throws IOException {
    Endpoint informedAddress = findFreeEndpoint();
    RpcTransport informed = openTransport(Role.METADATA, "informed");
    startServer(informed, informedAddress);
    RpcTransport worker = openTransport(Role.WORKER, "worker-1");
    var nodes = new PlacementCache(worker, List.of(address, informedAddress), Sites.NONE);
    var learned = new CompletableFuture<Boolean>();
    worker.getRevocations().addListener(() -> learned.complete(true));
    resources.addResource(new RevocationPoller(worker, nodes, findFreeEndpoint()).startPolling());

    informed.getRevocations().addRevocations(signRevocation(directory, "server"));

    Rpcs.await(learned);
    assertThat(worker.getRevocations().isRevoked("server")).isTrue();
  }

  @Test
  void relaysNoResponseToCallerThatOnlyTheTargetKnowsAsRevoked() throws IOException {
    RelayedRequest request = wrapRequest(POLL_METHOD, FULL_POLL);
    RpcTransport relay = openTransport(Role.METADATA, "relay");
    var nodes = new PlacementCache(relay, List.of(address), Sites.NONE);
    address = findFreeEndpoint();
    relay.startServer(address, List.of(new RelayService(relay, nodes)));
    RpcTransport caller = openTransport(Role.GATEWAY, "caller");
    assertThat(callRelay(caller, request)).isEqualTo(Status.Code.OK);

    server.getRevocations().addRevocations(signRevocation(directory, "caller"));

    assertThat(callRelay(caller, request)).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(relay.getRevocations().isRevoked("caller")).isTrue();
  }

  @Test
  void ignoresRevocationThatTheAuthorityDidNotSign(@TempDir Path otherDirectory) {
    Credentials.createCredentials(otherDirectory, List.of());
    var renamed = signRevocation(directory, "old").toBuilder();
    renamed.getRevocationsBuilder(0).setName("caller");

    server.getRevocations().addRevocations(signRevocation(otherDirectory, "caller"));
    server.getRevocations().addRevocations(renamed.build());

    assertThat(callServer(openTransport(Role.GATEWAY, "caller"), POLL_METHOD, FULL_POLL).isOk())
        .isTrue();
  }

  private RpcTransport openTransport(Role role, String name) {
    return resources.addResource(
        new RpcTransport(
            role, Credentials.loadCredentials(directory, role, name), NetworkInterceptors.NONE));
  }

  private void startServer(RpcTransport transport, Endpoint endpoint) {
    transport.startServer(
        endpoint,
        List.of(
            new RelayService(
                transport, new PlacementCache(transport, List.of(endpoint), Sites.NONE)),
            new ClusterServiceGrpc.ClusterServiceImplBase() {
              @Override
              public void pollCluster(
                  PollClusterRequest request, StreamObserver<ClusterUpdate> observer) {
                handledCount.incrementAndGet();
                sendResponse(observer, ClusterUpdate.getDefaultInstance());
              }

              @Override
              public void updateSettings(Settings request, StreamObserver<Settings> observer) {
                handledCount.incrementAndGet();
                sendResponse(observer, request);
              }
            },
            new NodeAccessServiceGrpc.NodeAccessServiceImplBase() {
              @Override
              public void getRevocations(
                  RevocationDigest request, StreamObserver<Revocations> observer) {
                sendResponse(observer, transport.getRevocations().listRevocations());
              }
            },
            new RaftServiceGrpc.RaftServiceImplBase() {
              @Override
              public StreamObserver<RaftMessage> exchangeMessages(
                  StreamObserver<RaftMessage> responses) {
                return new EchoObserver(responses);
              }
            }));
  }

  private static <T> void sendResponse(StreamObserver<T> observer, T response) {
    observer.onNext(response);
    observer.onCompleted();
  }

  private RaftStream openStream(RpcTransport caller) {
    var stream = new RaftStream(new CompletableFuture<>(), new CompletableFuture<>());
    ClientCalls.asyncBidiStreamingCall(
            caller
                .getChannel(address, Role.METADATA)
                .newCall(
                    RaftServiceGrpc.getExchangeMessagesMethod(),
                    CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT)),
            stream)
        .onNext(RaftMessage.getDefaultInstance());
    return stream;
  }

  private <Q, R> Status callServer(RpcTransport caller, MethodDescriptor<Q, R> method, Q request) {
    return Rpcs.callUnary(caller.getChannel(address, Role.METADATA), method, request, TIMEOUT)
        .handle((_, error) -> error == null ? Status.OK : Rpcs.getStatus(error))
        .join();
  }

  /** The first calls may still fail on the connection that was closed. */
  private Status callUntilDescribed(RpcTransport caller, String expectedDescription) {
    while (true) {
      Status status = callServer(caller, POLL_METHOD, FULL_POLL);
      if (expectedDescription.equals(status.getDescription())) {
        return status;
      }
      assertThat(status.getCode()).isNotEqualTo(Status.Code.OK);
    }
  }

  private Status.Code callRelay(RpcTransport caller, RelayedRequest request) {
    return callServer(caller, CallRelayServiceGrpc.getRelayCallMethod(), request).getCode();
  }

  private RelayedRequest wrapRequest(MethodDescriptor<?, ?> method, Message request) {
    return RelayedRequest.newBuilder()
        .setTargetAddress(address.toString())
        .setFullMethodName(method.getFullMethodName())
        .setRequest(request.toByteString())
        .build();
  }

  private static Revocations signRevocation(Path authorityDirectory, String name) {
    return Revocations.newBuilder()
        .addRevocations(CertificateAuthority.openAuthority(authorityDirectory).signRevocation(name))
        .build();
  }
}
