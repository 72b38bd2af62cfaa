package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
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

  /** The content hash of a response for an absent key. */
  private static final String ABSENT = "";

  /** A key, with the hash of everything that was ever written to it. */
  private static final class TrackedKey {
    final Subscriber subscriber;
    final String key;
    final long sizeBytes;
    final Set<String> contentHashes = ConcurrentHashMap.newKeySet(1);
    volatile boolean modified;

    TrackedKey(StoredFile file) {
      subscriber = file.subscriber();
      key = file.key();
      sizeBytes = file.sizeBytes();
      contentHashes.add(file.contentHash());
    }

    void addVersion(String contentHash) {
      modified = true;
      contentHashes.add(contentHash);
    }
  }

  private final Scenario scenario;
  private final RecordingClient client;
  private final List<Subscriber> subscribers;
  private final List<TrackedKey> allKeys = new ArrayList<>();
  private final List<TrackedKey> keysByRank;
  private final Distribution keyRanks;
  private final LinkedHashSet<Integer> deletedRanks = new LinkedHashSet<>();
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
    files.forEach(file -> allKeys.add(new TrackedKey(file)));
    if (files.isEmpty()) {
      createKey(subscribers.getFirst());
    }
    Collections.shuffle(allKeys, scenario.createRandom("key ranks"));
    keysByRank = new ArrayList<>(allKeys);
    keyRanks = Distribution.createZipf(keysByRank.size(), scenario.traffic().keyZipf());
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
          TrackedKey key = drawKey(random, false);
          return () -> readKey(key);
        });
    startRequests(
        timeline,
        "uploads",
        traffic.uploadsPerS(),
        uploadMicros,
        random -> {
          TrackedKey key = createKey(subscribers.get(subscriberRanks.drawIndex(random)));
          RandomGenerator content = random.split();
          return () -> {
            ClientCompleted result = writeKey(key, content);
            if (result.getOutcome() == ClientCompleted.Outcome.OK) {
              key.contentHashes.remove(ABSENT);
            }
            assignRank(key, content);
            return result;
          };
        });
    startRequests(
        timeline,
        "overwrites",
        traffic.overwritesPerS(),
        uploadMicros,
        random -> {
          TrackedKey key = drawKey(random, false);
          RandomGenerator content = random.split();
          return () -> writeKey(key, content);
        });
    startRequests(
        timeline,
        "deletes",
        traffic.deletesPerS(),
        deleteMicros,
        random -> {
          TrackedKey key = drawKey(random, true);
          key.addVersion(ABSENT);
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

  private synchronized TrackedKey drawKey(RandomGenerator random, boolean deleting) {
    int rank = keyRanks.drawIndex(random);
    if (deleting) {
      deletedRanks.add(rank);
    }
    return keysByRank.get(rank);
  }

  private synchronized TrackedKey createKey(Subscriber subscriber) {
    allKeys.add(
        new TrackedKey(new StoredFile(subscriber, "uploads/file-" + allKeys.size(), 0, ABSENT)));
    return allKeys.getLast();
  }

  /** Prefers the rank of a deleted key, so that the busiest keys do not all stay absent. */
  private synchronized void assignRank(TrackedKey key, RandomGenerator random) {
    keysByRank.set(
        deletedRanks.isEmpty() ? random.nextInt(keysByRank.size()) : deletedRanks.removeFirst(),
        key);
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
    var keys = new ArrayList<TrackedKey>();
    long remainingBytes = scenario.readBackChunks().longValue() * scenario.getChunkBytes();
    for (TrackedKey key : allKeys) {
      if (key.modified || key.sizeBytes <= remainingBytes) {
        keys.add(key);
        remainingBytes -= key.modified ? 0 : key.sizeBytes;
      }
    }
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
        .put("total_files", allKeys.size())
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
