package io.wimbrel.testkit.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.NettyHostClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** An in-process host process with a real client, for tests. */
final class HostFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final List<Message> events = Collections.synchronizedList(new ArrayList<>());
  final HostControlClient control;
  final NettyHostClient client;
  final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
  private final Path directory;
  private LocalHostProcess process;

  HostFixture(Path directory) {
    this.directory = directory;
    process = startProcess();
    control = new HostControlClient(directory.resolve("control"));
    client = new NettyHostClient(eventLoops, NetworkInterceptors.NONE);
  }

  static byte[] createPiece(long seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  static void assertFails(CompletableFuture<?> call, HostException.Code... expectedCodes) {
    assertThatThrownBy(call::join)
        .cause()
        .isInstanceOfSatisfying(
            HostException.class, e -> assertThat(e.getCode()).isIn(List.of(expectedCodes)));
  }

  HostRecord addHost(HostSpec.Builder spec) {
    return control.addHosts(List.of(spec.build())).getFirst();
  }

  HostRecord injectFault(HostRecord host, HostFault.Action action, HostFault.Builder fault) {
    return control
        .injectFault(
            fault.setAction(action).addPorts(Endpoint.parse(host.getAddress()).port()).build())
        .getFirst();
  }

  CompletableFuture<Long> writePiece(HostRecord host, long chunkId, long epoch, byte[] piece) {
    return client.writePiece(
        host,
        new PieceKey(1, chunkId, 2),
        epoch,
        piece,
        Priority.MAINTENANCE,
        HostClient.WriteMode.UNCACHED,
        TIMEOUT);
  }

  CompletableFuture<byte[]> readPiece(HostRecord host, long chunkId) {
    return client.readPiece(
        host, new PieceKey(1, chunkId, 2), 0, Integer.MAX_VALUE, Priority.MAINTENANCE, TIMEOUT);
  }

  void restartProcess() {
    process.close();
    process = startProcess();
  }

  private LocalHostProcess startProcess() {
    return LocalHostProcess.start(
        directory.resolve("data"), directory.resolve("control"), event -> events.add(event.get()));
  }

  void closeClient() {
    client.close();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Override
  public void close() {
    closeClient();
    control.close();
    process.close();
  }
}
