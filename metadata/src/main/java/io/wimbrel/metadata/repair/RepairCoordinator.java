package io.wimbrel.metadata.repair;

import io.grpc.Status;
import io.wimbrel.health.RepairSchedule;
import io.wimbrel.metadata.shard.ChunkRules;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.ShardListener;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.RepairAttempt;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RepairRetry;
import io.wimbrel.protocol.v1.RetryRepairsRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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
      BegunRepairs begun,
      ClaimedChunks claims,
      UndecodableChunks undecodable,
      ProviderMoves moves) {
    /** Forgets the failures of a chunk that made progress or was deleted. */
    void removeFailures(RepairSchedule health, int chunkIndex) {
      begun.removeChunk(chunkIndex);
      blocked.removeChunk(health, chunkIndex);
      undecodable.removeChunk(health, chunkIndex);
    }
  }

  /** The grants of one request that begin with a read or without, and those that wait. */
  private record Selection(int[] readIndexes, IntSet reusedIndexes, IntSet claimedIndexes) {}

  /** A chunk that begins this often without a commit is blocked, unless its transfers are slow. */
  private static final int BLOCKING_BEGIN_COUNT = 3;

  /** For this long after a committed repair, targets are assumed to exist. */
  private static final long CAPACITY_EVIDENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Shard shard;
  private final ClusterConfig config;
  private final LongSupplier clock;
  private final AlertRegistry alerts;
  private final SourceChecker sourceChecker;
  private final AbsenceTimer absenceTimer;
  private AcceptingHosts acceptingHosts = new AcceptingHosts(HostStatusTable.EMPTY);
  private volatile int providerCap;
  private boolean hostsChanged;
  private long lastCommitNanos;
  private @Nullable Leadership leadership;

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
    lastCommitNanos = clock.getAsLong() - CAPACITY_EVIDENCE_NANOS;
    absenceTimer =
        new AbsenceTimer(
            Duration.ofSeconds(Math.min(config.hostReturnTimeoutS(), config.hostExpiryS())));
    shard.addListener(new Listener());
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

  /**
   * Reads one record per chunk, and none for a blocked or claimed chunk, an obsolete grant, or a
   * grant with a current record.
   */
  public BeginRepairsResponse beginRepairs(BeginRepairsRequest request, RefusingHosts refusing) {
    if (request.getChunkIndexesCount() != request.getGrantedHealthsCount()) {
      throw new IllegalArgumentException(
          "chunk_indexes has %d entries, but granted_healths has %d"
              .formatted(request.getChunkIndexesCount(), request.getGrantedHealthsCount()));
    }
    // The store is read without the lock, so that a slow read delays neither apply nor polls.
    Selection selection = shard.updateSchedule(health -> selectChunks(health, request, refusing));
    int[] readIndexes = selection.readIndexes();
    List<@Nullable ChunkRecord> records = shard.readChunks(ReadPurpose.REPAIR, readIndexes);
    var recordsByIndex = new Int2ObjectOpenHashMap<@Nullable ChunkRecord>(readIndexes.length);
    for (int i = 0; i < readIndexes.length; i++) {
      recordsByIndex.put(readIndexes[i], records.get(i));
    }
    selection
        .reusedIndexes()
        .forEach(index -> recordsByIndex.put(index, request.getGrantedRecordsOrThrow(index)));
    List<BegunRepair.Builder> repairs =
        shard.updateSchedule(health -> {
          Leadership current = requireLeadership(health);
          return request.getChunkIndexesList().stream()
              .mapToInt(Integer::intValue)
              .mapToObj(index ->
                  admitRepair(health, current, index, recordsByIndex.get(index))
                      .setRecordReused(selection.reusedIndexes().contains(index))
                      .setClaimed(selection.claimedIndexes().contains(index)))
              .toList();
        });
    HostStatusTable hosts = shard.getHostTable();
    var response = BeginRepairsResponse.newBuilder().setEpoch(shard.getWriteEpoch());
    repairs.forEach(repair -> response.addRepairs(addPieceMasks(repair, hosts)));
    return response.build();
  }

  private Selection selectChunks(
      RepairSchedule health, BeginRepairsRequest request, RefusingHosts refusing) {
    Leadership current = requireLeadership(health);
    long nowNanos = clock.getAsLong();
    if (request.hasClaims()) {
      current
          .claims()
          .replaceClaims(
              request.getWorkerId(), request.getClaims().getChunkIndexesList(), nowNanos);
    }
    current.claims().expireClaims(nowNanos);
    var readIndexes = new IntArrayList();
    var reusedIndexes = new IntOpenHashSet();
    var claimedIndexes = new IntOpenHashSet();
    for (int chunkIndex : selectRepairableChunks(health, request, refusing)) {
      if (request.getWorkerId() != 0 && current.claims().mayBeClaimed(chunkIndex, nowNanos)) {
        claimedIndexes.add(chunkIndex);
        continue;
      }
      ChunkRecord record = request.getGrantedRecordsMap().get(chunkIndex);
      boolean reused = record != null && isRecordCurrent(health, current, chunkIndex, record);
      (reused ? reusedIndexes : readIndexes).add(chunkIndex);
      if (current.begun().countBegin(chunkIndex) >= BLOCKING_BEGIN_COUNT
          && !request.getTimedOutIndexesList().contains(chunkIndex)
          && health.getChunkHealth(chunkIndex) <= config.repairThreshold()) {
        current.blocked().addChunk(health, chunkIndex);
      }
    }
    return new Selection(readIndexes.toIntArray(), reusedIndexes, claimedIndexes);
  }

  /** An outdated record of equal health is harmless, because each replacement is conditional. */
  private boolean isRecordCurrent(
      RepairSchedule health, Leadership current, int chunkIndex, ChunkRecord record) {
    return current.begun().containsChunk(chunkIndex, record.getChunkId())
        && Math.min(shard.getHostTable().computeHealth(record), config.totalPieces())
            == RepairHealths.getWaitingHealth(health, chunkIndex);
  }

  private int[] selectRepairableChunks(
      RepairSchedule health, BeginRepairsRequest request, RefusingHosts refusing) {
    BlockedChunks blocked = requireLeadership(health).blocked();
    var indexes = new IntArrayList();
    for (int i = 0; i < request.getChunkIndexesCount(); i++) {
      int chunkIndex = request.getChunkIndexes(i);
      int chunkHealth = RepairHealths.getWaitingHealth(health, chunkIndex);
      if (chunkHealth != Healths.NONE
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
      RepairSchedule health, Leadership current, int chunkIndex, @Nullable ChunkRecord record) {
    var repair =
        BegunRepair.newBuilder().setHealth(RepairHealths.getWaitingHealth(health, chunkIndex));
    if (repair.getHealth() == Healths.NONE) {
      return repair;
    }
    if (record != null) {
      current.begun().recordRead(chunkIndex, record.getChunkId());
      return repair.setRecord(record);
    }
    return repair.setBlocked(current.blocked().isSuspended(chunkIndex));
  }

  private BegunRepair.Builder addPieceMasks(BegunRepair.Builder repair, HostStatusTable hosts) {
    ChunkRecord record = repair.getRecord();
    repair
        .setLiveMask(hosts.computeLiveMask(record))
        .setDrainingMask(
            hosts.computeDrainingMask(record)
                | ProviderMoves.selectPieces(config, hosts, record, providerCap));
    if (repair.getDrainingMask() != 0) {
      repair.setUncheckedMask(shard.computeUncheckedMask(record));
    }
    int maxPieces = ChunkRules.computeMaxPieces(config.totalPieces(), shard.getFeatureLevel());
    var order =
        new PieceIndexOrder(
            config.dataPieces(), maxPieces, hosts::getStatus, advanceAbsenceTimer());
    return order.addPreferredIndexes(repair).addAllSpareIndexes(order.listSpareIndexes(repair));
  }

  private long advanceAbsenceTimer() {
    return absenceTimer.advanceTime(clock.getAsLong(), shard.getHostTable().getEventSequence());
  }

  /**
   * Decides which failed repairs make another attempt with the record that they hold. Reads no
   * record, so the number of attempts does not affect bounded_reads.
   */
  public BeginRepairsResponse retryRepairs(RetryRepairsRequest request) {
    var response = BeginRepairsResponse.newBuilder().setEpoch(shard.getWriteEpoch());
    return shard.updateSchedule(health -> {
      Leadership current = requireLeadership(health);
      Predicate<RepairRetry> isBegun =
          retry ->
              current.begun().containsChunk(retry.getChunkIndex(), retry.getRecord().getChunkId());
      List<RepairRetry> retries = request.getRetriesList().stream().filter(isBegun).toList();
      // A chunk that depends on offline hosts is unavailable again until they serve another read.
      retries.forEach(retry -> health.setReadable(retry.getChunkIndex(), false));
      retries.forEach(retry -> postponeFailedMove(health, current, retry));
      IntStream waitingIndexes =
          retries.stream()
              .mapToInt(RepairRetry::getChunkIndex)
              .filter(index -> RepairHealths.getWaitingHealth(health, index) != Healths.NONE);
      var blockedIndexes =
          new IntOpenHashSet(acceptingHosts.findBlockedChunks(health, waitingIndexes, config));
      for (RepairRetry retry : request.getRetriesList()) {
        int chunkIndex = retry.getChunkIndex();
        var repair =
            response
                .addRepairsBuilder()
                .setHealth(RepairHealths.getWaitingHealth(health, chunkIndex));
        if (!isBegun.test(retry)) {
          continue;
        }
        if (blockedIndexes.contains(chunkIndex)) {
          current.blocked().suspendChunk(health, chunkIndex);
          repair.setBlocked(true);
        } else {
          admitRetry(health, current, retry, repair);
        }
      }
      return response.build();
    });
  }

  private void postponeFailedMove(RepairSchedule health, Leadership current, RepairRetry retry) {
    int chunkIndex = retry.getChunkIndex();
    if ((retry.getReassignable() || current.blocked().isBlocked(chunkIndex))
        && current
            .moves()
            .tryPostponeMove(
                health, shard.getHostTable(), chunkIndex, retry.getRecord(), clock.getAsLong())) {
      current.blocked().removeChunk(health, chunkIndex);
    }
  }

  /** Adds the record to repair, unless the record is outdated. */
  private void admitRetry(
      RepairSchedule health, Leadership current, RepairRetry retry, BegunRepair.Builder repair) {
    int chunkIndex = retry.getChunkIndex();
    HostStatusTable hosts = shard.getHostTable();
    ChunkRecord record = retry.getRecord();
    for (PieceReport report : retry.getReportsList()) {
      record = ChunkRules.applyReport(hosts, record, report);
    }
    if (!isRecordCurrent(health, current, chunkIndex, record)) {
      return;
    }
    if (retry.getTransportErrorMask() != 0) {
      sourceChecker.checkSources(chunkIndex, record, retry.getTransportErrorMask());
    }
    if (retry.getReassignable()) {
      current.blocked().addChunk(health, chunkIndex);
    }
    addPieceMasks(repair.setRecord(record), hosts);
  }

  /** Replicates the attempts that change a record; the others cost no log entry and no read. */
  public CompletableFuture<CommitRepairsResponse> commitRepairs(CommitRepairsRequest received) {
    CommitRepairsRequest request =
        shard.updateSchedule(health -> removeObsoleteReplacements(health, received));
    List<RepairCommit> commits =
        request.getAttemptsList().stream()
            .map(RepairAttempt::getCommit)
            .filter(RepairCoordinator::hasChanges)
            .toList();
    CompletableFuture<List<Shard.RepairResult>> committed =
        commits.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : shard.commitRepairs(commits);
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
    for (RepairAttempt attempt : request.getAttemptsList()) {
      RepairCommit commit = attempt.getCommit();
      int replacedCount = hasChanges(commit) ? remainingResults.next().replacedPieceCount() : 0;
      int chunkIndex = commit.getChunkIndex();
      if (replacedCount > 0) {
        lastCommitNanos = clock.getAsLong();
        current.removeFailures(health, chunkIndex);
        current.moves().recordCommit();
      } else if (current.begun().containsChunk(chunkIndex, commit.getChunkId())) {
        recordFailure(health, current, attempt);
      }
      response
          .addReplacedPieceCounts(replacedCount)
          .addHealths(RepairHealths.getWaitingHealth(health, chunkIndex));
    }
    return response.build();
  }

  /** Records an attempt that committed no piece. */
  private void recordFailure(RepairSchedule health, Leadership current, RepairAttempt attempt) {
    int chunkIndex = attempt.getCommit().getChunkIndex();
    if (RepairHealths.getWaitingHealth(health, chunkIndex) == Healths.NONE) {
      // Returning hosts ended this repair, so it must not count against the chunk's next one.
      if (health.getChunkHealth(chunkIndex) > config.repairThreshold()) {
        current.begun().removeChunk(chunkIndex);
      }
    } else if (attempt.getChecksumMismatch()) {
      if (current.begun().countMismatch(chunkIndex) >= UndecodableChunks.MAX_MISMATCH_COUNT) {
        current.undecodable().addChunk(health, chunkIndex, clock.getAsLong());
        current.blocked().removeChunk(health, chunkIndex);
      }
    } else if (attempt.getBlocked()) {
      current.blocked().suspendChunkUntilRetry(health, chunkIndex, clock.getAsLong());
    }
  }

  private static boolean hasChanges(RepairCommit commit) {
    return commit.getReplacementsCount() > 0 || commit.getReportsCount() > 0;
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
      providerCap = health.getProviderSpread().attainableCap();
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
      leadership =
          new Leadership(
              marks,
              blocked,
              new SchedulerSession(term, marks, blocked),
              new BegunRepairs(),
              new ClaimedChunks(clock.getAsLong()),
              new UndecodableChunks(shard.getShardId(), alerts),
              new ProviderMoves(config));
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
    public void handleChunksRemoved(int firstChunkIndex, int chunkCount) {
      updateLeadership((health, current) -> {
        for (int index = firstChunkIndex; index < firstChunkIndex + chunkCount; index++) {
          current.marks().removeChunk(index);
          current.claims().removeDeletedChunk(index);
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
