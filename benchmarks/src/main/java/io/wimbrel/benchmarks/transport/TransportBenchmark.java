package io.wimbrel.benchmarks.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.HostControlClient;
import io.wimbrel.testkit.hosts.LocalHostProcess;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.NettyHostClient;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Writes and reads pieces on random hosts in this process, and prints the CPU time per request of
 * both ends together. Requests have client priority, because the flush limit would determine the
 * rate of background ones. Arguments: DIRECTORY HOST_COUNT PIECE_BYTES PIECE_COUNT CONCURRENCY...
 */
public final class TransportBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final HostClient client;
  private final List<HostRecord> hosts;
  private final byte[][] pieces;
  private final int pieceCount;

  private TransportBenchmark(
      HostClient client, List<HostRecord> hosts, int pieceBytes, int pieceCount) {
    this.client = client;
    this.hosts = hosts;
    this.pieceCount = pieceCount;
    pieces = new byte[31][pieceBytes];
    Arrays.stream(pieces).forEach(new Random()::nextBytes);
  }

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
    try (var _ =
            LocalHostProcess.start(
                directory.resolve("data"), directory.resolve("control"), EventSink.DISABLED);
        var control = new HostControlClient(directory.resolve("control"));
        var client = new NettyHostClient(eventLoops, NetworkInterceptors.NONE)) {
      List<HostRecord> hosts =
          control.addHosts(
              Collections.nCopies(Integer.parseInt(arguments[1]), HostSpec.getDefaultInstance()));
      var benchmark =
          new TransportBenchmark(
              client, hosts, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      for (int run = 4; run < arguments.length; run++) {
        benchmark.measureRequests(run, true, Integer.parseInt(arguments[run]));
        benchmark.measureRequests(run, false, Integer.parseInt(arguments[run]));
      }
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private void measureRequests(int shardId, boolean write, int concurrency) {
    var nextChunkId = new AtomicInteger();
    long startCpuNanos = getCpuNanos();
    long startNanos = System.nanoTime();
    List<CompletableFuture<Boolean>> streams =
        Stream.generate(CompletableFuture<Boolean>::new).limit(concurrency).toList();
    streams.forEach(stream -> sendNextRequest(shardId, write, nextChunkId, stream));
    boolean verified = streams.stream().allMatch(CompletableFuture::join);
    System.out.printf(
        "%-5s concurrency=%d requests_per_s=%.0f cpu_us_per_request=%.1f verified=%b%n",
        write ? "write" : "read",
        concurrency,
        pieceCount * 1e9 / (System.nanoTime() - startNanos),
        (getCpuNanos() - startCpuNanos) / 1e3 / pieceCount,
        verified);
  }

  private void sendNextRequest(
      int shardId, boolean write, AtomicInteger nextChunkId, CompletableFuture<Boolean> stream) {
    int chunkId = nextChunkId.getAndIncrement();
    if (chunkId >= pieceCount) {
      stream.complete(true);
      return;
    }
    HostRecord host = hosts.get(Math.floorMod(HashCommon.murmurHash3(chunkId), hosts.size()));
    var key = new PieceKey(shardId, chunkId, 0);
    byte[] piece = pieces[chunkId % pieces.length];
    CompletableFuture<Boolean> request =
        write
            ? client
                .writePiece(
                    host, key, 1, piece, Priority.CLIENT, HostClient.WriteMode.CACHED, TIMEOUT)
                .thenApply(_ -> true)
            : client
                .readPiece(host, key, 0, piece.length, Priority.CLIENT, TIMEOUT)
                .thenApply(bytes -> Arrays.equals(bytes, piece));
    var _ =
        request.whenComplete((correct, error) -> {
          if (error != null) {
            stream.completeExceptionally(error);
          } else if (correct) {
            sendNextRequest(shardId, write, nextChunkId, stream);
          } else {
            stream.complete(false);
          }
        });
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
