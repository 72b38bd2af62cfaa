package io.wimbrel.metadata.maintenance.audit;

import com.google.common.collect.Lists;
import com.google.common.collect.MinMaxPriorityQueue;
import com.google.common.primitives.Ints;
import io.wimbrel.health.ChunkHealth;
import io.wimbrel.health.HealthView;
import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceChecker.Verdict;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.maintenance.recheck.HostRechecks;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceReport;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one random frame of a suspect host's piece of each chunk whose safety may depend on it,
 * least healthy first, and marks the bad pieces. A quarantine would cost the host's valid pieces
 * too, so the samples count toward one only if the sweep cannot finish soon. See
 * journal/suspect-host-checks.md. Confined to one thread.
 */
public final class WorstChunkChecks {
  /** Each sweep reads the host's list in the host index. */
  private static final int MAX_SWEEPS_PER_STEP = 4;

  private static final int MAX_SWEEP_CHUNK_COUNT = 1024;

  /** Per host and incident. So many samples quarantine a host with 1% of its pieces corrupt. */
  private static final int MAX_CHECKED_CHUNK_COUNT = 8 * MAX_SWEEP_CHUNK_COUNT;

  private static final Duration TARGET_SWEEP_DURATION = Duration.ofSeconds(10);

  private static final int CONCURRENT_READ_COUNT = 4;
  private static final int INDEX_PAGE_CHUNK_COUNT = 1 << 16;

  /** The result of some reads. Missing pieces are left to the host's listing. */
  public record Samples(int hostId, int answeredCount, List<PieceLocation> corruptPieces) {}

  /** Only the host's running sweep uses checkedIndexes. */
  private static final class Suspect {
    final IntSet checkedIndexes = new IntOpenHashSet();
    long sweepTimeNanos;

    Suspect(long nowNanos) {
      sweepTimeNanos = nowNanos;
    }
  }

  private final MaintenanceContext context;
  private final Shard shard;
  private final Consumer<Samples> listener;
  private final LongSupplier clockNanos;
  private final HostRechecks tasks;
  private final Map<Integer, Suspect> suspectsByHostId = new HashMap<>();

  /** The listener is called on any thread. */
  public WorstChunkChecks(
      MaintenanceContext context,
      Shard shard,
      Consumer<Samples> listener,
      LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    this.context = context;
    this.shard = shard;
    this.listener = listener;
    tasks = new HostRechecks(context, shard, true);
  }

  /** Starts the sweeps that are due. Waits for no host. */
  public void runStep() {
    long nowNanos = clockNanos.getAsLong();
    List<Integer> hostIds =
        context.cluster().getSnapshot().getHosts().stream()
            .filter(this::needsCheck)
            .map(host -> host.getStatus().getHostId())
            .toList();
    suspectsByHostId.keySet().retainAll(new IntOpenHashSet(hostIds));
    // A chunk above this health is safe without one suspect piece, even if the others are bad too.
    int maxHealth =
        Math.min(
            context.config().minUploadPieces() + hostIds.size() - 1,
            context.config().repairThreshold());
    if (hostIds.isEmpty()
        || !UnverifiedHosts.hasChunkBelow(
            shard.callLocked(HealthView::getHistogram), maxHealth + 1)) {
      return;
    }
    hostIds.forEach(hostId -> suspectsByHostId.computeIfAbsent(hostId, _ -> new Suspect(nowNanos)));
    suspectsByHostId.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue().sweepTimeNanos >= 0)
        .sorted(Comparator.comparingLong(entry -> entry.getValue().sweepTimeNanos - nowNanos))
        .limit(MAX_SWEEPS_PER_STEP)
        .forEachOrdered(entry -> {
          Suspect suspect = entry.getValue();
          suspect.sweepTimeNanos = nowNanos + HostAudit.SUSPECT_INTERVAL.toNanos();
          tasks.startTask(
              entry.getKey(), host -> sweepHost(host, suspect.checkedIndexes, maxHealth));
        });
  }

  /** The pieces of a host that is offline or quarantined do not count anyway. */
  private boolean needsCheck(@Nullable HostRecord host) {
    return host != null
        && HostConditions.isSuspect(host)
        && HostStatuses.isLive(host.getStatus())
        && shard.isLeader();
  }

  private void sweepHost(HostRecord host, IntSet checkedIndexes, int maxHealth) {
    int hostId = host.getStatus().getHostId();
    if (checkedIndexes.size() >= MAX_CHECKED_CHUNK_COUNT) {
      return;
    }
    List<Integer> chunkIndexes = listWorstChunks(hostId, checkedIndexes, maxHealth);
    var target = HostDeadline.startTimer(TARGET_SWEEP_DURATION, clockNanos);
    List<Samples> results = new ArrayList<>();
    for (List<Integer> batch : Lists.partition(chunkIndexes, CONCURRENT_READ_COUNT)) {
      if (!needsCheck(context.cluster().getSnapshot().findHost(hostId))) {
        return;
      }
      // An unanswered piece counts too, so that it cannot hide the others.
      checkedIndexes.addAll(batch);
      List<PieceLocation> pieces =
          PieceLocation.readHostPieces(shard, ReadPurpose.AUDIT, host, Ints.toArray(batch));
      pieces.removeIf(piece -> !piece.isLive());
      results.add(checkPieces(hostId, pieces));
      if (chunkIndexes.size() == MAX_SWEEP_CHUNK_COUNT || target.hasExpired()) {
        results.forEach(listener);
        results.clear();
      }
    }
  }

  private List<Integer> listWorstChunks(int hostId, IntSet excludedIndexes, int maxHealth) {
    int dataPieces = context.config().dataPieces();
    var worst =
        MinMaxPriorityQueue.orderedBy(Comparator.comparingInt(ChunkHealth::health))
            .maximumSize(MAX_SWEEP_CHUNK_COUNT)
            .<ChunkHealth>create();
    for (int firstIndex = 0; firstIndex >= 0; ) {
      int pageStart = firstIndex;
      firstIndex =
          shard.callLocked(health -> {
            int[] page = health.listHostChunks(hostId, pageStart, INDEX_PAGE_CHUNK_COUNT);
            for (int chunkIndex : page) {
              int chunkHealth = health.getChunkHealth(chunkIndex);
              if (chunkHealth >= dataPieces
                  && chunkHealth <= maxHealth
                  && !excludedIndexes.contains(chunkIndex)) {
                worst.add(new ChunkHealth(chunkIndex, chunkHealth));
              }
            }
            return page.length < INDEX_PAGE_CHUNK_COUNT ? -1 : page[page.length - 1] + 1;
          });
    }
    return worst.stream().sorted(worst.comparator()).map(ChunkHealth::chunkIndex).toList();
  }

  private Samples checkPieces(int hostId, List<PieceLocation> pieces) {
    var deadline = HostDeadline.startTimer(AuditVisit.READ_TIMEOUT);
    List<Verdict> verdicts =
        PieceChecker.awaitVerdicts(
            pieces,
            piece ->
                context.checker().checkRandomFrame(piece, PieceChecker.URGENT_PRIORITY, deadline));
    List<PieceReport> reports = new ArrayList<>();
    List<PieceLocation> corruptPieces = new ArrayList<>();
    for (int index = 0; index < pieces.size(); index++) {
      if (verdicts.get(index).isBad()) {
        reports.add(pieces.get(index).toReport(false));
      }
      if (verdicts.get(index) == Verdict.CORRUPT) {
        corruptPieces.add(pieces.get(index));
      }
    }
    PieceChecker.commitReports(shard, reports);
    return new Samples(
        hostId, verdicts.size() - Collections.frequency(verdicts, Verdict.UNKNOWN), corruptPieces);
  }
}
