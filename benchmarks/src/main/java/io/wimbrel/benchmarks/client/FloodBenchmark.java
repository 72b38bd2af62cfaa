package io.wimbrel.benchmarks.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.benchmarks.client.ClientBenchmarkResult.Phase;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.testkit.cluster.BucketClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Times one subscriber's small GETs, alone and while another floods the gateway with PUTs. */
public final class FloodBenchmark {
  private static final int OBJECT_BYTES = 4 << 10;

  /** No key is read twice within the lifetime of the gateway's cache. */
  private static final int KEY_COUNT = 500;

  private static final Duration READ_INTERVAL = Duration.ofMillis(10);
  private static final Duration PHASE_DURATION = Duration.ofSeconds(20);

  private final BucketClient reader;
  private final BucketClient flooder;
  private final ClientBenchmarkOptions options;
  private final ContentPool pool;
  private final AtomicInteger writeCount = new AtomicInteger();
  private boolean verified = true;

  private FloodBenchmark(
      BucketClient reader, BucketClient flooder, ClientBenchmarkOptions options) {
    this.reader = reader;
    this.flooder = flooder;
    this.options = options;
    pool = new ContentPool(options.seed());
  }

  /** reader and flooder must belong to different subscribers. The objects are not deleted. */
  public static ClientBenchmarkResult runBenchmark(
      BucketClient reader,
      BucketClient flooder,
      ClientBenchmarkOptions options,
      Consumer<String> progress) {
    var benchmark = new FloodBenchmark(reader, flooder, options);
    progress.accept("Warming up");
    for (int index = 0; index < KEY_COUNT; index++) {
      benchmark.putObject(reader, index);
    }
    benchmark.measureFlood();
    progress.accept("Measuring GETs without and with the flood");
    List<Phase> phases =
        Stream.concat(
                Stream.of(benchmark.measureReads("quiet_get")), benchmark.measureFlood().stream())
            .toList();
    return new ClientBenchmarkResult(options, phases, benchmark.verified);
  }

  private List<Phase> measureFlood() {
    var latencyNanos = new ConcurrentHistogram(TimeUnit.HOURS.toNanos(1), 3);
    long startNanos = System.nanoTime();
    CompletableFuture<Phase> reads =
        CompletableFuture.supplyAsync(() -> measureReads("flood_get"), Thread::startVirtualThread);
    Runnable writer =
        () -> {
          while (!reads.isDone()) {
            long invokedAtNanos = System.nanoTime();
            putObject(flooder, writeCount.getAndIncrement());
            latencyNanos.recordValue(System.nanoTime() - invokedAtNanos);
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(writer, Thread::startVirtualThread))
        .limit(options.floodConcurrency())
        .toList()
        .forEach(Rpcs::await);
    return List.of(Rpcs.await(reads), summarizePhase("flood_put", latencyNanos, startNanos));
  }

  private Phase measureReads(String operation) {
    var latencyNanos = new Histogram(3);
    long startNanos = System.nanoTime();
    for (int count = 0; System.nanoTime() - startNanos < PHASE_DURATION.toNanos(); count++) {
      int index = count % KEY_COUNT;
      long invokedAtNanos = System.nanoTime();
      byte[] content = reader.getObject("key-" + index);
      latencyNanos.recordValue(System.nanoTime() - invokedAtNanos);
      verified &= content.length == OBJECT_BYTES && pool.matchesContent(index, content);
      Uninterruptibles.sleepUninterruptibly(READ_INTERVAL);
    }
    return summarizePhase(operation, latencyNanos, startNanos);
  }

  private void putObject(BucketClient bucket, int index) {
    bucket.putObject("key-" + index, pool.createPublisher(index, OBJECT_BYTES));
  }

  private static Phase summarizePhase(String operation, Histogram latencyNanos, long startNanos) {
    return Phase.summarizeLatencies(
        operation, OBJECT_BYTES, OBJECT_BYTES, latencyNanos, System.nanoTime() - startNanos);
  }
}
