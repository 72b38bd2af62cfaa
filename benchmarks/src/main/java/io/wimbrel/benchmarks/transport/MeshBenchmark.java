package io.wimbrel.benchmarks.transport;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.testkit.util.Waits;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Measures the network's limit for repair: every machine downloads piece-sized blocks over
 * CONCURRENCY plain TCP connections to random peers, without disk, cipher or coding. A connection
 * keeps its peer, so a slow peer delays no other. Start it on all machines with the same start
 * time, and with a CONCURRENCY of 0 on those that only send. Arguments: ADDRESS START_UNIX_TIME_S
 * DURATION_S CONCURRENCY PEER_ADDRESS...
 */
public final class MeshBenchmark {
  private static final int BLOCK_BYTES = 768 << 10;
  private static final Duration WARMUP = Duration.ofSeconds(5);

  /** Keeps serving peers whose clocks are behind. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  private final ByteBuffer block =
      ByteBuffer.allocateDirect(BLOCK_BYTES).put(Secrets.generateBytes(BLOCK_BYTES)).flip();
  private final AtomicLong byteCount = new AtomicLong();
  private final AtomicLong errorCount = new AtomicLong();

  private interface SocketTask {
    void run() throws IOException;
  }

  private MeshBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    var peers = new ArrayList<>(Stream.of(arguments).skip(4).map(Endpoint::parse).toList());
    Collections.shuffle(peers);
    var benchmark = new MeshBenchmark();
    try (var server =
        ServerSocketChannel.open().bind(Endpoint.parse(arguments[0]).toBindAddress(), 4096)) {
      benchmark.startThread(() -> benchmark.acceptConnections(server));
      Waits.sleepFor(
          Duration.between(Instant.now(), Instant.ofEpochSecond(Long.parseLong(arguments[1]))));
      for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
        Endpoint peer = peers.get(index % peers.size());
        benchmark.startThread(() -> benchmark.downloadBlocks(peer));
      }
      Waits.sleepFor(WARMUP);
      long startNanos = System.nanoTime();
      benchmark.byteCount.set(0);
      Waits.sleepFor(Duration.ofSeconds(Long.parseLong(arguments[2])));
      System.out.printf(
          "received_mb_per_s=%.1f errors=%d%n",
          benchmark.byteCount.doubleValue() * 1e3 / (System.nanoTime() - startNanos),
          benchmark.errorCount.get());
      Waits.sleepFor(LINGER);
    }
  }

  private void startThread(SocketTask task) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            task.run();
          } catch (IOException _) {
            errorCount.incrementAndGet();
          }
        });
  }

  private void acceptConnections(ServerSocketChannel server) throws IOException {
    while (true) {
      SocketChannel connection = server.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
      startThread(() -> serveBlocks(connection));
    }
  }

  private void serveBlocks(SocketChannel connection) throws IOException {
    try (connection) {
      while (true) {
        connection.write(block.duplicate());
      }
    }
  }

  private void downloadBlocks(Endpoint peer) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(BLOCK_BYTES);
    try (var connection = SocketChannel.open(peer.toSocketAddress())) {
      while (true) {
        int count = connection.read(buffer.clear());
        if (count < 0) {
          throw new EOFException(peer + " closed the connection");
        }
        byteCount.addAndGet(count);
      }
    }
  }
}
