package io.wimbrel.transfer;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs the production data path, as two workers and a gateway, over modelled links in real time:
 * 400 hosts at 1, 0.4 and 0.1 Mbit/s, of which 8% fall silent and are detected after 3 s.
 */
final class SlowHostModel implements HostClient, EvidenceReporter {
  private static final int HOST_COUNT = 400;
  private static final int CHUNK_COUNT = 7200;
  private static final int PIECE_BYTES = 16384;

  private final ScheduledThreadPoolExecutor network = new ScheduledThreadPoolExecutor(1);
  private final InMemoryHosts storage = new InMemoryHosts();
  private final Map<Integer, Link> links = new HashMap<>();
  private volatile boolean shaping;
  private volatile long carriedPieceCount;

  /** One transfer at a time; client transfers go first, and a started transfer is not aborted. */
  private final class Link {
    record Transfer(CompletableFuture<?> response, long durationNanos, Runnable delivery) {}

    final Deque<Transfer> queue = new ArrayDeque<>();
    boolean busy;

    void startNextTransfer() {
      queue.removeIf(transfer -> transfer.response().isDone());
      Transfer transfer = queue.poll();
      busy = transfer != null;
      if (busy) {
        network.schedule(
            () -> {
              transfer.delivery().run();
              startNextTransfer();
            },
            transfer.durationNanos(),
            TimeUnit.NANOSECONDS);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    new SlowHostModel().runModel();
    System.exit(0);
  }

  private static boolean isSilent(int hostId) {
    return hostId <= HOST_COUNT * 8 / 100;
  }

  private static long computeLiveMask(ChunkRecord record, boolean detected) {
    return IntStream.range(0, 30)
        .filter(
            index -> detected ? !isSilent(record.getHostIds(index)) : record.getHostIds(index) != 0)
        .mapToLong(index -> 1L << index)
        .sum();
  }

  private static int computeHealth(ChunkRecord record) {
    return Long.bitCount(computeLiveMask(record, true));
  }

  private static int getLatencyMs(int hostId) {
    return hostId % 10 < 6 ? 20 : hostId % 10 < 9 ? 80 : 400;
  }

  private static List<HostRecord> listHosts(boolean detected) {
    return IntStream.rangeClosed(1, HOST_COUNT)
        .mapToObj(hostId -> {
          HostRecord.Builder host =
              TransferFixture.createHostRecord(hostId, "provider-" + hostId % 49, 1 << 30)
                  .toBuilder();
          host.getStatusBuilder().setOnline(!detected || !isSilent(hostId));
          return host.setProbeLatencyMs(detected ? getLatencyMs(hostId) : 0).build();
        })
        .toList();
  }

  private Transfers openTransfers() {
    Transfers transfers =
        new Transfers(TransferFixture.CONFIG, new byte[32], this, this, new SimpleMeterRegistry());
    transfers.updateHosts(listHosts(false));
    return transfers;
  }

  private void runModel() throws Exception {
    ChunkWriter loader = openTransfers().getWriter();
    // Links charge PIECE_BYTES for each request, so small pieces save memory and change no timing.
    byte[] plaintext = new byte[1280];
    List<ChunkRecord> chunks =
        IntStream.range(0, CHUNK_COUNT)
            .mapToObj(_ ->
                TransferFixture.createRecord(
                    loader.loadChunk(0, 1, plaintext, plaintext.length, 20).join()))
            .toList();
    List<Transfers> processes = List.of(openTransfers(), openTransfers(), openTransfers());
    var waiting =
        new PriorityBlockingQueue<>(
            CHUNK_COUNT, Comparator.comparingInt(SlowHostModel::computeHealth));
    waiting.addAll(chunks);
    var unsafeCount =
        new AtomicLong(chunks.stream().filter(chunk -> computeHealth(chunk) < 20).count());
    List<Long> readMs = new CopyOnWriteArrayList<>();
    List<Long> repairMs = Collections.synchronizedList(new ArrayList<>());
    var finishedCount = new AtomicInteger();
    var healthSum = new AtomicLong();
    var storedCount = new AtomicLong();
    var safeNanos = new AtomicLong();
    var queuedNanos = new AtomicLong();
    Thread.sleep(3000);
    shaping = true;
    long startNanos = System.nanoTime();
    var detection =
        network.schedule(
            () -> processes.forEach(process -> process.updateHosts(listHosts(true))),
            3,
            TimeUnit.SECONDS);
    network.scheduleAtFixedRate(
        () -> {
          long sentNanos = System.nanoTime();
          processes
              .get(2)
              .getReader()
              .readChunk(
                  0,
                  0,
                  chunks.get(ThreadLocalRandom.current().nextInt(CHUNK_COUNT)),
                  0,
                  plaintext.length)
              .thenRun(() -> readMs.add((System.nanoTime() - sentNanos) / 1_000_000));
        },
        0,
        160,
        TimeUnit.MILLISECONDS);
    var slots = new Semaphore(200);
    var addedSlotCount = new AtomicInteger(Integer.getInteger("concurrency", 400) - 200);
    for (int grant = 0; finishedCount.get() < CHUNK_COUNT; grant++) {
      ChunkRecord chunk = waiting.poll(50, TimeUnit.MILLISECONDS);
      if (chunk == null) {
        continue;
      }
      slots.acquire();
      long grantNanos = System.nanoTime();
      processes
          .get(grant % 2)
          .getRepairer()
          .repairChunk(
              new RepairRequest(0, 0, chunk, 1, computeLiveMask(chunk, detection.isDone()), 0),
              () -> {})
          .thenAccept(result -> {
            ChunkRecord repaired = TransferFixture.applyCommit(chunk, result);
            int health = computeHealth(repaired);
            repairMs.add((System.nanoTime() - grantNanos) / 1_000_000);
            queuedNanos.addAndGet(result.queueDelayNanos());
            storedCount.addAndGet(result.commit().getReplacementsCount());
            if (computeHealth(chunk) < 20 && health >= 20 && unsafeCount.decrementAndGet() == 0) {
              safeNanos.set(System.nanoTime() - startNanos);
            }
            if (health <= 25) {
              waiting.add(repaired);
            } else {
              healthSum.addAndGet(health);
              finishedCount.incrementAndGet();
            }
            slots.release(addedSlotCount.getAndDecrement() > 0 ? 2 : 1);
          });
    }
    System.out.printf(
        "safety_s=%.1f drain_s=%.1f mean_health=%.2f moved_per_stored=%.2f repair_ms=%s queued_ms=%d read_ms=%s%n",
        safeNanos.get() / 1e9,
        (System.nanoTime() - startNanos) / 1e9,
        (double) healthSum.get() / CHUNK_COUNT,
        (double) carriedPieceCount / storedCount.get(),
        formatPercentiles(repairMs),
        queuedNanos.get() / repairMs.size() / 1_000_000,
        formatPercentiles(readMs));
  }

  private static String formatPercentiles(List<Long> values) {
    List<Long> sorted = values.stream().sorted().toList();
    return sorted.get(sorted.size() / 2) + "/" + sorted.get(sorted.size() * 99 / 100);
  }

  private <T> CompletableFuture<T> sendRequest(
      HostRecord host,
      int direction,
      Priority priority,
      Duration timeout,
      Supplier<CompletableFuture<T>> handler) {
    if (!shaping) {
      return handler.get();
    }
    int hostId = host.getStatus().getHostId();
    CompletableFuture<T> response =
        new CompletableFuture<T>().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    double megabits = hostId % 10 < 6 ? 1 : hostId % 10 < 9 ? 0.4 : 0.1;
    Runnable delivery =
        () -> {
          carriedPieceCount += priority == Priority.BACKGROUND ? 1 : 0;
          network.schedule(
              () -> response.complete(handler.get().join()),
              getLatencyMs(hostId),
              TimeUnit.MILLISECONDS);
        };
    if (!isSilent(hostId)) {
      network.execute(
          direction == 0
              ? delivery
              : () -> {
                Link link = links.computeIfAbsent(direction * hostId, _ -> new Link());
                var transfer =
                    new Link.Transfer(response, (long) (PIECE_BYTES * 8000L / megabits), delivery);
                if (priority == Priority.CLIENT) {
                  link.queue.addFirst(transfer);
                } else {
                  link.queue.addLast(transfer);
                }
                if (!link.busy) {
                  link.startNextTransfer();
                }
              });
    }
    return response;
  }

  @Override
  public CompletableFuture<ProbeResult> probeHost(HostRecord host, Duration timeout) {
    return sendRequest(host, 0, Priority.CLIENT, timeout, () -> storage.probeHost(host, timeout));
  }

  @Override
  public CompletableFuture<byte[]> readPiece(
      HostRecord host, PieceKey key, int offset, int length, Priority priority, Duration timeout) {
    return sendRequest(
        host,
        1,
        priority,
        timeout,
        () -> storage.readPiece(host, key, offset, length, priority, timeout));
  }

  @Override
  public CompletableFuture<Long> writePiece(
      HostRecord host,
      PieceKey key,
      long epoch,
      byte[] sealedPiece,
      Priority priority,
      Duration timeout) {
    return sendRequest(
        host,
        -1,
        priority,
        timeout,
        () -> storage.writePiece(host, key, epoch, sealedPiece, priority, timeout));
  }

  @Override
  public void reportSuspectHosts(List<Integer> hostIds) {}

  @Override
  public void reportPieces(int shardId, List<PieceReport> reports) {}

  @Override
  public void close() {}
}
