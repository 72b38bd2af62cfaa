package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.GrantsEndedEvent;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;

/** Checks that repair never goes 30 s without a commit while it has work and the means to do it. */
final class StallCheck implements EventHandler {
  private static final long MAX_STALL_NANOS = 30 * Times.SECOND;

  private final ClusterModel model;
  private final Reachability reachability;
  private final Findings findings;
  private long stallStart = Times.NEVER;
  private long maxStallNanos;
  private boolean stallReported;

  /** A chunk that is retried at once waits too briefly for a sample to see it. */
  private boolean attemptFailed;

  StallCheck(ClusterModel model, Reachability reachability, Findings findings) {
    this.model = model;
    this.findings = findings;
    this.reachability = reachability;
  }

  double getMaxStallSeconds() {
    return Times.toSeconds(maxStallNanos);
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof GrantsEndedEvent ended) {
      attemptFailed |= !ended.getOutcomesList().stream().allMatch(GrantCheck::impliesCommit);
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (!Replacement.listReplacements(shard, change.getPiecesReplaced()).stream()
        .allMatch(Replacement::isCollection)) {
      resetStall(time);
    }
  }

  @Override
  public void sampleState(long time) {
    boolean waiting =
        model.totals.countWaitingChunks() > 0 || (attemptFailed && model.totals.backlogCount > 0);
    if (!waiting || !reachability.canRepair(time) || isBlocked(time)) {
      resetStall(Times.NEVER);
      return;
    }
    findings.countChecks(Rule.NO_STALL, 1);
    stallStart = Math.min(stallStart, time);
    maxStallNanos = Math.max(maxStallNanos, time - stallStart);
    if (time - stallStart >= MAX_STALL_NANOS && !stallReported) {
      stallReported = true;
      findings.addViolation(
          Rule.NO_STALL,
          "no repair was committed for %s s while %d chunks needed repair, of which %d were waiting",
          Times.toSeconds(time - stallStart),
          model.totals.backlogCount,
          model.totals.countWaitingChunks());
    }
  }

  private void resetStall(long start) {
    stallStart = start;
    stallReported = false;
    attemptFailed = false;
  }

  /** Returns whether no host can accept a piece of any of the least healthy chunks. */
  private boolean isBlocked(long time) {
    int totalPieces = model.parameters.getTotalPieces();
    if (countTargets(createTargetPredicate(true, time))
        .values()
        .intStream()
        .allMatch(count -> count > totalPieces)) {
      return false;
    }
    List<ChunkModel> backlog =
        model.listCommittedChunks().filter(chunk -> chunk.needsRepair).toList();
    int minimum = backlog.stream().mapToInt(chunk -> chunk.recordedHealth).min().orElse(0);
    Predicate<ShardHost> isTarget =
        createTargetPredicate(minimum >= model.parameters.getMinUploadPieces(), time);
    Int2IntOpenHashMap targetCounts = countTargets(isTarget);
    return backlog.stream()
        .filter(chunk -> chunk.recordedHealth == minimum)
        .allMatch(chunk -> chunk.countHolders(isTarget) >= targetCounts.get(chunk.shardId));
  }

  private Predicate<ShardHost> createTargetPredicate(boolean routine, long time) {
    var reachableProcesses = new HashMap<String, Boolean>();
    return host ->
        host.acceptsRepair(routine)
            && reachableProcesses.computeIfAbsent(
                host.host.processName, name -> reachability.isReachableByWorkers(name, time));
  }

  /** Returns the counts by shard id, up to total_pieces + 1. */
  private Int2IntOpenHashMap countTargets(Predicate<ShardHost> isTarget) {
    long maxCount = model.parameters.getTotalPieces() + 1L;
    var targetCounts = new Int2IntOpenHashMap();
    for (ShardModel shard : model.listShards()) {
      targetCounts.put(
          shard.id, (int) shard.hosts.values().stream().filter(isTarget).limit(maxCount).count());
    }
    return targetCounts;
  }
}
