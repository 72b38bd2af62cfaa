package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.DispatchSettingsEvent;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantsEndedEvent;
import io.wimbrel.protocol.v1.ShardReport;
import io.wimbrel.protocol.v1.ShardReportedEvent;
import io.wimbrel.protocol.v1.ShardSilentEvent;
import io.wimbrel.protocol.v1.TermStartedEvent;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks priority_order at every start, and the shards' reports against the recounted health. */
final class PriorityCheck implements EventHandler {
  private static final long MAX_INVERSION_NANOS = 60 * Times.SECOND;

  /** Without a process fault, a report reflects every commit that is older than this. */
  private static final long MAX_REPORT_AGE_NANOS = 10 * Times.SECOND;

  /**
   * A waiting chunk and the time since which it has been known. Null stands for a shard's report.
   */
  private record KnownChunk(long time, int health, int shardId, @Nullable ChunkModel chunk) {
    String describeChunk() {
      return chunk == null
          ? "the last reported chunk of silent shard " + shardId
          : chunk.toString();
    }
  }

  private static final KnownChunk NONE = new KnownChunk(Times.NEVER, 0, 0, null);

  private record GrantId(long term, long number) {}

  private record Violation(long inversionNanos, String description) {}

  private final ClusterModel model;
  private final GrantCheck grants;
  private final Reachability reachability;
  private final Findings findings;
  private final Map<Integer, ShardContact> contacts = new HashMap<>();

  /** These count at the end, unless their scheduler withdraws the grant before sending it. */
  private final Map<GrantId, Violation> violations = new LinkedHashMap<>();

  private Set<Integer> excludedShardIds = Set.of();
  private String leadingScheduler = "";
  private long maxInversionNanos;
  private String maxInversionDescription = "";

  /** The grants handler must see each event first. */
  PriorityCheck(
      ClusterModel model, GrantCheck grants, Reachability reachability, Findings findings) {
    this.model = model;
    this.grants = grants;
    this.findings = findings;
    this.reachability = reachability;
  }

  double getMaxInversionSeconds() {
    return Times.toSeconds(maxInversionNanos);
  }

  String getMaxInversionDescription() {
    return maxInversionDescription;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    long time = event.timeNanos();
    long term = grants.getCurrentTerm();
    switch (event.message()) {
      case TermStartedEvent started when started.getTerm() == term -> {
        leadingScheduler = event.process();
        model.listShards().forEach(shard -> beginSilence(shard.id, time));
      }
      case ShardSilentEvent silent when silent.getTerm() == term ->
          beginSilence(silent.getShardId(), time);
      case ShardReportedEvent reported when reported.getTerm() == term -> {
        getContact(reported.getShardId()).acceptReport(reported.getReport(), time);
        checkReport(model.getShard(reported.getShardId()), reported.getReport(), time);
      }
      case DispatchSettingsEvent settings when settings.getTerm() == term ->
          excludedShardIds = Set.copyOf(settings.getExcludedShardIdsList());
      case ChunksGrantedEvent granted when granted.getTerm() == term -> {
        List<KnownChunk> oldestChunks = findOldestChunks();
        findings.countChecks(Rule.PRIORITY_ORDER, granted.getGrantIdsCount());
        for (int index = 0; index < granted.getGrantIdsCount(); index++) {
          ChunkModel chunk =
              model
                  .getShard(granted.getShardIds(index))
                  .chunksByIndex
                  .get(granted.getChunkIndexes(index));
          if (chunk != null) {
            checkStart(
                new GrantId(term, granted.getGrantIds(index)),
                chunk,
                granted.getHealths(index),
                oldestChunks,
                time);
          }
        }
      }
      case GrantsEndedEvent ended -> {
        for (int index = 0; index < ended.getGrantIdsCount(); index++) {
          if (ended.getOutcomes(index) == GrantOutcome.GRANT_OUTCOME_WITHDRAWN) {
            violations.remove(new GrantId(ended.getTerm(), ended.getGrantIds(index)));
          }
        }
      }
      default -> {}
    }
  }

  @Override
  public void finishHistory() {
    for (Violation violation : violations.values()) {
      recordInversion(violation.inversionNanos(), violation.description());
      findings.addViolation(Rule.PRIORITY_ORDER, "a grant was sent %s", violation.description());
    }
  }

  @Override
  public void sampleState(long time) {
    boolean hasFault = reachability.hasControlPlaneFault(leadingScheduler, time, time);
    contacts.values().forEach(contact -> contact.updateExcuse(hasFault, time));
  }

  private void beginSilence(int shardId, long time) {
    if (reachability.hasControlPlaneFault(leadingScheduler, time, time)) {
      getContact(shardId).beginSilence();
    }
  }

  /** Returns the longest-known waiting chunk of each health that has one. */
  private List<KnownChunk> findOldestChunks() {
    var oldest = new KnownChunk[model.parameters.getTotalPieces()];
    Arrays.fill(oldest, NONE);
    for (ShardModel shard : model.listShards()) {
      if (excludedShardIds.contains(shard.id)) {
        continue;
      }
      ShardContact contact = getContact(shard.id);
      for (int health = model.parameters.getDataPieces(); health < oldest.length; health++) {
        WaitingIndex.Entry entry = shard.waitingIndex.findOldestEntry(health);
        if (entry != null && contact.getKnownTime(entry.time()) < oldest[health].time()) {
          oldest[health] =
              new KnownChunk(contact.getKnownTime(entry.time()), health, shard.id, entry.chunk());
        }
        if (contact.getStandingReportTime(health) < oldest[health].time()) {
          oldest[health] =
              new KnownChunk(contact.getStandingReportTime(health), health, shard.id, null);
        }
      }
    }
    return Stream.of(oldest).filter(known -> known.time() != Times.NEVER).toList();
  }

  private void checkStart(
      GrantId grantId,
      ChunkModel chunk,
      int grantedHealth,
      List<KnownChunk> oldestChunks,
      long time) {
    long inversionNanos = 0;
    KnownChunk bypassed = NONE;
    for (KnownChunk waiting : oldestChunks) {
      if (waiting.health() >= chunk.recordedHealth && grantedHealth != Healths.RECODING) {
        break;
      }
      // If the started chunk became the healthier one after its refill, the order of the two has
      // been known only since that commit.
      long knownTime =
          grantedHealth > waiting.health()
              ? waiting.time()
              : Math.max(
                  waiting.time(),
                  getContact(chunk.shardId)
                      .getKnownTime(chunk.getTimeOfIncreaseTo(waiting.health() + 1)));
      if (time - knownTime > inversionNanos) {
        inversionNanos = time - knownTime;
        bypassed = waiting;
      }
    }
    if (inversionNanos <= Math.min(maxInversionNanos, MAX_INVERSION_NANOS)) {
      return;
    }
    String description =
        "%s started at health %d (granted as %d) while %s had been known at health %d or lower for %s s"
            .formatted(
                chunk,
                chunk.recordedHealth,
                grantedHealth,
                bypassed.describeChunk(),
                bypassed.health(),
                Times.toSeconds(inversionNanos));
    if (inversionNanos > MAX_INVERSION_NANOS) {
      violations.put(grantId, new Violation(inversionNanos, findings.prefixTime(description)));
    } else {
      recordInversion(inversionNanos, findings.prefixTime(description));
    }
  }

  private void recordInversion(long inversionNanos, String description) {
    if (inversionNanos > maxInversionNanos) {
      maxInversionNanos = inversionNanos;
      maxInversionDescription = description;
    }
  }

  private void checkReport(ShardModel shard, ShardReport report, long time) {
    findings.countChecks(Rule.CONSISTENT_HISTORY, 1);
    long cutoff = time - MAX_REPORT_AGE_NANOS;
    int healthLimit = Math.min(report.getOverallMinimum(), model.parameters.getTotalPieces() + 1);
    for (int health = 0; health < healthLimit; health++) {
      // A shard postpones moves before the failed grants that cause it have ended.
      WaitingIndex.Entry entry = shard.waitingIndex.findRequiredRepair(health, cutoff);
      if (entry != null && !reachability.hasControlPlaneFault(leadingScheduler, cutoff, time)) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY,
            "the reported overall_minimum is %d, but %s has had health %d or lower for %s s",
            report.getOverallMinimum(),
            entry.chunk(),
            health,
            Times.toSeconds(time - entry.time()));
        return;
      }
    }
  }

  private ShardContact getContact(int shardId) {
    return contacts.computeIfAbsent(shardId, _ -> new ShardContact());
  }
}
