package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.maintenance.PieceChecker.Verdict;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples pieces on every online host, once per round, in the shards that this node leads. Shards
 * get samples in proportion to their chunk counts, so the cluster's total does not depend on the
 * number of shards or nodes. Confined to one thread.
 */
final class Auditor {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);

  /** Any two minutes hold 18 samples of a host, which miss a 30% loss with probability 0.16%. */
  static final Duration ROUND_DURATION = Duration.ofSeconds(54);

  private static final int SAMPLES_PER_ROUND = 9;

  /** Consecutive visits with an unanswered read that count as one failed audit. */
  private static final int MAX_UNANSWERED_VISITS = 3;

  private static final int MAX_OPEN_VISITS = 1024;
  private static final int QUARANTINE_AUDIT_COUNT = 3;

  private record ShardSamples(
      ShardInventory inventory, AuditSampler sampler, double samplesPerHost) {}

  private record Visit(
      int hostId, List<PieceLocation> pieces, List<CompletableFuture<Verdict>> verdicts) {}

  private final MaintenanceContext context;
  private final List<ShardInventory> inventories;
  private final List<Visit> openVisits = new ArrayList<>();
  private final Int2IntOpenHashMap unansweredVisitCounts = new Int2IntOpenHashMap();

  /** Gives each host a fixed phase in the round, which differs between nodes. */
  private final int phaseSeed = ThreadLocalRandom.current().nextInt();

  private final Queue<Integer> remainingHostIds = new ArrayDeque<>();
  private List<ShardInventory> sampledInventories = List.of();
  private List<ShardSamples> samples = List.of();
  private long sampledChunkCount;
  private long roundStartNanos;

  /** A moving average over visits. When it is low, the fault is likely at this node. */
  private double answeredFraction = 1;

  Auditor(MaintenanceContext context, List<ShardInventory> inventories, long nowNanos) {
    this.context = context;
    this.inventories = inventories;
    roundStartNanos = nowNanos - ROUND_DURATION.toNanos();
  }

  /** Evaluates finished visits and starts those that are due. It does not wait for hosts. */
  void runAudits(long nowNanos) {
    finishVisits();
    if (remainingHostIds.isEmpty() && nowNanos - roundStartNanos >= ROUND_DURATION.toNanos()) {
      context.cluster().getSnapshot().getHosts().stream()
          .filter(host -> !host.getStatus().getRemoved())
          .map(host -> host.getStatus().getHostId())
          .sorted(Comparator.comparingLong(this::getPhaseNanos))
          .forEach(remainingHostIds::add);
      if (remainingHostIds.isEmpty()) {
        return;
      }
      unansweredVisitCounts
          .keySet()
          .removeIf((int hostId) -> context.cluster().getSnapshot().findHost(hostId) == null);
      roundStartNanos = nowNanos;
      sampledInventories = List.of();
      samples = List.of();
    }
    updateSamples();
    while (!remainingHostIds.isEmpty()
        && getPhaseNanos(remainingHostIds.element()) <= nowNanos - roundStartNanos
        && openVisits.size() < MAX_OPEN_VISITS) {
      HostRecord host = context.cluster().findReachableHost(remainingHostIds.remove());
      if (host != null) {
        startVisit(host);
      }
    }
  }

  /** Evaluates the visits whose reads have ended, and returns whether none remains open. */
  boolean finishVisits() {
    List<Visit> finished = new ArrayList<>();
    openVisits.removeIf(visit ->
        visit.verdicts.stream().allMatch(CompletableFuture::isDone) && finished.add(visit));
    finished.forEach(this::evaluateVisit);
    return openVisits.isEmpty();
  }

  private long getPhaseNanos(int hostId) {
    return Math.floorMod(
        HashCommon.murmurHash3((long) hostId + phaseSeed), ROUND_DURATION.toNanos());
  }

  /** Draws again in a new round, after a leader change, or when the shards have grown by half. */
  private void updateSamples() {
    List<ShardInventory> led =
        inventories.stream().filter(inventory -> inventory.getShard().isLeader()).toList();
    long ledChunkCount =
        led.stream().mapToLong(inventory -> inventory.getShard().countChunks()).sum();
    if (led.equals(sampledInventories) && ledChunkCount <= sampledChunkCount * 1.5) {
      return;
    }
    Set<Integer> ledIds =
        led.stream()
            .map(inventory -> inventory.getShard().getShardId())
            .collect(Collectors.toSet());
    // An unreachable shard counts as empty, which only adds samples.
    long totalChunkCount =
        ledChunkCount
            + IntStream.range(0, context.config().shardCount())
                .filter(shardId -> !ledIds.contains(shardId))
                .mapToObj(shardId -> context.cluster().countChunks(shardId).exceptionally(_ -> 0L))
                .toList()
                .stream()
                .mapToLong(Rpcs::await)
                .sum();
    int hostCount = context.cluster().listReachableHosts().size();
    List<ShardSamples> drawn = new ArrayList<>();
    for (ShardInventory inventory : led) {
      double share =
          Math.min(1, inventory.getShard().countChunks() / (double) Math.max(1, totalChunkCount));
      var sampler =
          new AuditSampler(
              inventory.getShard(),
              hostCount,
              (int) Math.ceil(SAMPLES_PER_ROUND * share),
              context.config().totalPieces());
      drawn.add(new ShardSamples(inventory, sampler, SAMPLES_PER_ROUND * share));
    }
    samples = drawn;
    sampledInventories = led;
    sampledChunkCount = ledChunkCount;
  }

  private void startVisit(HostRecord host) {
    List<PieceLocation> pieces = new ArrayList<>();
    double credit = ThreadLocalRandom.current().nextDouble();
    for (ShardSamples shard : samples) {
      credit += shard.samplesPerHost;
      int count = (int) credit;
      credit -= count;
      // Before reconciliation, a referenced piece may be in the trash through no fault of the host.
      if (count > 0 && shard.inventory.hasExaminedHost(host)) {
        pieces.addAll(shard.sampler.drawSamples(host, count));
      }
    }
    if (!pieces.isEmpty()) {
      openVisits.add(
          new Visit(
              host.getStatus().getHostId(),
              pieces,
              pieces.stream().map(context.checker()::checkRandomFrame).toList()));
    }
  }

  private void evaluateVisit(Visit visit) {
    boolean failed = false;
    boolean answered = true;
    for (int i = 0; i < visit.pieces.size(); i++) {
      PieceLocation piece = visit.pieces.get(i);
      Verdict verdict = visit.verdicts.get(i).join();
      answered &= verdict != Verdict.UNKNOWN;
      if (verdict == Verdict.BAD && piece.shard().isLeader() && piece.isStillRecorded()) {
        PieceChecker.commitReports(piece.shard(), List.of(piece.toReport(false)));
        failed = true;
      }
    }
    answeredFraction += 0.1 * ((answered ? 1 : 0) - answeredFraction);
    HostRecord host = context.cluster().findReachableHost(visit.hostId);
    if (answered || host == null || answeredFraction < 0.5) {
      unansweredVisitCounts.remove(visit.hostId);
    } else {
      failed |= unansweredVisitCounts.addTo(visit.hostId, 1) + 1 >= MAX_UNANSWERED_VISITS;
    }
    if (failed && host != null) {
      recordFailedAudit(host);
    }
  }

  /** Every shard leader reacts to the new count by checking the whole host. */
  private void recordFailedAudit(HostRecord host) {
    int count = host.getFailedAuditCount() + 1;
    var change =
        HostChange.newBuilder().setHostId(host.getStatus().getHostId()).setFailedAuditCount(count);
    if (count >= QUARANTINE_AUDIT_COUNT) {
      change.setQuarantined(true);
    }
    LOG.warn("Host {} failed audit number {}", change.getHostId(), count);
    context.cluster().updateHost(change.build());
  }
}
