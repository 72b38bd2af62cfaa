package io.wimbrel.metadata.repair;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.wimbrel.health.RepairSchedule;
import io.wimbrel.metadata.recode.Recoder;
import io.wimbrel.metadata.repair.RepairLeases.Lease;
import io.wimbrel.metadata.shard.ChunkRules;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.ShardListener;
import io.wimbrel.metadata.shard.SpreadRules;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.AttemptReport;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import io.wimbrel.protocol.v1.RenewLeasesResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the scheduler and the workers for one shard replica while it leads. Thread-safe, and
 * deterministic given the order of calls and the clock. Calls fail with UNAVAILABLE on a follower.
 */
public final class RepairCoordinator {
  /** Checks, from this process, pieces that a worker could not reach. Must not block. */
  @FunctionalInterface
  public interface SourceChecker {
    void checkSources(int chunkIndex, ChunkRecord record, long suspectMask);
  }

  /** The state of one Raft term as leader. */
  private record Leadership(
      ChunkMarks marks,
      BlockedChunks blocked,
      SchedulerSession session,
      RepairLeases leases,
      ReadGate gate,
      UndecodableChunks undecodable,
      SpreadMoves moves) {
    /** Forgets the failures of a chunk that made progress or was deleted. */
    void removeFailures(RepairSchedule health, int chunkIndex) {
      blocked.removeChunk(health, chunkIndex);
      undecodable.removeChunk(health, chunkIndex);
    }
  }

  /** A chunk is blocked once this many of its attempts have begun and sent no report. */
  private static final int BLOCKING_BEGIN_COUNT = 3;

  /** Failure detection explains a failure within this time. A later failure blocks the chunk. */
  private static final long DETECTION_NANOS = Duration.ofSeconds(8).toNanos();

  /** For this long after a committed repair, targets are assumed to exist. */
  private static final long CAPACITY_EVIDENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Shard shard;
  private final ClusterConfig config;
  private final LongSupplier clock;
  private final AlertRegistry alerts;
  private final SourceChecker sourceChecker;
  private final AbsenceTimer absenceTimer;
  private final Recoder recoder;
  private AcceptingHosts acceptingHosts = new AcceptingHosts(HostStatusTable.EMPTY);
  private volatile SpreadMoves.Limits spreadLimits;
  private boolean hostsChanged;
  private long lastCommitNanos;
  private volatile @Nullable Leadership leadership;

  /** Registers with shard. The clock returns monotonic nanoseconds. */
  public RepairCoordinator(
      Shard shard,
      ClusterConfig config,
      LongSupplier clock,
      AlertRegistry alerts,
      SourceChecker sourceChecker) {
    this.shard = shard;
    this.config = config;
    this.clock = clock;
    this.alerts = alerts;
    this.sourceChecker = sourceChecker;
    spreadLimits = SpreadMoves.Limits.fromHosts(config, HostStatusTable.EMPTY);
    lastCommitNanos = clock.getAsLong() - CAPACITY_EVIDENCE_NANOS;
    absenceTimer =
        new AbsenceTimer(
            Duration.ofSeconds(Math.min(config.hostReturnTimeoutS(), config.hostExpiryS())));
    recoder = new Recoder(shard, config, clock);
    shard.addListener(new Listener());
  }

  public Recoder getRecoder() {
    return recoder;
  }

  public PollShardResponse pollShard(PollShardRequest request) {
    return shard.updateSchedule(health -> {
      Leadership current = requireLeadership(health);
      current.moves().refreshState(health, clock.getAsLong());
      current.undecodable().refreshState(health, clock.getAsLong());
      return request.getTerm() == 0
          ? PollShardResponse.getDefaultInstance()
          : current
              .session()
              .handlePoll(
                  health, request, shard.getHostTable().getEventSequence(), clock.getAsLong());
    });
  }

  /**
   * Returns the hosts for a {@link CapacityCheck}: none unless hosts are few and no repair
   * succeeds.
   */
  int[] listHostsToCheck() {
    return shard.updateSchedule(health -> {
      requireLeadership(health);
      return clock.getAsLong() - lastCommitNanos >= CAPACITY_EVIDENCE_NANOS
          ? acceptingHosts.listScarceHostIds(CapacityCheck.MAX_HOST_COUNT)
          : new int[0];
    });
  }

  /** Reads a record only for the first attempt of a repair, and none for a refused grant. */
  public BeginRepairsResponse beginRepairs(BeginRepairsRequest request, RefusingHosts refusing) {
    if (request.getChunkIndexesCount() != request.getGrantedHealthsCount()) {
      throw new IllegalArgumentException(
          "chunk_indexes has %d entries, but granted_healths has %d"
              .formatted(request.getChunkIndexesCount(), request.getGrantedHealthsCount()));
    }
    // The store is read without the lock, so that a slow read delays neither apply nor polls.
    Int2ObjectMap<Lease> leases = new Int2ObjectOpenHashMap<>();
    int[] readIndexes =
        shard.updateSchedule(health -> openLeases(health, request, refusing, leases));
    List<@Nullable ChunkRecord> records = shard.readChunks(ReadPurpose.REPAIR, readIndexes);
    List<BegunRepair.Builder> repairs =
        shard.updateSchedule(health -> {
          for (int i = 0; i < readIndexes.length; i++) {
            Lease lease = leases.get(readIndexes[i]);
            // A change that was applied during the read has already set a newer record.
            if (lease.record == null) {
              lease.record = records.get(i);
            }
          }
          Leadership current = requireLeadership(health);
          return request.getChunkIndexesList().stream()
              .mapToInt(Integer::intValue)
              .mapToObj(index -> admitRepair(health, current, index, leases.get(index)))
              .toList();
        });
    HostStatusTable hosts = shard.getHostTable();
    var response =
        BeginRepairsResponse.newBuilder().setEpoch(shard.getWriteEpoch()).setRecordsLeased(true);
    for (int i = 0; i < repairs.size(); i++) {
      BegunRepair.Builder repair =
          request.getGrantedHealths(i) == Healths.RECODING
              ? recoder.beginRecoding(request.getChunkIndexes(i))
              : repairs.get(i);
      response.addRepairs(addPieceMasks(repair, hosts));
    }
    return response.build();
  }

  /** Adds the leases of the repairable chunks to leases, and returns the indexes to read. */
  private int[] openLeases(
      RepairSchedule health,
      BeginRepairsRequest request,
      RefusingHosts refusing,
      Int2ObjectMap<Lease> leases) {
    Leadership current = requireLeadership(health);
    var readIndexes = new IntArrayList();
    for (int chunkIndex : selectRepairableChunks(health, request, refusing)) {
      Lease lease = current.leases().openLease(chunkIndex);
      leases.put(chunkIndex, lease);
      if (lease.record == null) {
        readIndexes.add(chunkIndex);
        current.gate().recordRead(clock.getAsLong());
      }
    }

    return readIndexes.toIntArray();
  }

  private int[] selectRepairableChunks(
      RepairSchedule health, BeginRepairsRequest request, RefusingHosts refusing) {
    BlockedChunks blocked = requireLeadership(health).blocked();
    var indexes = new IntArrayList();
    for (int i = 0; i < request.getChunkIndexesCount(); i++) {
      int chunkIndex = request.getChunkIndexes(i);
      int chunkHealth = RepairHealths.getWaitingHealth(health, chunkIndex);
      if (chunkHealth != Healths.NONE
          && request.getGrantedHealths(i) != Healths.RECODING
          && chunkHealth <= request.getGrantedHealths(i)
          && !blocked.isSuspended(chunkIndex)) {
        indexes.add(chunkIndex);
      }
    }
    for (int chunkIndex : acceptingHosts.findBlockedChunks(health, indexes.intStream(), config)) {
      blocked.suspendChunk(health, chunkIndex);
    }
    if (!refusing.equals(RefusingHosts.NONE)) {
      // These hosts may have space again before any host event, so a timer resumes the chunks.
      IntStream remaining = indexes.intStream().filter(index -> !blocked.isSuspended(index));
      for (int chunkIndex :
          acceptingHosts.excludeHosts(refusing).findBlockedChunks(health, remaining, config)) {
        blocked.suspendChunkUntilRetry(health, chunkIndex, clock.getAsLong());
      }
    }
    return indexes.intStream().filter(index -> !blocked.isSuspended(index)).toArray();
  }

  private BegunRepair.Builder admitRepair(
      RepairSchedule health, Leadership current, int chunkIndex, @Nullable Lease lease) {
    var repair =
        BegunRepair.newBuilder().setHealth(RepairHealths.getWaitingHealth(health, chunkIndex));
    if (repair.getHealth() == Healths.NONE) {
      return repair;
    }
    // A lease that left the table during the read has missed the changes since.
    if (lease == null || lease.record == null || lease != current.leases().findLease(chunkIndex)) {
      return repair.setBlocked(current.blocked().isSuspended(chunkIndex));
    }
    long nowNanos = clock.getAsLong();
    if (current.leases().isHeld(lease, nowNanos)) {
      return repair.setLeaseHeld(true);
    }
    repair
        .setRecord(
            shard
                .getSecondPieces()
                .addSources(lease.record, shard.getHostTable(), config.dataPieces()))
        .setFailureCount(lease.failureCount)
        .setExpiryCount(lease.expiryCount);
    // addPieceMasks derives the final draining_mask from these requested moves.
    repair.setDrainingMask(health.getRequestedMoves(chunkIndex));
    lease.recordBegin(nowNanos);
    if (lease.beginCount - lease.failureCount - lease.expiryCount >= BLOCKING_BEGIN_COUNT
        && health.getChunkHealth(chunkIndex) <= config.repairThreshold()) {
      current.blocked().addChunk(health, chunkIndex);
    }
    return repair;
  }

  private BegunRepair.Builder addPieceMasks(BegunRepair.Builder repair, HostStatusTable hosts) {
    ChunkRecord record = repair.getRecord();
    repair
        .setLiveMask(hosts.computeLiveMask(record))
        .setDrainingMask(
            hosts.computeDrainingMask(record)
                | SpreadMoves.selectPieces(
                    config, hosts, record, spreadLimits, repair.getDrainingMask()));
    if (repair.getDrainingMask() != 0) {
      repair.setUncheckedMask(
          shard.computeUncheckedMask(record)
              | new SpreadRules(hosts, config)
                  .selectNonRedundantPieces(
                      record, repair.getDrainingMask(), spreadLimits.requiredLevels()));
    }
    int maxPieces = ChunkRules.computeMaxPieces(config.totalPieces(), shard.getFeatureLevel());
    var order =
        new PieceIndexOrder(
            config.dataPieces(),
            maxPieces,
            hosts::getStatus,
            advanceAbsenceTimer(),
            SpreadMoves.selectDisplacedPieces(config, hosts, record, spreadLimits));
    return order.addPreferredIndexes(repair).addAllSpareIndexes(order.listSpareIndexes(repair));
  }

  private long advanceAbsenceTimer() {
    return absenceTimer.advanceTime(clock.getAsLong(), shard.getHostTable().getEventSequence());
  }

  /** Extends the leases of a worker's running repairs. Reads no record. */
  public RenewLeasesResponse renewLeases(RenewLeasesRequest request) {
    if (request.getChunkIndexesCount() != request.getChunkIdsCount()) {
      throw new IllegalArgumentException(
          "chunk_indexes has %d entries, but chunk_ids has %d"
              .formatted(request.getChunkIndexesCount(), request.getChunkIdsCount()));
    }
    return shard.updateSchedule(health -> {
      RepairLeases leases = requireLeadership(health).leases();
      RepairLeases.Renewal renewal = leases.beginRenewal(request.getWorkerId(), clock.getAsLong());
      for (int i = 0; i < request.getChunkIndexesCount(); i++) {
        int chunkIndex = request.getChunkIndexes(i);
        if (RepairHealths.getWaitingHealth(health, chunkIndex) != Healths.NONE) {
          leases.renewLease(chunkIndex, request.getChunkIds(i), renewal);
        }
      }
      var response = RenewLeasesResponse.newBuilder();
      request
          .getExpiredIndexesList()
          .forEach(index -> response.addObsolete(leases.findRecord(index) == null));
      return response.build();
    });
  }

  /** Replicates the attempts that change a record; the others cost no log entry and no read. */
  public CompletableFuture<CommitRepairsResponse> commitRepairs(CommitRepairsRequest received) {
    return commitRepairs(received, shard::commitRepairs);
  }

  /** As {@link #commitRepairs(CommitRepairsRequest)}, with committer for the shard's method. */
  CompletableFuture<CommitRepairsResponse> commitRepairs(
      CommitRepairsRequest received,
      Function<List<RepairCommit>, CompletableFuture<List<Shard.RepairResult>>> committer) {
    if (received.hasRenewal()) {
      renewLeases(received.getRenewal());
    }
    CommitRepairsRequest request =
        shard.updateSchedule(health -> removeObsoleteReplacements(health, received));
    List<RepairCommit> commits =
        request.getAttemptsList().stream()
            .map(AttemptReport::getCommit)
            .filter(RepairCoordinator::hasChanges)
            .toList();
    CompletableFuture<List<Shard.RepairResult>> committed =
        commits.isEmpty() ? CompletableFuture.completedFuture(List.of()) : committer.apply(commits);
    return committed.thenApply(
        results -> shard.updateSchedule(health -> finishAttempts(health, request, results)));
  }

  /** No replacement applies to a chunk whose pieces are all live, so its record is not read. */
  private CommitRepairsRequest removeObsoleteReplacements(
      RepairSchedule health, CommitRepairsRequest request) {
    CommitRepairsRequest.Builder builder = request.toBuilder();
    for (int i = 0; i < request.getAttemptsCount(); i++) {
      int chunkIndex = request.getAttempts(i).getCommit().getChunkIndex();
      if (chunkIndex >= 0
          && !health.needsRepair(chunkIndex)
          && !health.isMisplaced(chunkIndex)
          && health.getChunkHealth(chunkIndex) >= config.totalPieces()) {
        builder.getAttemptsBuilder(i).getCommitBuilder().clearReplacements();
      }
    }
    return builder.build();
  }

  private CommitRepairsResponse finishAttempts(
      RepairSchedule health, CommitRepairsRequest request, List<Shard.RepairResult> results) {
    Leadership current = requireLeadership(health);
    var response = CommitRepairsResponse.newBuilder();
    var remainingResults = results.iterator();
    for (AttemptReport attempt : request.getAttemptsList()) {
      RepairCommit commit = attempt.getCommit();
      int replacedCount = hasChanges(commit) ? remainingResults.next().replacedPieceCount() : 0;
      int chunkIndex = commit.getChunkIndex();
      if (replacedCount > 0) {
        lastCommitNanos = clock.getAsLong();
        current.removeFailures(health, chunkIndex);
        current.moves().recordCommit();
      }
      if (commit.hasRecoding()) {
        recoder.recordOutcome(replacedCount > 0);
      } else {
        updateLease(health, current, attempt, replacedCount > 0);
      }
      response
          .addReplacedPieceCounts(replacedCount)
          .addHealths(RepairHealths.getWaitingHealth(health, chunkIndex))
          .addBlocked(current.blocked().isBlocked(chunkIndex));
    }
    return response.build();
  }

  private void updateLease(
      RepairSchedule health, Leadership current, AttemptReport attempt, boolean replaced) {
    int chunkIndex = attempt.getCommit().getChunkIndex();
    Lease lease = current.leases().findLease(chunkIndex);
    if (lease == null || !lease.hasChunk(attempt.getCommit().getChunkId())) {
      return;
    }
    if (replaced) {
      lease.recordCommit(clock.getAsLong());
    }
    if (attempt.getInProgress()) {
      return;
    }
    lease.removeHolder();
    boolean waiting = RepairHealths.getWaitingHealth(health, chunkIndex) != Healths.NONE;
    if (attempt.getLeaseExpired()) {
      lease.expiryCount++;
    } else if (lease.committed) {
      current.leases().removeLease(chunkIndex);
      current.gate().recordRepair(!waiting);
    } else if (waiting) {
      recordFailure(health, current, attempt, lease);
    } else if (health.getChunkHealth(chunkIndex) > config.repairThreshold()) {
      // Returning hosts ended this repair. An unavailable chunk keeps its lease.
      current.leases().removeLease(chunkIndex);
    }
  }

  /** Acts on the evidence of an attempt that committed no piece of a waiting chunk. */
  private void recordFailure(
      RepairSchedule health, Leadership current, AttemptReport attempt, Lease lease) {
    int chunkIndex = attempt.getCommit().getChunkIndex();
    ChunkRecord record = requireNonNull(lease.record);
    long nowNanos = clock.getAsLong();
    lease.failureCount++;
    if (attempt.getTransportErrorMask() != 0) {
      sourceChecker.checkSources(chunkIndex, record, attempt.getTransportErrorMask());
    }
    // A chunk that depends on offline hosts is unavailable again until they serve another read.
    health.setReadable(chunkIndex, false);
    shard.getSecondPieces().removeChunk(record.getChunkId());
    if (attempt.getChecksumMismatch()
        && ++lease.mismatchCount >= UndecodableChunks.MAX_MISMATCH_COUNT) {
      current.undecodable().addChunk(health, chunkIndex, nowNanos);
    } else {
      current.moves().tryPostponeMove(health, shard.getHostTable(), chunkIndex, record, nowNanos);
    }
    if (RepairHealths.getWaitingHealth(health, chunkIndex) == Healths.NONE) {
      current.blocked().removeChunk(health, chunkIndex);
    } else if (attempt.getBlocked()) {
      current.blocked().suspendChunkUntilRetry(health, chunkIndex, nowNanos);
    } else if (nowNanos - lease.firstBeginNanos >= DETECTION_NANOS) {
      current.blocked().addChunk(health, chunkIndex);
    }
  }

  private static boolean hasChanges(RepairCommit commit) {
    return commit.getReplacementsCount() > 0
        || commit.getReportsCount() > 0
        || commit.getRecoding().hasNewChunk();
  }

  /** Returns those of the chunks that are blocked. */
  public ChunkIndexes getBlockedChunks(ChunkIndexes chunks) {
    List<Integer> blockedIndexes =
        shard.updateSchedule(health ->
            chunks.getChunkIndexesList().stream()
                .filter(requireLeadership(health).blocked()::isBlocked)
                .toList());
    return chunks.toBuilder().clearChunkIndexes().addAllChunkIndexes(blockedIndexes).build();
  }

  /** Returns the leader's state, updated for host events since the last call. */
  private Leadership requireLeadership(RepairSchedule health) {
    Leadership current = leadership;
    if (current == null || !shard.isLeader()) {
      throw Status.UNAVAILABLE
          .withDescription("not the leader of shard " + shard.getShardId())
          .asRuntimeException();
    }
    if (hostsChanged) {
      hostsChanged = false;
      spreadLimits = SpreadMoves.Limits.fromHosts(config, shard.getHostTable());
      AcceptingHosts previous = acceptingHosts;
      acceptingHosts = new AcceptingHosts(shard.getHostTable());
      current.blocked().resetRetryDelay();
      current.blocked().invalidateMinimum();
      if (!previous.containsAll(acceptingHosts)) {
        current.blocked().resumeAll(health);
        current.moves().resumeMoves(health);
      }
    }
    return current;
  }

  private final class Listener implements ShardListener {
    @Override
    public void startLeading(long term) {
      stopLeading();
      var marks = new ChunkMarks();
      var blocked = new BlockedChunks(marks, clock.getAsLong());
      var leases = new RepairLeases();
      var gate = new ReadGate(config, leases, marks);
      leadership =
          new Leadership(
              marks,
              blocked,
              new SchedulerSession(
                  term, marks, blocked, gate, recoder.getQueue(), config.minUploadPieces()),
              leases,
              gate,
              new UndecodableChunks(shard.getShardId(), alerts),
              new SpreadMoves(config));
      hostsChanged = true;
    }

    @Override
    public void stopLeading() {
      updateLeadership((health, current) -> {
        current.undecodable().removeAll(health);
        health.clearMarks();
        health.resumeMoves();
      });
      leadership = null;
    }

    @Override
    public void handleHostEvent(List<HostStatus> statuses) {
      hostsChanged = true;
      advanceAbsenceTimer();
    }

    @Override
    public void handleChunkUpdated(int chunkIndex, ChunkRecord record) {
      updateLeadership((_, current) -> current.leases().updateRecord(chunkIndex, record));
    }

    @Override
    public Map<Integer, ChunkRecord> findLeasedRecords(int[] chunkIndexes) {
      var records = new Int2ObjectOpenHashMap<ChunkRecord>();
      updateLeadership((_, current) -> {
        for (int chunkIndex : chunkIndexes) {
          ChunkRecord record = current.leases().findRecord(chunkIndex);
          if (record != null) {
            records.put(chunkIndex, record);
          }
        }
      });
      return records;
    }

    @Override
    public void handleChunksRemoved(int firstChunkIndex, int chunkCount) {
      updateLeadership((health, current) -> {
        for (int index = firstChunkIndex; index < firstChunkIndex + chunkCount; index++) {
          current.marks().removeChunk(index);
          current.leases().removeLease(index);
          current.removeFailures(health, index);
        }
      });
    }

    @Override
    public void handleBatchApplied(long appliedIndex) {
      updateLeadership((_, current) -> current.blocked().invalidateMinimum());
    }

    private void updateLeadership(BiConsumer<RepairSchedule, Leadership> update) {
      Leadership current = leadership;
      if (current != null) {
        shard.updateSchedule(health -> {
          update.accept(health, current);
          return current;
        });
      }
    }
  }
}
