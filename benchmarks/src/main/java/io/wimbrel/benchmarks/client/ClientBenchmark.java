package io.wimbrel.benchmarks.client;

import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.scenario.Distribution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;

/** Runs a PUT, a GET and a range GET phase for each object size. A failed request ends the run. */
public final class ClientBenchmark {
  private static final int RANGE_BYTES = 64 << 10;
  private static final int WRITES_PER_KEY = 4;
  private static final int MAX_WARMUP_OBJECT_KIB = 16 << 10;

  private final Supplier<BucketClient> clientFactory;
  private final Deque<BucketClient> idleClients = new ConcurrentLinkedDeque<>();
  private final ClientBenchmarkOptions options;
  private final ContentPool pool;
  private final SplittableRandom random;
  private final AtomicInteger mismatchCount = new AtomicInteger();

  /** Unique, so that a run against a bucket in use overwrites nothing. */
  private final String keyPrefix = "wimbrel-bench-" + UUID.randomUUID() + "/";

  private ClientBenchmark(Supplier<BucketClient> clientFactory, ClientBenchmarkOptions options) {
    this.clientFactory = clientFactory;
    this.options = options;
    pool = new ContentPool(options.seed());
    random = new SplittableRandom(options.seed());
  }

  /** Each request in flight has its own client. */
  public static ClientBenchmarkResult runBenchmark(
      Supplier<BucketClient> clientFactory,
      ClientBenchmarkOptions options,
      Consumer<String> progress) {
    var benchmark = new ClientBenchmark(clientFactory, options);
    progress.accept("Warming up");
    for (int sizeKib :
        List.of(Collections.min(options.sizesKib()), Collections.max(options.sizesKib()))) {
      benchmark.measureSize(Math.min(sizeKib, MAX_WARMUP_OBJECT_KIB) * 1024L);
    }
    List<ClientBenchmarkResult.Phase> phases = new ArrayList<>();
    for (int sizeKib : options.sizesKib()) {
      progress.accept("Measuring objects of " + sizeKib + " KiB");
      phases.addAll(benchmark.measureSize(sizeKib * 1024L));
    }
    return new ClientBenchmarkResult(options, phases, benchmark.mismatchCount.get() == 0);
  }

  private List<ClientBenchmarkResult.Phase> measureSize(long size) {
    int keyCount = Math.max(1, options.countRequests(size) / WRITES_PER_KEY);
    List<KeyVersions> keys = Stream.generate(KeyVersions::new).limit(keyCount).toList();
    List<ClientBenchmarkResult.Phase> phases = new ArrayList<>();
    phases.add(measureWrites(keys, size));
    phases.add(measureReads("get", keys, size, size));
    if (size > RANGE_BYTES) {
      phases.add(measureReads("range_get", keys, size, RANGE_BYTES));
    }
    runConcurrently(keyCount, (bucket, keyIndex) -> bucket.deleteObject(keyPrefix + keyIndex));
    return phases;
  }

  /** Creates every key once, then overwrites keys by popularity. */
  private ClientBenchmarkResult.Phase measureWrites(List<KeyVersions> keys, long size) {
    int[] keyIndexes = drawKeyIndexes(keys.size(), options.countRequests(size));
    int[] contentStarts = random.ints(keyIndexes.length, 0, ContentPool.PERIOD_BYTES).toArray();
    return measurePhase(
        "put",
        size,
        size,
        (bucket, index) -> {
          int keyIndex = index < keys.size() ? index : keyIndexes[index];
          long invokedAtNanos = System.nanoTime();
          bucket.putObject(keyPrefix + keyIndex, pool.createPublisher(contentStarts[index], size));
          keys.get(keyIndex).recordWrite(contentStarts[index], invokedAtNanos, System.nanoTime());
        });
  }

  private ClientBenchmarkResult.Phase measureReads(
      String operation, List<KeyVersions> keys, long size, long length) {
    int[] keyIndexes = drawKeyIndexes(keys.size(), options.countRequests(length));
    long[] offsets = random.longs(keyIndexes.length, 0, size - length + 1).toArray();
    return measurePhase(
        operation,
        size,
        length,
        (bucket, index) -> {
          String key = keyPrefix + keyIndexes[index];
          var verifier =
              new ReadVerifier(pool, keys.get(keyIndexes[index]), offsets[index], length);
          boolean found =
              length == size
                  ? bucket.readObject(key, verifier::addBlock)
                  : bucket.readRange(key, offsets[index], length, verifier::addBlock);
          if (!found || !verifier.isVerified()) {
            mismatchCount.incrementAndGet();
          }
        });
  }

  private int[] drawKeyIndexes(int keyCount, int requestCount) {
    Distribution popularity = Distribution.createZipf(keyCount, options.keyZipf());
    return IntStream.range(0, requestCount).map(_ -> popularity.drawIndex(random)).toArray();
  }

  private ClientBenchmarkResult.Phase measurePhase(
      String operation, long objectBytes, long requestBytes, ObjIntConsumer<BucketClient> request) {
    int requestCount = options.countRequests(requestBytes);
    var latencyNanos = new ConcurrentHistogram(TimeUnit.HOURS.toNanos(1), 3);
    long startNanos = System.nanoTime();
    runConcurrently(
        requestCount,
        (bucket, index) -> {
          long invokedAtNanos = System.nanoTime();
          request.accept(bucket, index);
          latencyNanos.recordValue(System.nanoTime() - invokedAtNanos);
        });
    return ClientBenchmarkResult.Phase.summarizeLatencies(
        operation, objectBytes, requestBytes, latencyNanos, System.nanoTime() - startNanos);
  }

  private void runRequest(ObjIntConsumer<BucketClient> request, int index) {
    BucketClient client = Objects.requireNonNullElseGet(idleClients.pollFirst(), clientFactory);
    request.accept(client, index);
    idleClients.addFirst(client);
  }

  private void runConcurrently(int requestCount, ObjIntConsumer<BucketClient> request) {
    ExecutorService executor = Executors.newFixedThreadPool(options.concurrency());
    try {
      IntStream.range(0, requestCount)
          .mapToObj(index -> CompletableFuture.runAsync(() -> runRequest(request, index), executor))
          .toList()
          .forEach(Rpcs::await);
    } finally {
      executor.shutdownNow();
    }
  }
}
