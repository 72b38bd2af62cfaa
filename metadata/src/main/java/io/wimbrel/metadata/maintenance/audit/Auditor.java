package io.wimbrel.metadata.maintenance.audit;

import com.google.common.collect.Iterables;
import io.wimbrel.metadata.maintenance.context.HostConditions;
import io.wimbrel.metadata.maintenance.context.HostRegistry;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.inventory.ShardInventory;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples pieces on every online host, in the shards that this node leads, and commits failed
 * audits, quarantines and releases. A visit starts by the clock alone: it waits for no listing and
 * no other host. Confined to one thread, except where a method says otherwise.
 */
public final class Auditor {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);

  /** More than three rounds. */
  static final Duration MAX_AUDIT_AGE = Duration.ofMinutes(3);

  private final MaintenanceContext context;
  private final List<ShardInventory> inventories;
  private final WeightedSampler sampler;
  private final HostRelease release;
  private final Map<Integer, HostAudit> audits = new HashMap<>();
  private final Map<Integer, CompletableFuture<AuditVisit>> openVisits = new HashMap<>();
  private final Set<Integer> corruptHostIds = ConcurrentHashMap.newKeySet();
  private final Queue<WorstChunkChecks.Samples> newSamples = new ConcurrentLinkedQueue<>();
  private volatile Set<Integer> clearedHostIds = Set.of();
  private volatile UnverifiedHosts unverifiedHosts = UnverifiedHosts.ALL;
  private ClusterSnapshot snapshot = ClusterSnapshot.EMPTY;
  private long lastStepNanos;

  public Auditor(MaintenanceContext context, List<ShardInventory> inventories, long nowNanos) {
    this.context = context;
    this.inventories = inventories;
    sampler = new WeightedSampler(context);
    release = new HostRelease(context);
    lastStepNanos = nowNanos;
  }

  /** Evaluates finished visits and starts those that are due. It does not wait for hosts. */
  public void runAudits(long nowNanos) {
    List<ShardInventory> led =
        inventories.stream().filter(inventory -> inventory.getShard().isLeader()).toList();
    List<Shard> ledShards = led.stream().map(ShardInventory::getShard).toList();
    sampler.updateSamples(ledShards, nowNanos);
    List<HostRecord> hosts = observeHosts(nowNanos);
    Set<Integer> reconciledHostIds = applyListings(hosts, led);
    List<HostChange> changes = finishVisits(hosts, nowNanos);
    changes.addAll(evaluateEvidence(nowNanos));
    clearedHostIds =
        reconciledHostIds.stream()
            .filter(hostId -> getAudit(hostId).isCleared(nowNanos))
            .collect(Collectors.toUnmodifiableSet());
    changes.addAll(
        release.pollReleases(
            clearedHostIds.stream()
                .filter(hostId -> getAudit(hostId).mayProposeRelease(nowNanos))
                .toList(),
            ledShards));
    hosts.forEach(host -> startVisitIfDue(host, !led.isEmpty(), nowNanos));
    updateAlerts(hosts, !led.isEmpty());
    if (!changes.isEmpty()) {
      context.cluster().updateHosts(changes);
    }
  }

  /** Makes the host suspect, because a repair or client got a corrupt piece. Thread-safe. */
  public void reportCorruptHost(int hostId) {
    corruptHostIds.add(hostId);
  }

  /** Thread-safe. */
  public void addSamples(WorstChunkChecks.Samples samples) {
    newSamples.add(samples);
  }

  /**
   * Returns the approximate piece counts by host id of a shard that this node leads. Thread-safe.
   */
  public Map<Integer, Long> getPieceEstimates(Shard shard) {
    return sampler.getPieceEstimates(shard);
  }

  /** Returns the suspect hosts whose check by this node is clean. Thread-safe. */
  public Set<Integer> getClearedHostIds() {
    return clearedHostIds;
  }

  /**
   * Returns whether the host is not suspect, and passed an audit since it returned. Thread-safe.
   */
  public boolean isVerified(HostStatus status) {
    return !unverifiedHosts.isUnverified(status);
  }

  /** Returns the alert hosts_unverified if it applies to a shard's current hosts. Thread-safe. */
  public Optional<Alert> findUnverifiedAlert(ShardInventory inventory) {
    List<Integer> hostIds = unverifiedHosts.listAlertedHosts(inventory, context.config());
    return hostIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Alert.newBuilder()
                .setName(UnverifiedHosts.ALERT_NAME)
                .setMessage(MaintenanceContext.describeHosts(hostIds, UnverifiedHosts.PROBLEM))
                .build());
  }

  private List<HostRecord> observeHosts(long nowNanos) {
    boolean firstObservation = snapshot.getVersion() == 0;
    snapshot = context.cluster().getSnapshot();
    // The time for which this node was paused says nothing about the hosts.
    long elapsedNanos = Math.min(nowNanos - lastStepNanos, HostAudit.ROUND_DURATION.toNanos());
    lastStepNanos = nowNanos;
    Set<Integer> hostIds = new HashSet<>();
    // A removed host can return by an import.
    for (HostRecord host : snapshot.getHosts()) {
      hostIds.add(host.getStatus().getHostId());
      getAudit(host.getStatus().getHostId()).observeHost(host, nowNanos, elapsedNanos);
      // The host may have returned while this node was down.
      if (firstObservation && host.getStatus().getBootId() != 0) {
        getAudit(host.getStatus().getHostId()).recordReturn();
      }
    }
    audits.keySet().retainAll(hostIds);
    openVisits.keySet().retainAll(hostIds);
    return snapshot.getHosts().stream().filter(host -> !host.getStatus().getRemoved()).toList();
  }

  /** Returns the suspect hosts that every led shard has reconciled, and records their losses. */
  private Set<Integer> applyListings(List<HostRecord> hosts, List<ShardInventory> led) {
    Set<Integer> hostIds = new HashSet<>();
    for (HostRecord host : hosts) {
      int hostId = host.getStatus().getHostId();
      if (HostConditions.isSuspect(host)
          && led.stream().allMatch(inventory -> inventory.getSchedule().isReconciled(host))) {
        hostIds.add(hostId);
        if (led.stream().anyMatch(inventory -> inventory.getSchedule().hasListedLoss(hostId))) {
          getAudit(hostId).recordListedLoss();
        }
      }
    }
    return hostIds;
  }

  private List<HostChange> finishVisits(List<HostRecord> hosts, long nowNanos) {
    List<HostAudit> sampled =
        hosts.stream()
            .filter(HostRegistry::isReachable)
            .map(host -> getAudit(host.getStatus().getHostId()))
            .filter(HostAudit::hasBeenSampled)
            .toList();
    // If most hosts do not answer, the fault is likely at this node. They still become overdue.
    if (2 * sampled.stream().filter(HostAudit::hasUnansweredRead).count() > sampled.size()) {
      sampled.forEach(HostAudit::discardUnansweredVisits);
    }
    List<HostChange> changes = new ArrayList<>();
    for (HostRecord host : hosts) {
      int hostId = host.getStatus().getHostId();
      CompletableFuture<AuditVisit> visit = openVisits.get(hostId);
      if (visit == null || !visit.isDone()) {
        continue;
      }
      openVisits.remove(hostId, visit);
      if (visit.isCompletedExceptionally()) {
        LOG.warn("The audit of host {} has no result: {}", hostId, visit.exceptionNow().toString());
      } else {
        evaluateVisit(host, visit.join(), nowNanos).ifPresent(changes::add);
      }
    }
    return changes;
  }

  /** Returns the changes that the evidence from outside visits requires. */
  private Collection<HostChange> evaluateEvidence(long nowNanos) {
    Map<Integer, HostChange> changes = new HashMap<>();
    for (int hostId : Iterables.consumingIterable(corruptHostIds)) {
      HostRecord host = snapshot.findHost(hostId);
      if (host != null && !host.getStatus().getRemoved() && !HostConditions.isSuspect(host)) {
        LOG.warn("Host {} is suspect: it served a corrupt piece", hostId);
        changes.put(hostId, createFailure(hostId).build());
      }
    }
    for (WorstChunkChecks.Samples samples : Iterables.consumingIterable(newSamples)) {
      int hostId = samples.hostId();
      if (getAudit(hostId).recordSamples(samples, nowNanos)
          && changes.put(hostId, createFailure(hostId).setQuarantined(true).build()) == null) {
        LOG.warn("Host {} is quarantined: its pieces of the worst chunks were corrupt", hostId);
      }
    }
    return changes.values();
  }

  /** Every node writes the same count, so an incident counts once. */
  private static HostChange.Builder createFailure(int hostId) {
    return HostChange.newBuilder().setHostId(hostId).setFailedAuditCount(1);
  }

  private Optional<HostChange> evaluateVisit(HostRecord host, AuditVisit visit, long nowNanos) {
    int hostId = host.getStatus().getHostId();
    HostAudit.Outcome outcome = getAudit(hostId).finishVisit(visit, nowNanos);
    var change = createFailure(hostId);
    if (outcome == HostAudit.Outcome.NO_CHANGE || host.getStatus().getQuarantined()) {
      return Optional.empty();
    }
    if (outcome == HostAudit.Outcome.QUARANTINED) {
      change.setQuarantined(true);
    } else if (HostConditions.isSuspect(host)) {
      inventories.forEach(inventory -> inventory.getSchedule().requestHost(hostId));
      return Optional.empty();
    }
    LOG.warn(
        "Host {} {}: {} pieces of its last audit were bad, and {} reads unanswered",
        hostId,
        change.getQuarantined() ? "is quarantined" : "is suspect",
        visit.badPieces().size(),
        visit.unansweredPieces().size());
    return Optional.of(change.build());
  }

  private void startVisitIfDue(HostRecord host, boolean leading, long nowNanos) {
    int hostId = host.getStatus().getHostId();
    HostAudit audit = getAudit(hostId);
    if (HostRegistry.isReachable(host)
        && audit.isDue(leading, nowNanos)
        && !openVisits.containsKey(hostId)) {
      AuditVisit.Plan plan =
          audit.startVisit(
              host, sampler.drawSamples(host, audit.awaitsReturnAudit()), leading, nowNanos);
      openVisits.put(
          hostId,
          CompletableFuture.supplyAsync(
              () -> AuditVisit.runVisit(context, plan, System::nanoTime), context.executor()));
    }
  }

  private void updateAlerts(List<HostRecord> hosts, boolean leading) {
    List<HostStatus> statuses = hosts.stream().map(HostRecord::getStatus).toList();
    context.updateHostAlert(
        "hosts_quarantined",
        "cluster",
        statuses.stream().filter(HostStatus::getQuarantined).map(HostStatus::getHostId).toList(),
        "are quarantined after failed audits");
    context.updateHostAlert(
        "audits_overdue",
        "cluster",
        statuses.stream()
            .filter(HostStatuses::isLive)
            .map(HostStatus::getHostId)
            .filter(hostId -> getAudit(hostId).getUnauditedNanos() > MAX_AUDIT_AGE.toNanos())
            .toList(),
        "count as live but have passed no audit for " + MAX_AUDIT_AGE.toMinutes() + " minutes");
    unverifiedHosts =
        new UnverifiedHosts(
            snapshot,
            audits.keySet().stream()
                .filter(hostId -> getAudit(hostId).isUnverified())
                .collect(Collectors.toUnmodifiableSet()));
    // No shard relies on the audits of a node that leads none.
    context.updateHostAlert(
        UnverifiedHosts.ALERT_NAME,
        "cluster",
        leading ? unverifiedHosts.listAlertedHosts(statuses, context.config()) : List.of(),
        UnverifiedHosts.PROBLEM);
  }

  private HostAudit getAudit(int hostId) {
    return audits.computeIfAbsent(hostId, _ -> new HostAudit(lastStepNanos));
  }
}
