package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantsEndedEvent;
import io.wimbrel.protocol.v1.GrantsReceivedEvent;
import io.wimbrel.protocol.v1.RepairsBegunEvent;
import io.wimbrel.protocol.v1.RepairsFinishedEvent;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.TermEndedEvent;
import io.wimbrel.protocol.v1.TermStartedEvent;
import io.wimbrel.testkit.history.HistoryEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which chunks are started, and compares the schedulers' grants with what workers received,
 * began and committed.
 */
final class GrantCheck implements EventHandler {
  /** A worker that accepts a grant later than this has not begun it at once. */
  private static final long MAX_DELIVERY_NANOS = 10 * Times.SECOND;

  private record GrantId(long term, long number) {
    @Override
    public String toString() {
      return "grant " + number + " of term " + term;
    }
  }

  private static final class GrantState {
    final long time;
    final String workerName;

    /** A higher term had started before the grant was issued. */
    final boolean superseded;

    /** Null if the chunk was deleted before the grant. */
    final @Nullable ChunkModel chunk;

    @Nullable ChunkModel begunChunk;
    boolean accepted;
    boolean finished;
    boolean withdrawn;

    GrantState(long time, String workerName, boolean superseded, @Nullable ChunkModel chunk) {
      this.time = time;
      this.workerName = workerName;
      this.superseded = superseded;
      this.chunk = chunk;
    }
  }

  private final ClusterModel model;
  private final Findings findings;
  private final Adoptions adoptions;
  private final Releases releases;
  private final Map<GrantId, GrantState> grants = new HashMap<>();
  private final Set<GrantState> activeGrants = new LinkedHashSet<>();
  private final Map<ChunkModel, GrantState> lastBegunGrants = new HashMap<>();
  private final Map<ChunkModel, Long> lastCommitTimes = new HashMap<>();
  private final Map<String, Long> outcomeCounts = new TreeMap<>();
  private final LongArrayList repairNanos = new LongArrayList();
  private long currentTerm;
  private int maxStartedCount;
  private long assumedCount;

  GrantCheck(ClusterModel model, Adoptions adoptions, Releases releases, Findings findings) {
    this.adoptions = adoptions;
    this.releases = releases;
    this.model = model;
    this.findings = findings;
  }

  long getCurrentTerm() {
    return currentTerm;
  }

  long getAssumedCount() {
    return assumedCount;
  }

  int getMaxStartedCount() {
    return maxStartedCount;
  }

  Map<String, Long> getOutcomeCounts() {
    return outcomeCounts;
  }

  @Nullable Double computeRepairP99Seconds() {
    long[] sorted = repairNanos.longStream().sorted().toArray();
    return sorted.length == 0
        ? null
        : Times.measureSeconds(0, sorted[(int) Math.ceil(0.99 * sorted.length) - 1]);
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    switch (event.message()) {
      case TermStartedEvent started -> startTerm(started.getTerm(), event.process());
      case TermEndedEvent ended when ended.getTerm() == currentTerm -> endActiveGrants();
      case ChunksGrantedEvent granted -> addGrants(granted, event.timeNanos());
      case GrantsReceivedEvent received -> receiveGrants(received, event);
      case RepairsBegunEvent begun -> beginRepairs(begun);
      case RepairsFinishedEvent finished -> finishRepairs(finished);
      case GrantsEndedEvent ended -> endGrants(ended);
      case ScenarioProcessFault _ when model.lostProcesses.contains(event.process()) ->
          grants.values().stream()
              .filter(grant -> !grant.finished && grant.workerName.equals(event.process()))
              .forEach(this::assumeRepair);
      default -> {}
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (change.hasChunkRecoded()) {
      lastCommitTimes.put(shard.getChunk(change.getChunkRecoded().getOldChunkId()), time);
    }
    for (Replacement replacement :
        Replacement.listReplacements(shard, change.getPiecesReplaced())) {
      ChunkModel chunk = replacement.chunk();
      if (adoptions.mayBeAdoption(replacement)) {
        // Reconciliation can propose a piece that a worker has stored and not yet committed. Only
        // a grant that precedes that write can then be the source of this commit.
        lastCommitTimes.merge(chunk, adoptions.getWorkerWriteTime(replacement), Math::max);
        continue;
      }
      if (replacement.countNewPieces() == 0) {
        lastCommitTimes.merge(chunk, releases.getWorkerReleaseTime(), Math::max);
        continue;
      }
      lastCommitTimes.put(chunk, time);
      GrantState grant = lastBegunGrants.get(chunk);
      if (grant == null) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY,
            "a repair of %s was committed, but no worker began one",
            chunk);
      } else {
        repairNanos.add(time - grant.time);
      }
    }
  }

  private void startTerm(long term, String process) {
    if (term == currentTerm) {
      findings.addViolation(
          Rule.PRIORITY_ORDER, "%s started term %d, which had already started", process, term);
    } else if (term > currentTerm) {
      currentTerm = term;
      endActiveGrants();
    }
  }

  private void addGrants(ChunksGrantedEvent granted, long time) {
    if (granted.getTerm() > currentTerm) {
      findings.addViolation(
          Rule.COMPLETE_HISTORY, "term %d has grants, but no TermStartedEvent", granted.getTerm());
    }
    for (int index = 0; index < granted.getGrantIdsCount(); index++) {
      ChunkModel chunk = model.findGrantedChunk(granted, index);
      var id = new GrantId(granted.getTerm(), granted.getGrantIds(index));
      var grant = new GrantState(time, granted.getWorkerName(), id.term() < currentTerm, chunk);
      if (grants.put(id, grant) != null) {
        findings.addViolation(Rule.CONSISTENT_HISTORY, "%s was issued twice", id);
      }
      if (model.lostProcesses.contains(grant.workerName)) {
        assumeRepair(grant);
      }
      if (!grant.superseded) {
        activeGrants.add(grant);
        countGrant(grant, 1);
      }
    }
    maxStartedCount = Math.max(maxStartedCount, activeGrants.size());
  }

  /** A worker can have begun and finished the grant after the end of its lost log. */
  private void assumeRepair(GrantState grant) {
    assumedCount++;
    grant.finished = true;
    if (grant.chunk != null) {
      lastBegunGrants.putIfAbsent(grant.chunk, grant);
    }
  }

  private void receiveGrants(GrantsReceivedEvent received, HistoryEvent event) {
    for (long number : received.getGrantIdsList()) {
      var id = new GrantId(received.getTerm(), number);
      GrantState grant = findGrant(id);
      if (grant == null || received.getDropped()) {
        continue;
      }
      if (grant.accepted || !grant.workerName.equals(event.process())) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY,
            "%s accepted %s, which was issued once to %s",
            event.process(),
            id,
            grant.workerName);
      }
      grant.accepted = true;
      checkWithdrawal(id, grant);
      long delay = event.timeNanos() - grant.time;
      if (grant.superseded) {
        findings.addViolation(
            Rule.PRIORITY_ORDER,
            "%s accepted %s, which a former leader issued after a higher term started",
            event.process(),
            id);
      } else if (delay > MAX_DELIVERY_NANOS) {
        findings.addViolation(
            Rule.PRIORITY_ORDER,
            "%s accepted %s after %s s",
            event.process(),
            id,
            Times.toSeconds(delay));
      }
    }
  }

  private void beginRepairs(RepairsBegunEvent begun) {
    for (int index = 0; index < begun.getGrantIdsCount(); index++) {
      var id = new GrantId(begun.getTerms(index), begun.getGrantIds(index));
      GrantState grant = findGrant(id);
      if (grant == null) {
        continue;
      }
      ChunkModel chunk = model.getShard(begun.getShardId()).getChunk(begun.getChunkIds(index));
      grant.begunChunk = chunk;
      lastBegunGrants.put(chunk, grant);
      // After a deletion, the granted index can name another chunk.
      boolean wrongChunk =
          grant.chunk != null && grant.chunk.committed && grant.chunk.id != chunk.id;
      if (!grant.accepted || wrongChunk) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY,
            "a worker began %s under %s, which it did not accept for that chunk",
            chunk,
            id);
      }
    }
  }

  private void finishRepairs(RepairsFinishedEvent finished) {
    for (int index = 0; index < finished.getGrantIdsCount(); index++) {
      var id = new GrantId(finished.getTerms(index), finished.getGrantIds(index));
      GrantState grant = findGrant(id);
      if (grant == null) {
        continue;
      }
      grant.finished = true;
      boolean committed =
          grant.begunChunk != null
              && lastCommitTimes.getOrDefault(grant.begunChunk, Times.ORIGIN) >= grant.time;
      if (impliesCommit(finished.getOutcomes(index)) && !committed) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY,
            "%s finished with %s, but no shard committed it",
            id,
            finished.getOutcomes(index));
      }
    }
  }

  private void endGrants(GrantsEndedEvent ended) {
    for (int index = 0; index < ended.getGrantIdsCount(); index++) {
      var id = new GrantId(ended.getTerm(), ended.getGrantIds(index));
      GrantOutcome outcome = ended.getOutcomes(index);
      outcomeCounts.merge(
          outcome.name().replace("GRANT_OUTCOME_", "").toLowerCase(Locale.ROOT), 1L, Long::sum);
      GrantState grant = findGrant(id);
      if (grant == null) {
        continue;
      }
      if (outcome == GrantOutcome.GRANT_OUTCOME_WITHDRAWN) {
        grant.withdrawn = true;
        checkWithdrawal(id, grant);
      }
      if (impliesCommit(outcome) && !grant.finished) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY, "%s ended with %s, but no worker finished it", id, outcome);
      }
      if (activeGrants.remove(grant)) {
        countGrant(grant, -1);
      }
    }
  }

  /** The priority check excuses a withdrawn grant, because no worker receives it. */
  private void checkWithdrawal(GrantId id, GrantState grant) {
    if (grant.accepted && grant.withdrawn) {
      findings.addViolation(Rule.CONSISTENT_HISTORY, "%s was both withdrawn and accepted", id);
    }
  }

  private void endActiveGrants() {
    activeGrants.forEach(grant -> countGrant(grant, -1));
    activeGrants.clear();
  }

  private void countGrant(GrantState grant, int delta) {
    ChunkModel chunk = grant.chunk;
    if (chunk != null) {
      model.countGrant(chunk, delta);
    }
  }

  /** Reports a violation if the grant is unknown. */
  private @Nullable GrantState findGrant(GrantId id) {
    findings.countChecks(Rule.CONSISTENT_HISTORY, 1);
    GrantState grant = grants.get(id);
    if (grant == null) {
      findings.addViolation(Rule.CONSISTENT_HISTORY, "no scheduler issued %s", id);
    }
    return grant;
  }

  static boolean impliesCommit(GrantOutcome outcome) {
    return outcome == GrantOutcome.GRANT_OUTCOME_REPAIRED
        || outcome == GrantOutcome.GRANT_OUTCOME_PARTIAL;
  }
}
