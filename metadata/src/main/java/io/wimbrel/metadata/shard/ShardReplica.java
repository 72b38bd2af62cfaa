package io.wimbrel.metadata.shard;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.wimbrel.health.HealthView;
import io.wimbrel.health.RepairSchedule;
import io.wimbrel.metadata.shard.v1.ClockReading;
import io.wimbrel.metadata.shard.v1.CommitRepairs;
import io.wimbrel.metadata.shard.v1.ExpireUpload;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.shard.v1.UpdateEpochs;
import io.wimbrel.metadata.shard.v1.UpdateHostStatuses;
import io.wimbrel.metadata.shard.v1.UploadRow;
import io.wimbrel.metadata.shard.v1.WriteResult;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreSnapshot;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.DeleteFilesResponse;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.PutFilesResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.ReportPiecesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.ShardCheck;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.UpdateAttributesResponse;
import io.wimbrel.protocol.v1.UploadRequest;
import io.wimbrel.raft.ReplicatedLog;
import io.wimbrel.transfer.RepairResult;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes commands to one shard and reads its state. It starts no thread, so a simulation can
 * drive it with a fake log. Thread-safe.
 */
public final class ShardReplica implements Shard {
  /** Supplies host statuses that this shard may not have applied yet. */
  @FunctionalInterface
  public interface ClusterSource {
    /** Returns the newest cluster state obtainable for the hosts that acknowledged pieces. */
    CompletableFuture<ClusterSnapshot> fetchSnapshot(List<StoredPiece> pieces);
  }

  private static final Duration MULTIPART_IDLE_TIMEOUT = Duration.ofDays(7);
  private static final Duration SINGLE_PUT_IDLE_TIMEOUT = Duration.ofDays(1);
  private static final int MAX_EXPIRIES_PER_CALL = 1000;

  private final AtomicInteger clusterFeatureLevel = new AtomicInteger(FeatureLevels.LEVEL_1);
  private final ShardStateMachine stateMachine;
  private final ReplicatedLog<ShardResult> log;
  private final ClusterSource cluster;
  private final InstantSource clock;
  private final Ticker ticker;
  private final ProposalBatcher batcher;
  private final EpochLeases epochLeases = new EpochLeases(Ticker.systemTicker());
  private final AtomicBoolean purging = new AtomicBoolean();
  private final Map<ByteString, CompletableFuture<WriteResult>> pendingWrites =
      new ConcurrentHashMap<>();

  /** The newest host update proposed, which concurrent callers share. Guarded by this. */
  private CompletableFuture<Void> hostUpdate = CompletableFuture.completedFuture(null);

  private ClusterSnapshot hostUpdateSnapshot = ClusterSnapshot.EMPTY;

  private volatile Predicate<HostStatus> hostVerifier = _ -> true;
  private final SecondPieces secondPieces = new SecondPieces();
  private volatile IntConsumer corruptionListener = _ -> {};

  public ShardReplica(
      ShardStateMachine stateMachine,
      ReplicatedLog<ShardResult> log,
      ClusterSource cluster,
      InstantSource clock) {
    this(stateMachine, log, cluster, clock, Ticker.systemTicker());
  }

  ShardReplica(
      ShardStateMachine stateMachine,
      ReplicatedLog<ShardResult> log,
      ClusterSource cluster,
      InstantSource clock,
      Ticker ticker) {
    this.ticker = ticker;
    this.stateMachine = stateMachine;
    this.log = log;
    this.cluster = cluster;
    this.clock = clock;
    stateMachine.addListener(epochLeases);
    batcher =
        new ProposalBatcher(
            log, () -> Math.max(getFeatureLevel(), clusterFeatureLevel.get()), this::getReadCounts);
  }

  @Override
  public int getFeatureLevel() {
    return stateMachine.getStore().getFeatureLevel();
  }

  @Override
  public int getShardId() {
    return stateMachine.getShardId();
  }

  @Override
  public boolean isLeader() {
    return stateMachine.isLeading() && log.isLeader();
  }

  @Override
  public CompletableFuture<Void> awaitReadIndex() {
    return log.awaitReadIndex();
  }

  @Override
  public void addListener(ShardListener listener) {
    stateMachine.addListener(listener);
  }

  @Override
  public <T extends @Nullable Object> T callLocked(Function<HealthView, T> action) {
    return stateMachine.callLocked(action::apply);
  }

  @Override
  public <T extends @Nullable Object> T updateSchedule(Function<RepairSchedule, T> action) {
    return stateMachine.callLocked(action::apply);
  }

  @Override
  public long getAppliedIndex() {
    return stateMachine.getAppliedIndex();
  }

  @Override
  public void setHostVerifier(Predicate<HostStatus> verifier) {
    hostVerifier = verifier;
  }

  @Override
  public void setCorruptionListener(IntConsumer listener) {
    corruptionListener = listener;
  }

  @Override
  public SecondPieces getSecondPieces() {
    return secondPieces;
  }

  private void announceCorruption(List<PieceReport> reports) {
    for (PieceReport report : reports) {
      if (report.getCorrupt()) {
        corruptionListener.accept(report.getHostId());
      }
    }
  }

  @Override
  public long computeUncheckedMask(ChunkRecord record) {
    HostStatusTable hosts = getHostTable();
    return new ChunkLocations(record)
        .selectPieces(hostId -> !hostVerifier.test(hosts.getStatus(hostId)));
  }

  @Override
  public HostStatusTable getHostTable() {
    return stateMachine.getHostTable();
  }

  @Override
  public Duration getOldestDownloadAge() {
    return epochLeases.getOldestDownloadAge();
  }

  CompletableFuture<Empty> renewEpochLease(EpochLease lease) {
    return awaitReadIndex()
        .thenApply(_ -> {
          epochLeases.renewLease(lease);
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public long getWriteEpoch() {
    return stateMachine.getWriteEpoch();
  }

  /** Returns the records fetched from this replica's store since it was opened, by purpose. */
  public Map<String, Long> getReadCounts() {
    return stateMachine.getStore().getReadCounts();
  }

  void recordReadCounts() {
    stateMachine.recordReadCounts();
  }

  @Override
  public List<@Nullable ChunkRecord> readChunks(ReadPurpose purpose, int[] chunkIndexes) {
    List<@Nullable ChunkRecord> records =
        new ShardRows(stateMachine.getStore(), purpose).findChunks(chunkIndexes);
    if (purpose == ReadPurpose.REPAIR) {
      recordReadCounts();
    }
    return records;
  }

  @Override
  public ShardCounters readCounters(ReadPurpose purpose) {
    return new ShardRows(stateMachine.getStore(), purpose).readCounters();
  }

  @Override
  public void scanChunks(ReadPurpose purpose, int firstChunkIndex, ChunkVisitor visitor) {
    new ShardRows(stateMachine.getStore(), purpose).scanChunks(firstChunkIndex, visitor);
  }

  @Override
  public void scanMarkedChunks(ReadPurpose purpose, int firstChunkIndex, ChunkVisitor visitor) {
    try (StoreSnapshot snapshot = stateMachine.getStore().openSnapshot()) {
      new ShardRows(snapshot, purpose).scanMarkedChunks(firstChunkIndex, visitor);
    }
  }

  @Override
  public CompletableFuture<List<RepairResult>> commitRepairs(List<RepairCommit> commits) {
    commits.forEach(commit -> announceCorruption(commit.getReportsList()));
    var repairs = CommitRepairs.newBuilder().addAllCommits(commits);
    if (getFeatureLevel() >= FeatureLevels.LEVEL_2) {
      repairs.setCompletedHealth(PieceCommands.computeCompletedHealth(stateMachine.getConfig()));
    }
    var command = ShardCommand.newBuilder().setCommitRepairs(repairs);
    return synchronizeWithWriter(
            commits.stream()
                .flatMap(commit ->
                    Stream.concat(
                        commit.getReplacementsList().stream().map(PieceReplacement::getPiece),
                        commit.getRecoding().getNewChunk().getPiecesList().stream())),
            FeatureLevels.LEVEL_1)
        .thenCompose(_ -> batcher.proposeCommand(command))
        .thenApply(result -> ((CommandResult.Repairs) result).results());
  }

  @Override
  public CompletableFuture<Void> reportPieces(List<PieceReport> reports) {
    announceCorruption(reports);
    return batcher
        .proposeCommand(
            ShardCommand.newBuilder()
                .setReportPieces(ReportPiecesRequest.newBuilder().addAllReports(reports)))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Long> advanceWriteEpoch() {
    return updateEpochs(UpdateEpochs.newBuilder().setAdvanceWriteEpoch(true))
        .thenApply(CommandResult.Epochs::writeEpoch);
  }

  @Override
  public CompletableFuture<Long> fenceEpochs(long minimumEpoch) {
    return updateEpochs(
            UpdateEpochs.newBuilder().setMinimumEpoch(epochLeases.limitFence(minimumEpoch)))
        .thenApply(CommandResult.Epochs::minimumEpoch);
  }

  private CompletableFuture<CommandResult.Epochs> updateEpochs(UpdateEpochs.Builder update) {
    return batcher
        .proposeCommand(ShardCommand.newBuilder().setUpdateEpochs(update))
        .thenApply(CommandResult.Epochs.class::cast);
  }

  public CompletableFuture<PutFilesResponse> putFiles(PutFilesRequest request) {
    return proposeWrite(
            request.getHeader(),
            ShardCommand.newBuilder().setPutFiles(request),
            request.getFilesList().stream().flatMap(file -> file.getChunksList().stream()))
        .thenApply(result ->
            PutFilesResponse.newBuilder()
                .addAllErrors(result.getFileErrorsList())
                .addAllModifiedAtMs(result.getModifiedAtMsList())
                .addAllSavedFiles(result.getSavedFilesList())
                .build());
  }

  public CompletableFuture<DeleteFilesResponse> deleteFiles(DeleteFilesRequest request) {
    return new DeletionSteps(this)
        .deleteLastKeys(request, request.getKeysCount(), DeleteFilesResponse.newBuilder());
  }

  CompletableFuture<UpdateAttributesResponse> updateAttributes(UpdateAttributesRequest request) {
    return proposeWrite(
            request.getHeader(),
            ShardCommand.newBuilder().setUpdateAttributes(request),
            Stream.empty())
        .thenApply(result ->
            UpdateAttributesResponse.newBuilder()
                .setModifiedAtMs(result.getModifiedAtMsCount() == 0 ? 0 : result.getModifiedAtMs(0))
                .build());
  }

  CompletableFuture<Empty> closeSubscriber(RequestHeader header) {
    return discardResult(
        proposeWrite(header, ShardCommand.newBuilder().setCloseSubscriber(header), Stream.empty()));
  }

  public CompletableFuture<Empty> beginUpload(BeginUploadRequest request) {
    return discardResult(
        proposeWrite(
            request.getHeader(),
            ShardCommand.newBuilder().setBeginUpload(request),
            Stream.empty()));
  }

  public CompletableFuture<Empty> appendChunks(AppendChunksRequest request) {
    return discardResult(
        proposeWrite(
            request.getUpload().getHeader(),
            ShardCommand.newBuilder().setAppendChunks(request),
            request.getChunksList().stream()));
  }

  public CompletableFuture<FileInfo> completeUpload(CompleteUploadRequest request) {
    return proposeWrite(
            request.getUpload().getHeader(),
            ShardCommand.newBuilder().setCompleteUpload(request),
            Stream.empty())
        .thenApply(WriteResult::getSavedFile);
  }

  public CompletableFuture<Empty> abortUpload(UploadRequest request) {
    return discardResult(
        proposeWrite(
            request.getHeader(),
            ShardCommand.newBuilder().setAbortUpload(request),
            Stream.empty()));
  }

  /** Starts purging deleted chunks, one command at a time, unless that is in progress. */
  public void purgeDeletedChunks() {
    if (stateMachine.hasDeletedChunks() && purging.compareAndSet(false, true)) {
      var _ =
          batcher
              .proposeCommand(
                  ShardCommand.newBuilder()
                      .setMaxRemovedChunks(ChunkDeletion.MAX_STEP_CHUNKS)
                      .setPurgeChunks(Empty.getDefaultInstance()))
              .whenComplete((_, error) -> {
                purging.set(false);
                if (error == null) {
                  purgeDeletedChunks();
                }
              });
    }
  }

  /** Commits one step of {@link UsageTable#countFiles}, or returns false if none is needed. */
  boolean countOlderFiles() {
    if (!isLeader() || !stateMachine.hasUncountedFiles()) {
      return false;
    }
    Rpcs.await(
        batcher.proposeCommand(
            ShardCommand.newBuilder().setCountFiles(Empty.getDefaultInstance())));
    return true;
  }

  /** Proposes a command with this leader's time. */
  CompletableFuture<CommandResult> proposeTimedCommand(ShardCommand.Builder command) {
    return batcher.proposeCommand(
        command
            .setProposedAtMs(clock.millis())
            .setClockReading(
                ClockReading.newBuilder()
                    .setLeaderTerm(stateMachine.getLeaderTerm())
                    .setMonotonicMs(TimeUnit.NANOSECONDS.toMillis(ticker.read()))));
  }

  /** Proposes a reading for {@link ShardClock}, once that has started. Does not wait. */
  void advanceClock() {
    if (isLeader() && stateMachine.isClockStarted()) {
      var _ =
          proposeTimedCommand(
              ShardCommand.newBuilder().setAdvanceClock(Empty.getDefaultInstance()));
    }
  }

  /** Proposes a client's command that replicas below feature level 4 could not apply. */
  CompletableFuture<Empty> proposeLevel4Write(RequestHeader header, ShardCommand.Builder command) {
    if (getFeatureLevel() < FeatureLevels.LEVEL_4) {
      throw Status.UNAVAILABLE
          .withDescription(
              "%s needs feature level 4, but shard %d has level %d"
                  .formatted(command.getOperationCase(), getShardId(), getFeatureLevel()))
          .asRuntimeException();
    }
    return discardResult(proposeWrite(header, command, Stream.empty()));
  }

  /** Aborts uploads that have been idle for their timeout. */
  CompletableFuture<Void> expireUploads() {
    long timeMs = clock.millis();
    List<CompletableFuture<?>> expiries = new ArrayList<>();
    new ShardRows(stateMachine.getStore(), ReadPurpose.MAINTENANCE)
        .scanRows(
            ShardKeys.UPLOADS,
            ShardKeys.UPLOADS,
            UploadRow.parser(),
            (_, row) -> {
              Duration timeout =
                  row.getUpload().getMultipart() ? MULTIPART_IDLE_TIMEOUT : SINGLE_PUT_IDLE_TIMEOUT;
              if (timeMs - row.getActiveAtMs() >= timeout.toMillis()) {
                expiries.add(proposeExpiry(row));
              }
              return expiries.size() < MAX_EXPIRIES_PER_CALL;
            });
    return CompletableFuture.allOf(expiries.toArray(CompletableFuture<?>[]::new));
  }

  CompletableFuture<CommandResult> proposeExpiry(UploadRow row) {
    var upload =
        UploadRequest.newBuilder()
            .setHeader(
                RequestHeader.newBuilder()
                    .setSubscriberId(row.getSubscriberId())
                    .setRequestId(Rpcs.newRequestId()))
            .setKey(row.getUpload().getInfo().getKey())
            .setUploadId(row.getUpload().getUploadId());
    return proposeTimedCommand(
        ShardCommand.newBuilder()
            .setMaxRemovedChunks(ChunkDeletion.MAX_STEP_CHUNKS)
            .setExpireUpload(
                ExpireUpload.newBuilder().setUpload(upload).setActiveAtMs(row.getActiveAtMs())));
  }

  /**
   * A retry joins the write that is still pending under its request id. Replicating it again would
   * add load to a shard that is already too slow, until no attempt finishes before its timeout.
   */
  CompletableFuture<WriteResult> proposeWrite(
      RequestHeader header, ShardCommand.Builder command, Stream<NewChunk> chunks) {
    ByteString requestId = header.getRequestId();
    var start = new CompletableFuture<ShardCommand.Builder>();
    CompletableFuture<WriteResult> write =
        start
            .thenCompose(started -> replicateWrite(header, started, chunks))
            .whenComplete((_, _) -> {
              var _ = pendingWrites.remove(requestId);
            });
    CompletableFuture<WriteResult> pending = pendingWrites.putIfAbsent(requestId, write);
    if (pending != null) {
      return pending;
    }
    start.complete(command);
    return write;
  }

  private CompletableFuture<WriteResult> replicateWrite(
      RequestHeader header, ShardCommand.Builder command, Stream<NewChunk> chunks) {
    List<NewChunk> newChunks = chunks.toList();
    return synchronizeWithWriter(
            newChunks.stream().flatMap(chunk -> chunk.getPiecesList().stream()),
            newChunks.stream()
                .mapToInt(ChunkCodeRules::getRequiredLevel)
                .reduce(OwnerTable.getRequiredLevel(header), Math::max))
        .thenCompose(_ ->
            proposeTimedCommand(
                command
                    .setMaxRemovedChunks(ChunkDeletion.MAX_STEP_CHUNKS)
                    .setMinUploadPieces(stateMachine.getConfig().minUploadPieces())))
        .thenApply(commandResult -> {
          WriteResult result = ((CommandResult.ClientWrite) commandResult).result();
          if (!result.getError().isEmpty()) {
            throw RejectedRequestException.createStatusException(result.getError());
          }
          return result;
        });
  }

  private static CompletableFuture<Empty> discardResult(CompletableFuture<WriteResult> write) {
    return write.thenApply(_ -> Empty.getDefaultInstance());
  }

  /** The writer's view of the hosts and the feature level may be ahead of this shard's. */
  private CompletableFuture<Void> synchronizeWithWriter(
      Stream<StoredPiece> pieces, int requiredLevel) {
    HostStatusTable hosts = getHostTable();
    List<StoredPiece> unmatched = pieces.filter(piece -> !hosts.isConfirmedLive(piece)).toList();
    if (unmatched.isEmpty() && requiredLevel <= getFeatureLevel()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!log.isLeader()) {
      return CompletableFuture.failedFuture(
          Status.UNAVAILABLE
              .withDescription("this replica is not the leader of shard " + getShardId())
              .asRuntimeException());
    }
    return cluster.fetchSnapshot(unmatched).thenCompose(this::synchronizeHosts);
  }

  /** Completes once this shard has applied the host events and the feature level of snapshot. */
  public CompletableFuture<Void> synchronizeHosts(ClusterSnapshot snapshot) {
    clusterFeatureLevel.accumulateAndGet(snapshot.getFeatureLevel(), Math::max);
    long eventSequence = snapshot.getHostEventSequence();
    if (eventSequence <= getHostTable().getEventSequence()
        && snapshot.getFeatureLevel() <= getFeatureLevel()) {
      return CompletableFuture.completedFuture(null);
    }
    var command = new CompletableFuture<UpdateHostStatuses.Builder>();
    CompletableFuture<Void> update = command.thenCompose(this::proposeHostUpdate);
    synchronized (this) {
      if (!hostUpdate.isDone()
          && eventSequence <= hostUpdateSnapshot.getHostEventSequence()
          && snapshot.getFeatureLevel() <= hostUpdateSnapshot.getFeatureLevel()) {
        return hostUpdate;
      }
      hostUpdate = update;
      hostUpdateSnapshot = snapshot;
    }
    command.complete(getHostTable().computeUpdate(snapshot));
    return update;
  }

  /**
   * Replicates statuses, which must hold, once, every host that changed after the applied sequence
   * and up to eventSequence. A sequence that is not ahead is ignored. It is for a shard without a
   * cluster group, which runs at the highest feature level.
   */
  public CompletableFuture<Void> proposeHostStatuses(
      long eventSequence, List<HostStatus> statuses) {
    clusterFeatureLevel.set(FeatureLevels.getSupportedLevel());
    return proposeHostUpdate(
        UpdateHostStatuses.newBuilder().setEventSequence(eventSequence).addAllStatuses(statuses));
  }

  private CompletableFuture<Void> proposeHostUpdate(UpdateHostStatuses.Builder update) {
    return batcher
        .proposeCommand(ShardCommand.newBuilder().setUpdateHostStatuses(update))
        .thenAccept(_ -> {});
  }

  /** Recounts some chunks whose hosts changed provider, and returns whether more remain. */
  public boolean recountProviders() {
    return DomainRecount.recountBatch(stateMachine);
  }

  /** Recounts this replica's health from its tables, and compares it with the cache. */
  public ShardCheck checkShard() {
    return ShardChecker.checkShard(stateMachine);
  }

  /** Completes once reads of the returned state are linearizable. */
  CompletableFuture<ShardStateMachine> fetchCurrentState() {
    return awaitReadIndex().thenApply(_ -> stateMachine);
  }

  /** Blocks until reads of the returned state are linearizable. */
  ShardStateMachine awaitCurrentState() {
    Rpcs.await(awaitReadIndex());
    return stateMachine;
  }
}
