package io.wimbrel.admin.query;

import static io.wimbrel.admin.query.Quantities.formatCount;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.spread.UploadTargets;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.protocol.v1.SchedulerStatus;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.ShardStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Collects the cluster status. A node that does not answer becomes an alert, not an error. */
public final class StatusQuery {

  public static final String SCHEDULER_UNREACHABLE_ALERT = "scheduler_unreachable";

  private StatusQuery() {}

  public static ClusterStatus fetchStatus(ClusterAccess access) {
    ClusterConfig config = access.getConfig();
    SchedulerLease lease = access.fetchSnapshot().getLease();
    List<Alert> alerts = new ArrayList<>();
    var nodeCalls =
        access.listMetadataNodes().stream().map(node -> fetchNodeAlerts(access, node)).toList();
    var schedulerCall =
        access
            .startSchedulerCall(
                lease,
                SchedulerServiceGrpc.getGetSchedulerStatusMethod(),
                Empty.getDefaultInstance())
            .exceptionally(_ -> SchedulerStatus.getDefaultInstance());
    ShardSurvey survey = ShardSurvey.surveyAllShards(access);
    ClusterSnapshot snapshot = survey.snapshot();
    List<ShardStatus> shards = survey.shards();
    addSurveyAlerts(survey, alerts);
    SchedulerStatus scheduler = Rpcs.await(schedulerCall);
    nodeCalls.forEach(call -> alerts.addAll(Rpcs.await(call)));
    alerts.addAll(scheduler.getAlertsList());
    if (scheduler.getTerm() == 0) {
      alerts.add(
          createAlert(
              SCHEDULER_UNREACHABLE_ALERT, "no scheduler leader answers, so no repair starts"));
    }

    ChunkCounts counts = ChunkCounts.sumShards(shards, config);
    HealthHistogram histogram = counts.histogram();
    long unavailableCount = counts.unavailableChunks();
    long unsafeCount = counts.unsafeChunks();
    long storedBytes = shards.stream().mapToLong(ShardStatus::getStoredBytes).sum();
    double meanPieceBytes = histogram.computeMeanPieceBytes(storedBytes, config);
    long backlogBytes =
        Math.round((double) histogram.countPiecesToRebuild(config) * meanPieceBytes);
    SpaceCheck.findProblem(snapshot.getHosts(), backlogBytes, config.totalPieces())
        .ifPresent(message -> alerts.add(createAlert("space_low", message)));
    var targets = new UploadTargets(snapshot.getHosts(), config);
    SpreadStatus spread =
        SpreadStatus.fromShards(shards, snapshot.getHosts(), targets.getPolicy(), config);
    addPlacementAlerts(targets, spread, alerts);
    addChunkAlerts(counts, config, alerts);
    Map<HostQuery.Condition, Long> hostCounts =
        HostQuery.countConditions(HostQuery.convertHosts(snapshot.getHosts(), survey.detection()));
    var safety =
        ClusterStatus.Safety.classifyCounts(survey.certainty(), unavailableCount, unsafeCount);
    Settings settings = snapshot.getSettings();
    RepairLoad load =
        RepairLoad.fromFlow(
            scheduler.getFlow(),
            new RepairModel(config, meanPieceBytes),
            snapshot.getLiveHostCount(),
            settings.getRepairLimitBytesPerS());
    load.findProblem(scheduler.getFlow().getMinChurnPiecesPerS())
        .ifPresent(message -> alerts.add(createAlert("repair_falling_behind", message)));
    double seconds = safety == ClusterStatus.Safety.SAFE ? 0 : Double.NaN;
    if (safety != ClusterStatus.Safety.UNKNOWN && unsafeCount > 0) {
      seconds = SafetyForecast.predictSeconds(config, histogram, unsafeCount, scheduler);
    }
    return new ClusterStatus(
        safety,
        survey.certainty(),
        survey.errorsByShardId().isEmpty(),
        histogram,
        histogram.findWorstHealth(),
        shards.stream().mapToLong(ShardStatus::getFileCount).sum(),
        storedBytes,
        shards.stream().mapToLong(ShardStatus::getSurplusPieces).sum(),
        unsafeCount,
        counts.degradedChunks(),
        scheduler.getQueuedChunks(),
        scheduler.getStartedChunks(),
        scheduler.getBlockedChunks(),
        unavailableCount,
        spread,
        shards.stream().mapToLong(ShardStatus::getRepairedChunks).sum(),
        shards.stream().mapToLong(ShardStatus::getRepairCommits).sum(),
        scheduler.getRepairsPerS(),
        load,
        Double.isFinite(seconds) ? seconds : null,
        Double.isInfinite(seconds),
        hostCounts.getOrDefault(HostQuery.Condition.ONLINE, 0L),
        hostCounts.getOrDefault(HostQuery.Condition.OFFLINE, 0L),
        hostCounts,
        scheduler.getWorkersCount(),
        settings.getRepairPaused(),
        settings.hasTimedPause() ? settings.getTimedPause().getAboveHealth() : null,
        settings.getRepairLimitBytesPerS(),
        sumReads(shards, snapshot.getFeatureLevel()),
        describeAlerts(alerts));
  }

  private static Map<String, Long> sumReads(List<ShardStatus> shards, int featureLevel) {
    Map<String, Long> reads = new TreeMap<>();
    boolean readsCommitted = featureLevel >= FeatureLevels.LEVEL_3;
    shards.forEach(shard ->
        (readsCommitted ? shard.getCommittedReadsByPurposeMap() : shard.getStoreReadsByPurposeMap())
            .forEach((purpose, count) -> reads.merge(purpose, count, Long::sum)));
    return reads;
  }

  private static void addChunkAlerts(ChunkCounts counts, ClusterConfig config, List<Alert> alerts) {
    if (counts.unavailableChunks() > 0) {
      alerts.add(
          createAlert(
              "chunks_unavailable",
              "%s cannot be rebuilt".formatted(formatCount(counts.unavailableChunks(), "chunk"))));
    }
    if (counts.unsafeChunks() > 0) {
      alerts.add(
          createAlert(
              "chunks_unsafe",
              "%s with fewer than %d live pieces"
                  .formatted(
                      formatCount(counts.unsafeChunks(), "recoverable chunk"),
                      config.minUploadPieces())));
    }
  }

  private static void addPlacementAlerts(
      UploadTargets targets, SpreadStatus spread, List<Alert> alerts) {
    targets.findRefusal().ifPresent(message -> alerts.add(createAlert("uploads_refused", message)));
    for (SpreadStatus.Level level : spread.levels()) {
      if (spread.recounting()) {
        break;
      }
      if (!level.criticalDomains().isEmpty()) {
        alerts.add(
            createAlert(
                "domain_dependence",
                "%s would be unavailable without %s '%s'"
                    .formatted(
                        formatCount(level.dependentChunks(), "chunk"),
                        level.name(),
                        String.join("' or '", level.criticalDomains()))));
      }
      if (!level.marginalDomains().isEmpty()) {
        alerts.add(
            createAlert(
                "domain_dependence",
                "%s would be unavailable without %s '%s' after losing fewer other pieces than start a repair"
                    .formatted(
                        formatCount(level.marginalChunks(), "chunk"),
                        level.name(),
                        String.join("' or '", level.marginalDomains()))));
      }
    }
  }

  private static List<ClusterStatus.ActiveAlert> describeAlerts(List<Alert> alerts) {
    return alerts.stream()
        .distinct()
        .sorted(Comparator.comparing(Alert::getName).thenComparing(Alert::getMessage))
        .map(alert ->
            new ClusterStatus.ActiveAlert(
                alert.getName(), alert.getMessage(), Runbook.getSection(alert.getName())))
        .toList();
  }

  private static void addSurveyAlerts(ShardSurvey survey, List<Alert> alerts) {
    NavigableMap<Integer, String> errors = survey.errorsByShardId();
    if (!errors.isEmpty()) {
      alerts.add(
          createAlert(
              "shard_unreachable",
              "the status omits shards " + errors.keySet() + ": " + errors.lastEntry().getValue()));
    }
    if (survey.detection().areAllHostsUnreachable()) {
      alerts.add(
          createAlert(
              "all_hosts_unreachable", "no host answers any metadata node that probes the hosts"));
    }
    if (!survey.certainty().isHealthKnown()) {
      alerts.add(createAlert("health_unknown", survey.certainty().formatReasons()));
    }
  }

  private static CompletableFuture<List<Alert>> fetchNodeAlerts(
      ClusterAccess access, Endpoint node) {
    return access
        .startNodeCall(
            node,
            Role.METADATA,
            MetadataNodeServiceGrpc.getListAlertsMethod(),
            Empty.getDefaultInstance())
        .handle((list, error) ->
            error == null
                ? list.getAlertsList()
                : List.of(
                    createAlert(
                        "metadata_node_unreachable",
                        "metadata node "
                            + node
                            + " does not answer: "
                            + Rpcs.getStatus(error).getCode())));
  }

  private static Alert createAlert(String name, String message) {
    return Alert.newBuilder().setName(name).setMessage(message).build();
  }
}
