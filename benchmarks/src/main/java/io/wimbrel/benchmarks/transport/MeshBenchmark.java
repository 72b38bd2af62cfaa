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
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Measures the network's limit for repair: every machine downloads piece-sized blocks from random
 * machines over plain TCP, without disk, cipher or coding. Start it on all machines with the same
 * start time. Arguments: ADDRESS START_UNIX_TIME_S DURATION_S CONCURRENCY PEER_ADDRESS...
 */
public final class MeshBenchmark {
  private static final int BLOCK_BYTES = 768 << 10;
  private static final Duration WARMUP = Duration.ofSeconds(5);

  /** Keeps serving peers whose clocks are behind. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  private final List<Endpoint> peers;
  private final Map<Endpoint, Queue<SocketChannel>> idleConnections = new ConcurrentHashMap<>();
  private final ByteBuffer block =
      ByteBuffer.allocateDirect(BLOCK_BYTES).put(Secrets.generateBytes(BLOCK_BYTES)).flip();
  private final AtomicLong blockCount = new AtomicLong();
  private final AtomicLong errorCount = new AtomicLong();

  private interface SocketTask {
    void run() throws IOException;
  }

  private MeshBenchmark(List<Endpoint> peers) {
    this.peers = peers;
  }

  public static void main(String[] arguments) throws IOException {
    var benchmark = new MeshBenchmark(Stream.of(arguments).skip(4).map(Endpoint::parse).toList());
    try (var server =
        ServerSocketChannel.open().bind(Endpoint.parse(arguments[0]).toBindAddress(), 4096)) {
      benchmark.startThread(() -> benchmark.acceptConnections(server));
      Waits.sleepFor(
          Duration.between(Instant.now(), Instant.ofEpochSecond(Long.parseLong(arguments[1]))));
      for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
        benchmark.startThread(benchmark::downloadBlocks);
      }
      Waits.sleepFor(WARMUP);
      long startNanos = System.nanoTime();
      benchmark.blockCount.set(0);
      Waits.sleepFor(Duration.ofSeconds(Long.parseLong(arguments[2])));
      System.out.printf(
          "received_mb_per_s=%.1f errors=%d%n",
          benchmark.blockCount.doubleValue() * BLOCK_BYTES * 1e3 / (System.nanoTime() - startNanos),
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
      while (connection.read(ByteBuffer.allocate(1)) > 0) {
        connection.write(block.duplicate());
      }
    }
  }

  private void downloadBlocks() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(BLOCK_BYTES);
    while (true) {
      Endpoint peer = peers.get(ThreadLocalRandom.current().nextInt(peers.size()));
      Queue<SocketChannel> connections =
          idleConnections.computeIfAbsent(peer, _ -> new ConcurrentLinkedQueue<>());
      SocketChannel connection = connections.poll();
      if (connection == null) {
        connection =
            SocketChannel.open(peer.toSocketAddress())
                .setOption(StandardSocketOptions.TCP_NODELAY, true);
      }
      connection.write(ByteBuffer.allocate(1));
      buffer.clear();
      while (buffer.hasRemaining()) {
        if (connection.read(buffer) < 0) {
          throw new EOFException(peer + " closed the connection");
        }
      }
      blockCount.incrementAndGet();
      connections.add(connection);
    }
  }
}
