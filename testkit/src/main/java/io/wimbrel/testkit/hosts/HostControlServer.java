package io.wimbrel.testkit.hosts;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.SecretFiles;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.testkit.hosts.v1.ControlEndpoint;
import io.wimbrel.testkit.hosts.v1.HostControlServiceGrpc;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpecs;
import io.wimbrel.testkit.hosts.v1.HostStates;
import io.wimbrel.testkit.hosts.v1.Shaping;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves the control API on a free loopback port, to callers that can read its endpoint file. */
final class HostControlServer extends HostControlServiceGrpc.HostControlServiceImplBase
    implements ServerInterceptor {
  private final HostFleet fleet;
  private final String token = UUID.randomUUID().toString();

  HostControlServer(HostFleet fleet) {
    this.fleet = fleet;
  }

  static Server start(HostFleet fleet, Path endpointFile) throws IOException {
    var service = new HostControlServer(fleet);
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(service)
            .intercept(service)
            .build()
            .start();
    SecretFiles.writeSecretFile(
        endpointFile,
        ControlEndpoint.newBuilder()
            .setPort(server.getPort())
            .setToken(service.token)
            .build()
            .toByteArray());
    return server;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String offered = Objects.requireNonNullElse(headers.get(HostControlClient.TOKEN_HEADER), "");
    if (MessageDigest.isEqual(
        token.getBytes(StandardCharsets.UTF_8), offered.getBytes(StandardCharsets.UTF_8))) {
      return next.startCall(call, headers);
    }
    call.close(
        Status.UNAUTHENTICATED.withDescription("the control token is missing or wrong"),
        new Metadata());
    return new ServerCall.Listener<>() {};
  }

  @Override
  public void addHosts(HostSpecs request, StreamObserver<HostList> response) {
    sendResult(
        response,
        () -> HostList.newBuilder().addAllHosts(fleet.addHosts(request.getHostsList())).build());
  }

  @Override
  public void listHosts(Empty request, StreamObserver<HostStates> response) {
    sendResult(response, fleet::listHosts);
  }

  @Override
  public void setShaping(Shaping request, StreamObserver<Empty> response) {
    sendResult(
        response,
        () -> {
          fleet.setShaping(request);
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public void injectFault(HostFault request, StreamObserver<HostList> response) {
    sendResult(
        response, () -> HostList.newBuilder().addAllHosts(fleet.injectFault(request)).build());
  }

  private static <T> void sendResult(StreamObserver<T> response, Supplier<T> action) {
    Rpcs.respond(response, () -> CompletableFuture.completedFuture(action.get()));
  }
}
