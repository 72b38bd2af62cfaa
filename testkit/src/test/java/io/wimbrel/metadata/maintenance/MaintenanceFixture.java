package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.metadata.maintenance.audit.Auditor;
import io.wimbrel.metadata.maintenance.audit.WorstChunkChecks;
import io.wimbrel.metadata.maintenance.context.DuplicatePieces;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.HostRegistry;
import io.wimbrel.metadata.maintenance.context.InventorySlots;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.maintenance.context.RecheckLimiter;
import io.wimbrel.metadata.maintenance.inventory.ReconciliationSchedule;
import io.wimbrel.metadata.maintenance.inventory.ShardInventory;
import io.wimbrel.metadata.maintenance.recheck.PieceRechecks;
import io.wimbrel.metadata.maintenance.recheck.UnavailableSweep;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.ShardReplica;
import io.wimbrel.metadata.shard.ShardResult;
import io.wimbrel.metadata.shard.ShardStateMachine;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.raft.ReplicatedStateMachine;
import io.wimbrel.testkit.hosts.HostControlClient;
import io.wimbrel.testkit.hosts.LocalHostProcess;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.hosts.v1.HostState;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.InventoryClient;
import io.wimbrel.transfer.host.NettyHostClient;
import io.wimbrel.transfer.piece.ChunkCodecs;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A real shard over an unreplicated log, real hosts and a fake cluster group, by default with
 * 2-of-4 coding.
 */
final class MaintenanceFixture implements HostRegistry, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Replaces the responses of hosts. */
  @FunctionalInterface
  interface RequestInterceptor {
    /** Returns the response to a call of the named client method, or null to send the request. */
    @Nullable Object interceptRequest(String method, int hostId, List<Object> arguments);
  }

  final ClusterConfig config;
  final AtomicLong timeNanos = new AtomicLong();
  final HostControlClient control;
  final MaintenanceContext context;

  /** Runs before each scan of the chunk table. */
  Runnable scanListener = () -> {};

  /** Runs with a host's id before a job contacts that host. */
  IntConsumer hostLookupListener = _ -> {};

  /** The answer of the leader of shard 1. */
  Set<Integer> clearedByOtherLeader = Set.of(1, 2, 3, 4);

  volatile RequestInterceptor interceptor = (_, _, _) -> null;

  /** The time since the earliest restorable time; empty while the backup target is unusable. */
  volatile Optional<Duration> restoreWindow = Optional.of(Duration.ZERO);

  Duration oldestDownloadAge = Duration.ZERO;
  Map<Integer, Long> otherShardPieceCounts = Map.of();

  /** While set, the shard applies no host event until {@link #applyHostEvents}. */
  boolean delaysHostEvents;

  Priority writePriority = Priority.CLIENT;
  Shard shard;
  ShardInventory inventory;
  Auditor auditor;

  private final SimulatedTasks tasks = new SimulatedTasks(timeNanos);
  private List<LongConsumer> jobs = List.of();
  private long restoreVersion;

  private final Path directory;
  private final LocalHostProcess process;
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final NettyHostClient client = new NettyHostClient(eventLoops, NetworkInterceptors.NONE);
  private final ChunkCodecs codecs;
  private final List<byte[]> commands = new ArrayList<>();
  private volatile ClusterSnapshot snapshot = ClusterSnapshot.EMPTY;
  private ShardStateMachine stateMachine;
  private ShardReplica replica;

  MaintenanceFixture(Path directory) {
    this(directory, createConfig());
  }

  MaintenanceFixture(Path directory, ClusterConfig config) {
    this.config = config;
    codecs = ChunkCodecs.fromMasterKeys(config.toErasureScheme(), EncodedChunk.MASTER_KEYS);
    this.directory = directory;
    process =
        LocalHostProcess.start(
            directory.resolve("data"), directory.resolve("control"), EventSink.DISABLED);
    control = new HostControlClient(directory.resolve("control"));
    var interceptedClient =
        (InventoryClient)
            Proxy.newProxyInstance(
                InventoryClient.class.getClassLoader(),
                new Class<?>[] {InventoryClient.class},
                (_, method, arguments) -> {
                  int hostId = ((HostRecord) arguments[0]).getStatus().getHostId();
                  var response =
                      interceptor.interceptRequest(
                          method.getName(), hostId, Arrays.asList(arguments));
                  return response != null ? response : method.invoke(client, arguments);
                });
    context =
        new MaintenanceContext(
            config,
            this,
            interceptedClient,
            interceptedClient,
            new PieceChecker(interceptedClient, codecs, Runnable::run),
            new AlertRegistry(),
            EventSink.DISABLED,
            directory,
            tasks,
            new InventorySlots(timeNanos::get),
            new RecheckLimiter(Integer.MAX_VALUE),
            new DuplicatePieces());
    restoreBackup(0);
    // The node runs before the hosts register, so none of them counts as returned.
    snapshot =
        snapshot.applyUpdate(
            ClusterUpdate.newBuilder()
                .setVersion(ClusterVersion.newBuilder().setVersion(1))
                .build());
    auditor.runAudits(timeNanos.get());
    addHosts(8);
  }

  void addHosts(int count) {
    addHosts(count, HostSpec.getDefaultInstance());
  }

  void addHosts(int count, HostSpec spec) {
    for (HostRecord host : control.addHosts(Collections.nCopies(count, spec))) {
      var record = host.toBuilder();
      record
          .getStatusBuilder()
          .setHostId(snapshot.getHosts().size() + 1)
          .setOnline(true)
          .setBootId(client.probeHost(host, TIMEOUT).join().bootId());
      publishHost(record);
    }
  }

  void publishSpace(int hostId) {
    HostClient.ProbeResult result = client.probeHost(getHost(hostId), TIMEOUT).join();
    HostSpace space = result.space();
    HostRecord.Builder host = getHost(hostId).toBuilder();
    host.getStatusBuilder().setDefersRoutineRepair(result.defersRoutineRepair());
    publishHost(
        host.setStoredBytes(space.storedBytes())
            .setTrashBytes(space.trashBytes())
            .setFreeBytes(space.freeBytes()));
  }

  /** Publishes the space of the host and reclaims it, once per simulated second. */
  void reclaimSpace(int hostId, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      publishSpace(hostId);
      timeNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
      inventory.reclaimSpace();
      awaitIdleTasks();
    }
  }

  @Override
  public Optional<Duration> limitRestoreWindow(Duration maxLength) {
    if (maxLength != null) {
      restoreWindow = restoreWindow.map(length -> Comparators.min(length, maxLength));
    }
    return restoreWindow;
  }

  int createBackup() {
    return commands.size();
  }

  /** Replays the first commandCount commands on an empty disk, and starts a new epoch. */
  void restoreBackup(int commandCount) {
    long logIndex = 0;
    if (stateMachine != null) {
      logIndex = stateMachine.getAppliedIndex();
      stateMachine.close();
    }
    stateMachine =
        new ShardStateMachine(
            0, config, directory.resolve("shard-" + logIndex), EventSink.DISABLED);
    for (int index = 0; index < commandCount; index++) {
      stateMachine.applyEntries(
          List.of(
              new ReplicatedStateMachine.Entry(index + 1, ByteBuffer.wrap(commands.get(index)))));
    }
    if (logIndex > 0) {
      stateMachine.markRestored(logIndex + 1);
      restoreVersion = snapshot.getVersion();
    }
    replica =
        new ShardReplica(
            stateMachine,
            new UnreplicatedLog<>(stateMachine, this::commitCommand),
            _ -> CompletableFuture.completedFuture(snapshot),
            InstantSource.system());
    shard =
        (Shard)
            Proxy.newProxyInstance(
                Shard.class.getClassLoader(),
                new Class<?>[] {Shard.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("scanChunks")) {
                    scanListener.run();
                  }
                  return method.getName().equals("getOldestDownloadAge")
                      ? oldestDownloadAge
                      : method.invoke(replica, arguments);
                });
    inventory =
        new ShardInventory(context, shard, status -> auditor.isVerified(status), timeNanos::get);
    shard.setHostVerifier(inventory::isHostChecked);
    shard.addListener(inventory);
    auditor = new Auditor(context, List.of(inventory), timeNanos.get());
    shard.setCorruptionListener(auditor::reportCorruptHost);
    var worstChunks = new WorstChunkChecks(context, shard, auditor::addSamples, timeNanos::get);
    jobs =
        List.of(
            _ -> context.inventorySlots().revokeSlots(),
            _ -> inventory.reconcileDueHosts(),
            auditor::runAudits,
            _ -> worstChunks.runStep(),
            new UnavailableSweep(context, shard, timeNanos.get())::runStep,
            new PieceRechecks(context, shard, timeNanos.get())::runStep);
    setLeading(true);
    replica.advanceWriteEpoch().join();
    replica.synchronizeHosts(snapshot).join();
  }

  void setLeading(boolean leading) {
    if (leading) {
      stateMachine.startLeading(stateMachine.getAppliedIndex() + 1);
    } else {
      stateMachine.stopLeading();
    }
  }

  /** Stores piece i of the chunk on hostIds[i] unless that is 0, without committing it. */
  NewChunk storeChunk(long chunkId, int length, int... hostIds) {
    return storePieces(EncodedChunk.encodeReedSolomon(codecs, chunkId, length), hostIds);
  }

  NewChunk storeProductMatrixChunk(long chunkId, int... hostIds) {
    return storePieces(EncodedChunk.encodeProductMatrix(codecs, chunkId), hostIds);
  }

  private NewChunk storePieces(EncodedChunk encoded, int[] hostIds) {
    NewChunk.Builder chunk = encoded.chunk().toBuilder().setEpoch(shard.getWriteEpoch());
    IntStream.range(0, hostIds.length)
        .filter(index -> hostIds[index] != 0)
        .mapToObj(index ->
            client
                .writePiece(
                    snapshot.findHost(hostIds[index]),
                    new PieceKey(0, chunk.getChunkId(), index),
                    chunk.getEpoch(),
                    encoded.pieces().get(index),
                    writePriority,
                    writePriority.trafficClass() == TrafficClass.REPAIR
                        ? HostClient.WriteMode.ROUTINE
                        : HostClient.WriteMode.CACHED,
                    TIMEOUT)
                .thenApply(bootId ->
                    StoredPiece.newBuilder()
                        .setPieceIndex(index)
                        .setHostId(hostIds[index])
                        .setBootId(bootId)))
        .toList()
        .forEach(write -> chunk.addPieces(write.join()));
    return chunk.build();
  }

  /** Returns the error, or an empty string if the file was saved. */
  String commitFile(String key, NewChunk chunk) {
    var file =
        NewFile.newBuilder()
            .setInfo(FileInfo.newBuilder().setKey(key).setSize(chunk.getLength()))
            .addChunks(chunk);
    return replica
        .putFiles(PutFilesRequest.newBuilder().setHeader(createHeader()).addFiles(file).build())
        .join()
        .getErrors(0);
  }

  /** Saves file-ID, with the chunk id ID, on hosts 1 to 4. */
  void saveFiles(int firstId, int lastId) {
    for (int id = firstId; id <= lastId; id++) {
      assertThat(commitFile("file-" + id, storeChunk(id, 100, 1, 2, 3, 4))).isEmpty();
    }
  }

  void deleteFile(String key) {
    replica
        .deleteFiles(DeleteFilesRequest.newBuilder().setHeader(createHeader()).addKeys(key).build())
        .join();
  }

  /** Replaces the pieces of the chunk that are not live, and returns their number. */
  int commitRepair(NewChunk chunk) {
    var commit =
        RepairCommit.newBuilder().setChunkId(chunk.getChunkId()).setEpoch(chunk.getEpoch());
    replica.scanChunks(
        ReadPurpose.FSCK,
        0,
        (chunkIndex, record) -> {
          if (record.getChunkId() == chunk.getChunkId()) {
            commit.setChunkIndex(chunkIndex);
            chunk
                .getPiecesList()
                .forEach(piece ->
                    commit
                        .addReplacementsBuilder()
                        .setPiece(piece)
                        .setReplacedHostId(
                            new ChunkLocations(record).getHostId(piece.getPieceIndex())));
          }
          return true;
        });
    return replica.commitRepairs(List.of(commit.build())).join().getFirst().replacedPieceCount();
  }

  /** Reads every recorded piece from its host, and returns how many verify. */
  long countValidPieces() {
    int[] chunkIndexes = IntStream.range(0, 1000).toArray();
    return snapshot.getHosts().stream()
        .flatMap(host ->
            PieceLocation.readHostPieces(replica, ReadPurpose.FSCK, host, chunkIndexes).stream())
        // The checker would take a piece out of the trash.
        .filter(piece ->
            client
                .readPiece(piece.host(), piece.getKey(), 0, 1, Priority.MAINTENANCE, TIMEOUT)
                .handle((_, error) -> error == null)
                .join())
        .filter(piece ->
            context.checker().checkWholePiece(piece, HostDeadline.startTimer(TIMEOUT)).join()
                == PieceChecker.Verdict.VALID)
        .count();
  }

  long countStoredPieces() {
    return control.listHosts().stream().mapToLong(HostState::getPieceCount).sum();
  }

  long[] getHistogram() {
    return shard.callLocked(health -> health.getHistogram());
  }

  long getRepairReadCount() {
    return replica.getReadCounts().getOrDefault("repair", 0L);
  }

  void setOnline(boolean online, int... hostIds) {
    IntStream.of(hostIds)
        .forEach(hostId ->
            updateHost(HostChange.newBuilder().setHostId(hostId).setOnline(online).build()));
  }

  void injectFault(int hostId, HostFault.Action action, double fraction) {
    control.injectFault(
        HostFault.newBuilder()
            .setAction(action)
            .setFraction(fraction)
            .addPorts(Endpoint.parse(snapshot.findHost(hostId).getAddress()).port())
            .build());
  }

  /** Moves the clock past every pause, and runs the reconciliation that is then due. */
  void reconcileHosts() {
    timeNanos.addAndGet(ReconciliationSchedule.MAX_DELAY.toNanos());
    inventory.reconcileDueHosts();
    awaitIdleTasks();
  }

  /** Runs every job except collection once per simulated second. */
  void runJobs(Duration duration) {
    runJobs(duration, Duration.ofSeconds(1));
  }

  void runJobs(Duration duration, Duration interval) {
    for (long step = 0; step < duration.dividedBy(interval); step++) {
      long nowNanos = timeNanos.addAndGet(interval.toNanos());
      tasks.expireResponses(nowNanos);
      for (LongConsumer job : jobs) {
        job.accept(nowNanos);
        awaitIdleTasks();
      }
    }
  }

  /** Makes the method time out on exactly these hosts: a read after 25 s, any other at once. */
  void stallRequests(String stalledMethod, Integer... hostIds) {
    interceptor =
        (method, hostId, _) -> {
          if (!method.equals(stalledMethod) || !List.of(hostIds).contains(hostId)) {
            return null;
          }
          return method.equals("readPiece")
              ? createStalledResponse()
              : CompletableFuture.failedFuture(SimulatedTasks.createTimeout());
        };
  }

  CompletableFuture<?> createStalledResponse() {
    return tasks.createStalledResponse();
  }

  InventoryReport runPass(InventoryPassRequest.Mode mode, long maxPieces) {
    return inventory.runRequestedPass(
        InventoryPassRequest.newBuilder().setMode(mode).setMaxPieces(maxPieces).build());
  }

  HostRecord getHost(int hostId) {
    return snapshot.findHost(hostId);
  }

  List<String> listAlertNames() {
    return context.alerts().listAlerts().stream().map(Alert::getName).toList();
  }

  void awaitIdleTasks() {
    tasks.awaitIdleTasks();
  }

  @Override
  public void updateHosts(List<HostChange> changes) {
    changes.forEach(this::updateHost);
  }

  @Override
  public CompletableFuture<Set<Integer>> listClearedHosts(int shardId) {
    return CompletableFuture.completedFuture(clearedByOtherLeader);
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> estimateHostPieces(int shardId) {
    return CompletableFuture.completedFuture(otherShardPieceCounts);
  }

  @Override
  public ClusterSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public @Nullable HostRecord findReachableHost(int hostId) {
    hostLookupListener.accept(hostId);
    return HostRegistry.super.findReachableHost(hostId);
  }

  void updateHost(HostChange change) {
    var host = snapshot.findHost(change.getHostId()).toBuilder();
    var status = host.getStatusBuilder();
    status.setOnline(change.hasOnline() ? change.getOnline() : status.getOnline());
    status.setBootId(change.hasBootId() ? change.getBootId() : status.getBootId());
    status.setRemoved(change.hasRemoved() ? change.getRemoved() : status.getRemoved());
    status.setFull(change.hasFull() ? change.getFull() : status.getFull());
    status.setQuarantined(
        change.hasQuarantined() ? change.getQuarantined() : status.getQuarantined());
    publishHost(
        host.setFailedAuditCount(
            change.hasFailedAuditCount()
                ? change.getFailedAuditCount()
                : host.getFailedAuditCount()));
  }

  private CompletableFuture<ShardResult> commitCommand(
      byte[] command, Supplier<ShardResult> applier) {
    synchronized (commands) {
      commands.add(command);
      return CompletableFuture.completedFuture(applier.get());
    }
  }

  @Override
  public void close() {
    interceptor = (_, _, _) -> CompletableFuture.failedFuture(SimulatedTasks.createTimeout());
    tasks.expireResponses(Long.MAX_VALUE);
    awaitIdleTasks();
    stateMachine.close();
    client.close();
    control.close();
    process.close();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void publishHost(HostRecord.Builder host) {
    long version = snapshot.getVersion() + 1;
    host.setVersion(version);
    HostRecord previous = snapshot.findHost(host.getStatus().getHostId());
    if (previous == null || !previous.getStatus().equals(host.getStatus())) {
      host.getStatusBuilder().setEventSequence(version);
    }
    snapshot =
        snapshot.applyUpdate(
            ClusterUpdate.newBuilder()
                .setVersion(
                    ClusterVersion.newBuilder()
                        .setVersion(version)
                        .setHostEventSequence(version)
                        .setRestoreVersion(restoreVersion)
                        .setFeatureLevel(FeatureLevels.getSupportedLevel()))
                .addAllHosts(snapshot.getHosts())
                .addHosts(host)
                .build());
    if (!delaysHostEvents) {
      applyHostEvents();
    }
  }

  void applyHostEvents() {
    replica.synchronizeHosts(snapshot).join();
  }

  private static RequestHeader createHeader() {
    return RequestHeader.newBuilder().setSubscriberId(1).setRequestId(Rpcs.newRequestId()).build();
  }

  private static ClusterConfig createConfig() {
    Map<String, Object> overrides = ConfigFiles.createErasureOverrides(2, 4, 3, 3);
    overrides.putAll(Map.of("shard_count", 2, "piece_bytes", 200_000));
    return ConfigFiles.createStandaloneConfig(overrides);
  }
}
