package io.wimbrel.testkit.hosts;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.v1.ControlEndpoint;
import io.wimbrel.testkit.hosts.v1.HostControlServiceGrpc;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.hosts.v1.HostSpecs;
import io.wimbrel.testkit.hosts.v1.HostState;
import io.wimbrel.testkit.hosts.v1.Shaping;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Controls a {@link LocalHostProcess}. Calls block, wait up to 60 s for the process to start, and
 * follow it across restarts. Hosts are named by port.
 */
public final class HostControlClient implements AutoCloseable {
  static final String ENDPOINT_FILE = "endpoint";
  static final Metadata.Key<String> TOKEN_HEADER =
      Metadata.Key.of("wimbrel-token", Metadata.ASCII_STRING_MARSHALLER);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private interface ChannelSource {
    Channel getChannel() throws IOException;
  }

  private final String processName;
  private final ChannelSource channelSource;
  private final BooleanSupplier reachable;
  private @Nullable ManagedChannel channel;

  public HostControlClient(Path controlDirectory) {
    processName = "the host process of " + controlDirectory;
    channelSource = () -> openChannel(controlDirectory);
    reachable = () -> true;
  }

  /**
   * Controls a process on another machine. The caller closes remoteChannel. Calls throw {@link
   * ProcessUnreachableException} once reachable is false.
   */
  public HostControlClient(String processName, Channel remoteChannel, BooleanSupplier reachable) {
    this.reachable = reachable;
    this.processName = processName;
    channelSource = () -> remoteChannel;
  }

  /** Starts hosts, and returns the records to register, in the order of specs. */
  public List<HostRecord> addHosts(List<HostSpec> specs) {
    return callProcess(stub -> stub.addHosts(HostSpecs.newBuilder().addAllHosts(specs).build()))
        .getHostsList();
  }

  public List<HostState> listHosts() {
    return callProcess(stub -> stub.listHosts(Empty.getDefaultInstance())).getHostsList();
  }

  /** Enables the latency and bandwidth of each HostSpec. */
  public void setShaping(boolean enabled) {
    callProcess(stub -> stub.setShaping(Shaping.newBuilder().setEnabled(enabled).build()));
  }

  /** Returns the records of the affected hosts. After WIPE they must be registered. */
  public List<HostRecord> injectFault(HostFault fault) {
    return callProcess(stub -> stub.injectFault(fault)).getHostsList();
  }

  private synchronized <T> T callProcess(
      Function<HostControlServiceGrpc.HostControlServiceFutureStub, Future<T>> call) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        return awaitResponse(
            call.apply(
                HostControlServiceGrpc.newFutureStub(channelSource.getChannel())
                    .withDeadlineAfter(TIMEOUT)));
      } catch (IOException | ExecutionException e) {
        Status status = e instanceof IOException ? Status.UNAVAILABLE : Status.fromThrowable(e);
        if (status.getCode() == Status.Code.INVALID_ARGUMENT) {
          throw new IllegalArgumentException(status.getDescription(), e);
        }
        close();
        if (status.getCode() != Status.Code.UNAVAILABLE || System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException("call to " + processName + " failed: " + e, e);
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  private <T> T awaitResponse(Future<T> response) throws ExecutionException {
    while (reachable.getAsBoolean()) {
      try {
        return requireNonNull(Uninterruptibles.getUninterruptibly(response, POLL_INTERVAL));
      } catch (TimeoutException _) {
        // The call is still in progress.
      }
    }
    response.cancel(true);
    throw new ProcessUnreachableException(processName);
  }

  private ManagedChannel openChannel(Path controlDirectory) throws IOException {
    if (channel == null) {
      var endpoint =
          ControlEndpoint.parseFrom(Files.readAllBytes(controlDirectory.resolve(ENDPOINT_FILE)));
      var headers = new Metadata();
      headers.put(TOKEN_HEADER, endpoint.getToken());
      channel =
          NettyChannelBuilder.forAddress(
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.getPort()))
              .usePlaintext()
              .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
              .build();
    }
    return channel;
  }

  @Override
  public synchronized void close() {
    if (channel != null) {
      channel.shutdownNow();
      channel = null;
    }
  }
}
