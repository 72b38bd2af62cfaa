package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ObjectNode;

/** Sends open-loop traffic, measures latency from the intended send time, and reads files back. */
final class TrafficGenerator {
  private static final int MIN_UPLOAD_BYTES = 16;
  private static final int MAX_UPLOAD_CHUNKS = 3;
  private static final int READ_BACK_THREAD_COUNT = 24;

  /** Bounds open connections. A request that waits for a permit counts the wait as latency. */
  private static final int MAX_CONCURRENT_REQUESTS = 2000;

  private final Scenario scenario;
  private final RecordingClient client;
  private final List<Subscriber> subscribers;
  private final KeySpace keySpace;
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS, true);
  private final Histogram readMicros = new ConcurrentHistogram(3);
  private final Histogram uploadMicros = new ConcurrentHistogram(3);
  private final Histogram deleteMicros = new ConcurrentHistogram(3);
  private final AtomicLong errorCount = new AtomicLong();
  private final AtomicLong wrongReadCount = new AtomicLong();

  TrafficGenerator(
      Scenario scenario,
      RecordingClient client,
      List<Subscriber> subscribers,
      List<StoredFile> files) {
    this.scenario = scenario;
    this.client = client;
    this.subscribers = subscribers;
    keySpace = new KeySpace(scenario, subscribers, files);
  }

  void startTraffic(Timeline timeline) {
    Scenario.Traffic traffic = scenario.traffic();
    Distribution subscriberRanks =
        Distribution.createZipf(subscribers.size(), scenario.namespace().subscriberZipf());
    startRequests(
        timeline,
        "reads",
        traffic.readsPerS(),
        readMicros,
        random -> {
          TrackedKey key = keySpace.drawKey(random, false);
          return () -> readKey(key);
        });
    startRequests(
        timeline,
        "uploads",
        traffic.uploadsPerS(),
        uploadMicros,
        random -> {
          TrackedKey key = keySpace.createKey(subscribers.get(subscriberRanks.drawIndex(random)));
          RandomGenerator content = random.split();
          return () -> {
            ClientCompleted result = writeKey(key, content);
            if (result.getOutcome() == ClientCompleted.Outcome.OK) {
              key.contentHashes.remove(TrackedKey.ABSENT);
            }
            keySpace.assignRank(key, content);
            return result;
          };
        });
    startRequests(
        timeline,
        "overwrites",
        traffic.overwritesPerS(),
        uploadMicros,
        random -> {
          TrackedKey key = keySpace.drawKey(random, false);
          RandomGenerator content = random.split();
          return () -> writeKey(key, content);
        });
    startRequests(
        timeline,
        "deletes",
        traffic.deletesPerS(),
        deleteMicros,
        random -> {
          TrackedKey key = keySpace.drawKey(random, true);
          key.addVersion(TrackedKey.ABSENT);
          return () -> client.deleteObject(key.subscriber, key.key);
        });
  }

  /** The planner draws a request on the arrival thread; the request runs on a thread of its own. */
  private void startRequests(
      Timeline timeline,
      String name,
      double ratePerSecond,
      Histogram latencyMicros,
      Function<SplittableRandom, Supplier<ClientCompleted>> planner) {
    SplittableRandom random = scenario.createRandom(name);
    timeline.startArrivals(
        name,
        ratePerSecond,
        random,
        sendTime -> {
          Supplier<ClientCompleted> request = planner.apply(random);
          timeline.startTask(
              name,
              () -> {
                requestPermits.acquireUninterruptibly();
                try {
                  if (request.get().getOutcome() == ClientCompleted.Outcome.FAILED) {
                    errorCount.incrementAndGet();
                  }
                } finally {
                  requestPermits.release();
                }
                latencyMicros.recordValue((long) ((timeline.getTimeSeconds() - sendTime) * 1e6));
              });
        });
  }

  private ClientCompleted writeKey(TrackedKey key, RandomGenerator random) {
    byte[] content =
        new byte
            [random.nextInt(MIN_UPLOAD_BYTES, MAX_UPLOAD_CHUNKS * scenario.getChunkBytes() + 1)];
    random.nextBytes(content);
    String contentHash = ContentHash.hashContent(content);
    key.addVersion(contentHash);
    return client.putObject(key.subscriber, key.key, content, contentHash);
  }

  private ClientCompleted readKey(TrackedKey key) {
    ClientCompleted result = client.getObject(key.subscriber, key.key);
    if (result.getOutcome() != ClientCompleted.Outcome.FAILED
        && !key.contentHashes.contains(result.getContentHash())) {
      wrongReadCount.incrementAndGet();
    }
    return result;
  }

  /**
   * Reads every key that the traffic wrote, and random others up to read_back_chunks. Returns the
   * number of failed reads.
   */
  long readBack(ObjectNode report, Consumer<String> log) {
    List<TrackedKey> keys =
        keySpace.selectReadBackKeys(
            scenario.readBackChunks().longValue() * scenario.getChunkBytes());
    var failureCount = new AtomicLong();
    ParallelTasks.processItems(
        "Reading back",
        keys,
        READ_BACK_THREAD_COUNT,
        log,
        key -> {
          if (readKey(key).getOutcome() == ClientCompleted.Outcome.FAILED) {
            failureCount.incrementAndGet();
          }
        });
    report
        .putObject("read_back")
        .put("total_files", keySpace.getKeyCount())
        .put("read_files", keys.size())
        .put("errors", failureCount.get());
    return failureCount.get();
  }

  void addFigures(ObjectNode report) {
    addLatencies(report, "read", readMicros);
    addLatencies(report, "upload", uploadMicros);
    addLatencies(report, "delete", deleteMicros);
    report.put("client_errors", errorCount.get());
  }

  /** Returns the number of reads whose result no request had ever written to the key. */
  long getWrongReadCount() {
    return wrongReadCount.get();
  }

  private static void addLatencies(ObjectNode report, String operation, Histogram micros) {
    report.put(operation + "_count", micros.getTotalCount());
    for (int percentile : new int[] {50, 99}) {
      report.put(
          operation + "_p" + percentile + "_ms",
          micros.getTotalCount() == 0
              ? null
              : Double.valueOf(micros.getValueAtPercentile(percentile) / 1e3));
    }
  }
}
