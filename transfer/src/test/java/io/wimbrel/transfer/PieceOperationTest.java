package io.wimbrel.transfer;

import static io.wimbrel.transfer.TransferFixture.CONFIG;
import static io.wimbrel.transfer.TransferFixture.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.InMemoryHosts.Fault;
import io.wimbrel.transfer.fleet.DurationEstimate;
import io.wimbrel.transfer.fleet.HostTracker;
import io.wimbrel.transfer.fleet.SuspectMonitor;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.piece.ChunkCodecs;
import io.wimbrel.transfer.piece.DownloadGoal;
import io.wimbrel.transfer.piece.HedgeBudget;
import io.wimbrel.transfer.piece.PieceDownload;
import io.wimbrel.transfer.piece.PieceUpload;
import io.wimbrel.transfer.piece.StoredChunk;
import io.wimbrel.transfer.piece.TransferContext;
import io.wimbrel.transfer.piece.TransferMetrics;
import io.wimbrel.transfer.piece.TransferPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs operations directly, on the system clock plus an offset. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PieceOperationTest implements TaskTimer {
  private static final TransferPolicy POLICY =
      TransferPolicy.createRepairPolicy(Priority.ofRepair(10, 20), true);

  @AutoClose private final TransferFixture fixture = new TransferFixture(60);
  private volatile long clockOffsetSeconds;
  private volatile boolean clockStopped;

  @Test
  void tricklingSourceWithoutAlternativeFailsAtADeadlineThatItsBytesExtend() {
    ChunkRecord record = fixture.writeChunk(TransferFixture.createPlaintext(2_000_000));
    fixture.injectFault(record, 0, 1, Fault.STALLED);
    fixture.injectFault(record, 10, 30, Fault.MISSING);
    fixture.hosts.timeoutsEnabled = false;
    fixture.hosts.transferredBytes = 150_000;
    CompletableFuture<PieceDownload.Result> download = startDownload(record, 10);

    clockOffsetSeconds = 310;
    await().during(1, TimeUnit.SECONDS).until(() -> !download.isDone());
    clockOffsetSeconds = 451;

    assertThat(download.join().sufficient()).isFalse();
    assertThat(download.join().transportErrorMask()).isOne();
    assertThat(fixture.hosts.pendingTransfers).isEmpty();
  }

  @Test
  void downloadHeldByATricklingSourceUsesAHostThatReturns() {
    ChunkRecord record = fixture.writeChunk(TransferFixture.createPlaintext(2_000_000));
    fixture.injectFault(record, 0, 1, Fault.STALLED);
    fixture.injectFault(record, 10, 30, Fault.UNREACHABLE);
    fixture.hosts.timeoutsEnabled = false;
    fixture.hosts.transferredBytes = 1;
    CompletableFuture<PieceDownload.Result> download = startDownload(record, 10);
    clockOffsetSeconds = 60;
    await().until(() -> fixture.hosts.readCount.get() >= 10 + 2 * 20);

    fixture.hosts.faults.remove(record.getHostIds(29));
    clockOffsetSeconds = 90;

    assertThat(download).succeedsWithin(Duration.ofSeconds(20));
    assertThat(download.join().sufficient()).isTrue();
    assertThat(fixture.hosts.readCount.get()).isLessThanOrEqualTo(10 + 4 * 20);
  }

  @Test
  @ExpectedToFail(
      value = "A source without an alternative is awaited for 5 minutes plus 1 s per kB",
      withExceptions = AssertionError.class)
  void failsWithinTwoMinutesIfARequiredSourceDeliversOneByte() {
    ChunkRecord record = fixture.writeChunk(TransferFixture.createPlaintext(2_000_000));
    fixture.injectFault(record, 0, 1, Fault.STALLED);
    fixture.injectFault(record, 10, 30, Fault.MISSING);
    fixture.hosts.timeoutsEnabled = false;
    fixture.hosts.transferredBytes = 1;
    CompletableFuture<PieceDownload.Result> download = startDownload(record, 10);

    clockOffsetSeconds = 120;

    try {
      assertThat(download).as("download after 120 s").succeedsWithin(Duration.ofSeconds(2));
    } finally {
      // The total timeout ends the download and its timer.
      clockOffsetSeconds = 301;
      download.join();
    }
    assertThat(download.join().sufficient()).isFalse();
  }

  @Test
  void totalTimeoutReplacesSourcesWhoseReportedRateDefersTheHedgeForHours() {
    ChunkRecord record = fixture.writeChunk(TransferFixture.createPlaintext(2_000_000));
    fixture.injectFault(record, 0, 30, Fault.STALLED);
    fixture.hosts.timeoutsEnabled = false;
    fixture.hosts.load = new LinkLoad(0, 1);
    CompletableFuture<PieceDownload.Result> download = startDownload(record, 30);

    clockOffsetSeconds = 240;
    await().during(1, TimeUnit.SECONDS).until(() -> fixture.hosts.readCount.get() == 10);
    fixture.hosts.faults.clear();
    clockOffsetSeconds = 301;

    assertThat(download.join().sufficient()).isTrue();
    assertThat(Long.bitCount(download.join().transportErrorMask())).isEqualTo(10);
  }

  @Test
  void uploadAbandonsAHostWhoseLoadReportPredictsHours() {
    fixture.hosts.load = new LinkLoad(0, 10_000_000);
    fixture.hosts.loadsByHostId.put(1, new LinkLoad(Long.MAX_VALUE, 1));

    assertUploadAbandonsFirstHost(createContextWithoutSpareHosts(), 100_000);
  }

  @Test
  void uploadAbandonsAHostWhoseEarlierWritesTookHours() {
    TransferContext context = createContextWithoutSpareHosts();
    for (int hostId : new int[] {2, 1}) {
      DurationEstimate estimate =
          context.hosts().findHost(hostId).getLink(Direction.WRITE).getEstimate(1000);
      long elapsedNanos = hostId == 1 ? TimeUnit.HOURS.toNanos(100) : 1_000_000;
      estimate.completeRequest(1000, estimate.beginRequest(1000), elapsedNanos, getTimeNanos());
    }

    assertUploadAbandonsFirstHost(context, 1000);
  }

  @Test
  void uploadAlsoUsesHostsThatAreMuchSlowerThanTheOthersButFastEnough() {
    clockStopped = true;
    fixture.hosts.load = new LinkLoad(0, 1_000_000);
    IntStream.rangeClosed(1, 45)
        .forEach(hostId -> fixture.hosts.loadsByHostId.put(hostId, new LinkLoad(0, 1L << 30)));

    PieceUpload.Result upload =
        startUpload(createContext(), TransferPolicy.CLIENT_WRITE, 300_000).join();

    assertThat(upload.storedPieces()).anyMatch(piece -> piece.getHostId() > 45);
  }

  @Test
  void hostWhoseWriteTimedOutIsAvoidedAlthoughItAnswersProbes() {
    fixture.injectFault(List.of(1), Fault.STALLED);
    TransferContext context = createContextWithoutSpareHosts();
    long startNanos = getTimeNanos();

    startUpload(context, TransferPolicy.createLoadPolicy(1000), 1000).join();

    assertThat(context.hosts().createPlacement(1000, 1).sampleCandidates(1000, startNanos))
        .hasSize(29)
        .noneMatch(host -> host.getHostId() == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowUploadTriesUnreachableHostsAgainBeforeItFails(boolean partitionEnds) {
    fixture.injectFault(IntStream.rangeClosed(17, 30).boxed().toList(), Fault.UNREACHABLE);
    fixture.hosts.responseGate = new CompletableFuture<>();
    CompletableFuture<PieceUpload.Result> upload =
        startUpload(createContextWithoutSpareHosts(), TransferPolicy.CLIENT_WRITE, 1000);
    await().until(() -> fixture.hosts.writeCount.get() == 30);

    if (partitionEnds) {
      fixture.hosts.faults.clear();
    }
    clockOffsetSeconds = 70;
    fixture.hosts.responseGate.complete(true);

    assertThat(upload.join().storedPieces())
        .extracting(StoredPiece::getHostId)
        .doesNotHaveDuplicates()
        .hasSize(partitionEnds ? 30 : 16);
  }

  @Test
  void uploadWithoutPiecesReportsNoFullHosts() {
    TransferContext context = createContext();
    var plan = new PieceUpload.Plan(SHARD_ID, 1, 1, new byte[CONFIG.totalPieces()][], 0, 0, 1);
    var upload = new PieceUpload(context, POLICY, plan, context.hosts().createPlacement(100, 1));

    assertThat(upload.startOperation(new CompletableFuture<>()).join().allHostsFull()).isFalse();
  }

  /** Uploads to 30 hosts, of which the first trickles, until just before the total timeout. */
  private void assertUploadAbandonsFirstHost(TransferContext context, int pieceBytes) {
    fixture.injectFault(List.of(1), Fault.STALLED);
    fixture.hosts.timeoutsEnabled = false;
    fixture.hosts.transferredBytes = 1;
    CompletableFuture<PieceUpload.Result> upload =
        startUpload(context, TransferPolicy.CLIENT_WRITE, pieceBytes);
    await().until(() -> fixture.hosts.writeCount.get() == 30);

    clockOffsetSeconds = 250;

    assertThat(upload).succeedsWithin(Duration.ofSeconds(20));
    assertThat(upload.join().storedPieces()).hasSize(29);
  }

  private CompletableFuture<PieceDownload.Result> startDownload(ChunkRecord record, int liveCount) {
    TransferContext context = createContext();
    var chunk =
        new StoredChunk(SHARD_ID, 0, record, context.createCodec(record), (1L << liveCount) - 1);
    CompletableFuture<PieceDownload.Result> download =
        new PieceDownload(
                context, POLICY, chunk, new DownloadGoal.Repair(_ -> new RepairGoal(1L << 30)))
            .startOperation(new CompletableFuture<>());
    await().until(() -> fixture.hosts.readCount.get() >= 10);
    return download;
  }

  private static CompletableFuture<PieceUpload.Result> startUpload(
      TransferContext context, TransferPolicy policy, int pieceBytes) {
    var plan =
        new PieceUpload.Plan(SHARD_ID, 1, 1, new byte[30][pieceBytes], (1L << 30) - 1, 0, 20);
    return new PieceUpload(context, policy, plan, context.hosts().createPlacement(pieceBytes, 3))
        .startOperation(new CompletableFuture<>());
  }

  private TransferContext createContextWithoutSpareHosts() {
    fixture.hostRecords.keySet().removeIf(hostId -> hostId > CONFIG.totalPieces());
    return createContext();
  }

  private TransferContext createContext() {
    var hosts = new HostTracker(CONFIG, this, ThreadLocalRandom::current);
    hosts.updateHosts(fixture.hostRecords.values());
    return new TransferContext(
        CONFIG,
        CONFIG.toErasureScheme(),
        ChunkCodecs.fromMasterKeys(CONFIG.toErasureScheme(), TransferFixture.MASTER_KEYS),
        fixture.hosts,
        hosts,
        new SuspectMonitor(fixture.hosts, fixture, this),
        fixture,
        new TransferMetrics(new SimpleMeterRegistry()),
        new HedgeBudget(),
        _ -> Runnable::run,
        this,
        ThreadLocalRandom::current);
  }

  @Override
  public long getTimeNanos() {
    return (clockStopped ? 0 : System.nanoTime()) + TimeUnit.SECONDS.toNanos(clockOffsetSeconds);
  }

  @Override
  public Runnable scheduleTask(long delayNanos, Runnable task) {
    return TaskTimer.createSystemTimer(ForkJoinPool.commonPool()).scheduleTask(delayNanos, task);
  }
}
