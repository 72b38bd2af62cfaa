package io.wimbrel.testkit.simulation;

import com.google.common.math.Quantiles;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.config.Ranges;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkKey;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.ChunkReader;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.TransferEnvironment;
import io.wimbrel.transfer.Transfers;
import io.wimbrel.transfer.fleet.EvidenceReporter;
import io.wimbrel.transfer.fleet.SuspectMonitor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An outage or churn with full-size pieces. Shards, the scheduler, workers, transfers and link
 * schedulers are the production classes; the network, the hosts' disks, coding and failure
 * detection are models.
 */
public final class LinkSimulation implements EvidenceReporter {
  private static final Duration DETECTION = Duration.ofSeconds(3);
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(15);
  private static final Duration STEP = Duration.ofMillis(50);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_DURATION = Duration.ofHours(2);
  private static final int CHUNKS_PER_FILE = 10;
  private static final int OUTAGE_THRESHOLD = 25;
  private static final int CHURN_THRESHOLD = 27;

  private record HostClass(double mbit, int roundTripMs) {}

  /** Each element is a tenth of the hosts. */
  private static final List<HostClass> HOST_CLASSES =
      Stream.of(
              Collections.nCopies(6, new HostClass(50, 20)),
              Collections.nCopies(3, new HostClass(20, 80)),
              List.of(new HostClass(8, 160)))
          .flatMap(List::stream)
          .toList();

  private final LinkSimulationOptions options;
  private final VirtualTime time;
  private final SimulatedCluster cluster;
  private final List<SimulatedLink> hostLinks = new ArrayList<>();
  private final List<SimulatedHostClient> workerClients = new ArrayList<>();
  private final List<Transfers> dataPaths = new ArrayList<>();
  private final List<Double> readLatenciesS = new ArrayList<>();
  private final List<Integer> uplinkPercents = new ArrayList<>();
  private final byte[] plaintext;
  private final NewChunk template;
  private final SizeOnlyCodecs codecs;
  private int failedReadCount;
  private boolean reading = true;
  private boolean measuring;

  private LinkSimulation(LinkSimulationOptions options, SimulatedCluster cluster) {
    this.options = options;
    this.cluster = cluster;
    time = cluster.time;
    plaintext = new byte[cluster.config.dataPieces() * cluster.config.pieceBytes()];
    boolean productMatrix = options.code() == ErasureCodeName.PRODUCT_MATRIX;
    ChunkCode code =
        productMatrix ? ChunkCode.CHUNK_CODE_PRODUCT_MATRIX : ChunkCode.CHUNK_CODE_REED_SOLOMON;
    codecs =
        new SizeOnlyCodecs(
            ChunkCodes.getCode(code, cluster.config.toErasureScheme()), plaintext.length);
    ChunkKey key =
        NewChunks.generateKey(codecs.getMasterKeys().getKey(MasterKey.FIRST_VERSION), code);
    template = NewChunks.createChunk(0, plaintext.length, code, key).clearChunkId().build();
  }

  /**
   * Runs the outage, with the shards' stores in directory. It throws if a guarantee is violated.
   */
  public static LinkSimulationResult runOutage(LinkSimulationOptions options, Path directory) {
    return runSimulation(options, OUTAGE_THRESHOLD, directory, LinkSimulation::measureOutage);
  }

  /**
   * Runs churn instead of the outage: random hosts leave for good, and an empty one joins for each.
   * The chunks start evenly between safety and full health.
   */
  public static ChurnResult runChurn(
      LinkSimulationOptions options, double percentPerHour, int durationS, Path directory) {
    Ranges.checkRange("churn-percent-per-hour", percentPerHour, 1, 1e5);
    Ranges.checkRange("duration-s", durationS, 10, 100_000);
    return runSimulation(
        options,
        CHURN_THRESHOLD,
        directory,
        simulation -> simulation.measureChurn(percentPerHour, durationS));
  }

  /** Returns the time from the detection of the first outage to the first commit of a repair. */
  static Duration measureFirstCommit(LinkSimulationOptions options, Path directory) {
    return runSimulation(options, OUTAGE_THRESHOLD, directory, LinkSimulation::awaitFirstCommit);
  }

  private static <T> T runSimulation(
      LinkSimulationOptions options,
      int repairThreshold,
      Path directory,
      Function<LinkSimulation, T> measurement) {
    try (var cluster =
        new SimulatedCluster(
            new VirtualTime(options.seed()),
            Map.of("repair_threshold", repairThreshold),
            Duration.ofSeconds(2),
            directory)) {
      return measurement.apply(new LinkSimulation(options, cluster));
    }
  }

  private void addHosts(int hostCount) {
    for (int count = 0; count < hostCount; count++) {
      HostClass hostClass = HOST_CLASSES.get(hostLinks.size() % HOST_CLASSES.size());
      hostLinks.add(
          new SimulatedLink(
              time,
              Link.createHostLink(time),
              hostClass.mbit() * options.linkScale(),
              hostClass.roundTripMs()));
    }
    cluster.group.commitHostChange(() -> {
      cluster.hosts.addHosts(hostCount);
      publishHosts();
    });
  }

  private void loadCluster(ToIntFunction<RandomGenerator> initialHealth) {
    addHosts(options.hosts());
    time.advanceTime(Duration.ofSeconds(1));
    for (int index = 0; index < options.chunks(); index += CHUNKS_PER_FILE) {
      cluster.putFile(
          time.drawElement(cluster.shards),
          "d" + index % 170 + "/" + index,
          Math.min(CHUNKS_PER_FILE, options.chunks() - index),
          template,
          () -> initialHealth.applyAsInt(time.getRandom()));
    }
    Transfers gateway = createDataPath(createClient(0));

    for (int index = 0; index < options.workers(); index++) {
      workerClients.add(createClient(options.workerMbit()));
      ChunkRepairer repairer = createDataPath(workerClients.getLast()).getRepairer();
      cluster.addProcess(new SimulatedWorker(cluster, repairer));
    }
    publishHosts();
    scheduleRead(gateway.getReader());
  }

  private void prepareOutage() {
    loadCluster(_ -> options.initialHealth());
    time.advanceTime(QUIET_PERIOD);
  }

  private Duration awaitFirstCommit() {
    prepareOutage();
    takeHostsDown(options.offlineHosts());
    time.advanceTime(DETECTION);
    Duration elapsed = Duration.ZERO;
    while (cluster.model.getRepairedCount() == 0 && elapsed.compareTo(MAX_DURATION) < 0) {
      time.advanceTime(STEP);
      elapsed = elapsed.plus(STEP);
    }
    return elapsed;
  }

  private LinkSimulationResult measureOutage() {
    prepareOutage();
    takeHostsDown(options.offlineHosts());
    if (options.secondOfflineHosts() > 0) {
      time.advanceTime(QUIET_PERIOD);
      takeHostsDown(options.secondOfflineHosts());
    }
    measuring = true;
    time.scheduleAction(DETECTION.toNanos(), () -> sampleUplinks(computeSendingNanos()));
    time.advanceTime(DETECTION.plus(STEP));
    Duration elapsed = DETECTION.plus(STEP);
    int initialCount = cluster.model.countChunksAtRisk();
    double chunkSeconds = initialCount * elapsed.toMillis() / 1e3;
    for (; cluster.model.countChunksAtRisk() > 0; elapsed = elapsed.plus(STEP)) {
      if (elapsed.compareTo(MAX_DURATION) > 0) {
        throw new IllegalStateException(
            cluster.model.countChunksAtRisk() + " chunks are at risk after " + elapsed);
      }
      chunkSeconds += cluster.model.countChunksAtRisk() * STEP.toMillis() / 1e3;
      time.advanceTime(STEP);
    }
    reading = false;
    SimulationSummary summary = cluster.finishRun(MAX_DURATION);
    long movedBytes = workerClients.stream().mapToLong(client -> client.movedBytes).sum();
    return new LinkSimulationResult(
        initialCount,
        computeLimitS(initialCount),
        elapsed.toMillis() / 1e3,
        chunkSeconds,
        getReadPercentileS(50),
        getReadPercentileS(99),
        failedReadCount,
        (double) workerClients.stream().mapToLong(client -> client.unusedBytes).sum()
            / Math.max(1, movedBytes),
        (double) movedBytes / (1 << 30),
        summary.maxReadsPerRepair(),
        uplinkPercents);
  }

  private ChurnResult measureChurn(double percentPerHour, int durationS) {
    loadCluster(random ->
        1 + random.nextInt(cluster.config.minUploadPieces(), cluster.config.totalPieces()));
    scheduleDeparture(
        new Random(options.seed()),
        Duration.ofHours(1).toNanos() / (options.hosts() * percentPerHour / 100));
    var chunksAtRisk = new ArrayList<Integer>();
    for (int elapsedS = 10; elapsedS <= durationS; elapsedS += 10) {
      time.advanceTime(Duration.ofSeconds(10));
      chunksAtRisk.add(cluster.model.countChunksAtRisk());
    }
    return new ChurnResult(
        cluster.model.countLostChunks(), cluster.model.getMinimumHealth(), chunksAtRisk);
  }

  /** Only departures draw from random, so every build meets the same ones. */
  private void scheduleDeparture(Random random, double meanIntervalNanos) {
    time.scheduleAction(
        (long) (meanIntervalNanos * random.nextExponential()),
        () -> {
          int[] hostIds =
              IntStream.rangeClosed(1, hostLinks.size())
                  .filter(hostId -> !hostLinks.get(hostId - 1).isDown())
                  .toArray();
          takeHostsDown(List.of(hostIds[random.nextInt(hostIds.length)]));
          addHosts(1);
          scheduleDeparture(random, meanIntervalNanos);
        });
  }

  private void sampleUplinks(double startNanos) {
    time.scheduleAction(
        SAMPLE_INTERVAL.toNanos(),
        () -> {
          if (reading) {
            double endNanos = computeSendingNanos();
            uplinkPercents.add(
                (int) Math.round(100 * (endNanos - startNanos) / SAMPLE_INTERVAL.toNanos()));
            sampleUplinks(endNanos);
          }
        });
  }

  /** Returns the mean time for which the surviving hosts have sent, weighted by their rates. */
  private double computeSendingNanos() {
    List<SimulatedLink> links = hostLinks.stream().filter(link -> !link.isDown()).toList();
    return links.stream().mapToDouble(link -> link.mbit * link.getSendingNanos()).sum()
        / links.stream().mapToDouble(link -> link.mbit).sum();
  }

  private double getReadPercentileS(int percent) {
    return readLatenciesS.isEmpty()
        ? 0
        : Quantiles.percentiles().index(percent).compute(readLatenciesS);
  }

  private double computeLimitS(int chunkCount) {
    double chunkMbit = 8e-6 * cluster.config.dataPieces() * codecs.getLayout().getSealedBytes();
    double spareMbit =
        hostLinks.stream().filter(link -> !link.isDown()).mapToDouble(link -> link.mbit).sum()
            - options.readsPerS() * chunkMbit;
    if (options.workerMbit() > 0) {
      spareMbit = Math.min(spareMbit, options.workers() * options.workerMbit());
    }
    return DETECTION.toSeconds() + chunkCount * chunkMbit / spareMbit;
  }

  private void takeHostsDown(int hostCount) {
    takeHostsDown(cluster.hosts.drawHosts(hostCount, _ -> true));
  }

  private void takeHostsDown(List<Integer> hostIds) {
    hostIds.forEach(hostId -> hostLinks.get(hostId - 1).takeDown());
    time.scheduleAction(
        DETECTION.toNanos(),
        () ->
            cluster.group.commitHostChange(() -> {
              cluster.hosts.updateHosts(hostIds, status -> status.setOnline(false));
              publishHosts();
            }));
  }

  private void publishHosts() {
    List<HostRecord> records =
        cluster.hosts.getStatuses().stream()
            .skip(1)
            .map(status ->
                HostRecord.newBuilder()
                    .setStatus(status)
                    .setProvider(Integer.toString(status.getHostId()))
                    .build())
            .toList();
    dataPaths.forEach(transfers -> transfers.updateHosts(records));
  }

  private SimulatedHostClient createClient(double mbit) {
    return new SimulatedHostClient(time, options, mbit, hostLinks);
  }

  private Transfers createDataPath(SimulatedHostClient client) {
    var environment =
        new TransferEnvironment(client, this, time, time::getRandom, _ -> Runnable::run);
    var transfers = new Transfers(cluster.config, codecs, environment, new SimpleMeterRegistry());
    dataPaths.add(transfers);
    checkSuspects(transfers);
    return transfers;
  }

  private void checkSuspects(Transfers transfers) {
    transfers.checkSuspects();
    time.scheduleAction(SuspectMonitor.CHECK_INTERVAL.toNanos(), () -> checkSuspects(transfers));
  }

  /** Reads arrive as a Poisson process. Each is of a chunk that no repair has changed. */
  private void scheduleRead(ChunkReader reader) {
    if (!reading || options.readsPerS() == 0) {
      return;
    }
    time.scheduleAction(
        (long) (1e9 * time.getRandom().nextExponential() / options.readsPerS()),
        () -> scheduleRead(reader));
    List<Integer> hostIds =
        time.getRandom()
            .ints(1, options.hosts() + 1)
            .distinct()
            .limit(options.initialHealth())
            .boxed()
            .toList();
    boolean measured = measuring;
    long startNanos = time.getTimeNanos();
    var _ =
        reader
            .readChunk(
                0,
                0,
                NewChunks.createRecord(template).addAllHostIds(hostIds).build(),
                0,
                plaintext.length,
                plaintext,
                () -> CompletableFuture.completedFuture(null))
            .whenComplete((_, failure) -> {
              failedReadCount += failure == null ? 0 : 1;
              if (measured) {
                readLatenciesS.add((time.getTimeNanos() - startNanos) / 1e9);
              }
            });
  }

  /** Detection takes a fixed time, so reports do not shorten it. */
  @Override
  public void reportSuspectHosts(List<Integer> hostIds) {}

  @Override
  public void reportPieces(int shardId, List<PieceReport> reports) {
    throw new IllegalStateException("every piece is intact, but these were reported: " + reports);
  }
}
