package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import io.wimbrel.testkit.history.HistoryEvent;
import io.wimbrel.testkit.history.HistoryReader;
import java.nio.file.Path;
import java.util.List;

/** Replays a history through the checker's own model of the cluster and through every check. */
public final class HistoryChecker {
  static final long SAMPLE_INTERVAL_NANOS = Times.SECOND / 4;

  private final RunOutline outline;
  private final Findings findings;
  private final ClusterModel model;
  private final IntegrityCheck integrity;
  private final LostHostWrites lostHostWrites;
  private final GrantCheck grants;
  private final PriorityCheck priority;
  private final QueueCheck queue;
  private final ReadCountCheck readCounts;
  private final StallCheck stalls;
  private final LossCheck losses;
  private final OutageTimes outages;
  private final TrafficTotals traffic;
  private final RepairCounter repairs;
  private final OutageReports reports;
  private final RestoreTimes restores;
  private final FalseDetections falseDetections;
  private final CommitGaps commitGaps;
  private final StaleHealthTimes staleHealth;
  private final SteadyStateCosts steadyState;
  private final SeriesRecorder series;
  private final List<EventHandler> handlers;
  private long nextSampleTime;

  private HistoryChecker(RunOutline outline, LinkRates rates) {
    this.outline = outline;
    nextSampleTime = outline.loadingEnd;
    findings = new Findings(outline.loadingEnd);
    model = new ClusterModel(outline.parameters);
    integrity = new IntegrityCheck(outline, findings);
    lostHostWrites = new LostHostWrites(model);
    var adoptions = new Adoptions(model, outline);
    var releases = new Releases(model);
    grants = new GrantCheck(model, adoptions, releases, findings);
    var replicas = new ReplicaGrowth(outline.parameters.getShardCount());
    var reachability = new Reachability(outline, replicas);
    priority = new PriorityCheck(model, grants, reachability, findings);
    queue = new QueueCheck(findings);
    traffic = new TrafficTotals(model, outline);
    repairs = new RepairCounter(model, adoptions, traffic);
    readCounts = new ReadCountCheck(repairs, findings);
    var links = new HostLinks(model, outline, rates);
    var resources = new ProcessResources();
    var limits = new OutageLimits(model, outline, traffic, links, rates);
    restores = new RestoreTimes(model, outline, reachability);
    falseDetections = new FalseDetections(model, outline);
    stalls = new StallCheck(model, reachability, findings);
    losses = new LossCheck(model, findings);
    outages = new OutageTimes(model, outline);
    reports = new OutageReports(outline, outages, limits, links, resources);
    commitGaps = new CommitGaps(model, outline);
    staleHealth = new StaleHealthTimes(model);
    steadyState = new SteadyStateCosts(model, outline);
    series = new SeriesRecorder(model, outline.loadingEnd);
    var versions = new FileVersions();
    var clientOrder = new ClientOrderCheck(findings);
    var linearizability = new LinearizabilityCheck(versions, outline, reachability, findings);
    List<ClientOperations.Listener> clientChecks =
        outline.parameters.getExternalCluster()
            ? List.of(clientOrder)
            : List.of(
                clientOrder,
                linearizability,
                new FailedWriteCheck(model, outline, reachability, findings),
                traffic,
                restores);
    handlers =
        List.of(
            integrity,
            replicas,
            lostHostWrites,
            new InterruptedWrites(model, outline),
            new ReplacementCheck(model, outline, findings),
            falseDetections,
            releases,
            // These five update the model. The handlers after them see the state after the event.
            new MetadataReplay(model, findings),
            new HostReplay(model, outline, findings),
            new RepairDeferrals(model, outline, reachability),
            versions,
            grants,
            repairs,
            adoptions,
            new UploadCheck(model, versions, findings),
            new ClientOperations(clientChecks, findings),
            linearizability,
            priority,
            queue,
            readCounts,
            stalls,
            new StarvationCheck(model, reachability, findings),
            new StatusCheck(model, findings),
            losses,
            outages,
            traffic,
            links,
            resources,
            limits,
            commitGaps,
            staleHealth,
            steadyState,
            series);
  }

  /**
   * Checks a history.jsonl file.
   *
   * @throws IllegalArgumentException if the file is missing, malformed or truncated
   */
  public static CheckResult checkHistory(Path historyFile, LinkRates rates) {
    var checker = new HistoryChecker(RunOutline.readOutline(historyFile), rates);
    HistoryReader.readHistory(historyFile, checker::handleEvent);
    checker.handlers.forEach(EventHandler::finishHistory);
    return checker.createResult();
  }

  private void handleEvent(HistoryEvent event) {
    long time = event.timeNanos();
    while (nextSampleTime < time && nextSampleTime <= outline.runEnd) {
      findings.setTime(nextSampleTime);
      handlers.forEach(handler -> handler.sampleState(nextSampleTime));
      nextSampleTime += SAMPLE_INTERVAL_NANOS;
    }
    findings.setTime(time);
    model.beginEvent(time);
    try {
      if (event.message() instanceof ShardEntryApplied entry
          && integrity.registerEntry(event.process(), entry)) {
        ShardModel shard = model.getShard(entry.getShardId());
        for (ShardChange batch : entry.getChangesList()) {
          for (ShardChange change : Replacement.splitCommits(batch)) {
            handlers.forEach(handler -> handler.handleChange(shard, change, time));
          }
        }
      }
      handlers.forEach(handler -> handler.handleEvent(event));
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "Event %d of %s has parallel lists of unequal length or a piece index out of range"
              .formatted(event.sequence(), event.process()),
          e);
    }
  }

  private CheckResult createResult() {
    return new CheckResult(
        findings.getSamples().isEmpty(),
        findings.getCounts(Rule::isGuarantee),
        findings.getCounts(rule -> !rule.isGuarantee()),
        findings.getSamples(),
        outages.listSafetySeconds(),
        reports.listReports(),
        reports.measureRun(),
        outages.getChunkSecondsAtRisk(),
        falseDetections.getHostCount(),
        restores.getRestores(),
        traffic.getTraffic(),
        outages.getDetectionSeconds(),
        outages.getDrainSeconds(),
        priority.getMaxInversionSeconds(),
        priority.getMaxInversionDescription(),
        grants.getMaxStartedCount(),
        grants.computeRepairP99Seconds(),
        queue.getMaxQueuedCount(),
        readCounts.getReadsPerRepair(),
        readCounts.getReadsByPurpose(),
        model.countChunksByCode(),
        repairs.getRepairCount(),
        repairs.getCommitCount(),
        model.lostChunks.size(),
        losses.countUnrecoverableChunks(),
        readCounts.getReplacedPieceCount() * outline.parameters.getPieceBytes(),
        losses.getUndetectedBadPieceCount(),
        stalls.getMaxStallSeconds(),
        grants.getOutcomeCounts(),
        commitGaps.listGaps(),
        staleHealth.listResults(grants.getMaxStartedCount()),
        steadyState.getResult(),
        integrity.getEventCount(),
        new CheckResult.LostLogs(
            List.copyOf(model.lostProcesses),
            lostHostWrites.getAssumedCount(),
            grants.getAssumedCount()),
        series.getSeries());
  }
}
