package io.wimbrel.admin.query;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ShardStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The statuses of shards, and whether they reflect the hosts' current states.
 *
 * @param shards the statuses of the shards that answered
 * @param errorsByShardId the errors of the others
 */
public record ShardSurvey(
    ClusterSnapshot snapshot,
    List<ShardStatus> shards,
    NavigableMap<Integer, String> errorsByShardId,
    DetectionSurvey detection,
    HealthCertainty certainty) {
  private static final Set<String> AUDIT_ALERTS = Set.of("audits_overdue", "hosts_unverified");
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(8);

  /** A shard that applies a host event within this time is awaited instead of reported. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration CATCH_UP_POLL_INTERVAL = Duration.ofMillis(25);

  public static ShardSurvey surveyAllShards(ClusterAccess access) {
    return surveyShards(access, IntStream.range(0, access.fetchShardCount()).boxed().toList());
  }

  /** Reads in the order in which a host event travels: detector, cluster group, shards. */
  static ShardSurvey surveyShards(ClusterAccess access, List<Integer> shardIds) {
    DetectionSurvey detection = DetectionSurvey.surveyDetectors(access);
    List<String> reasons = new ArrayList<>(detection.problems());
    ClusterSnapshot snapshot = access.fetchSnapshot();
    Map<Integer, ShardStatus> statuses = new TreeMap<>();
    NavigableMap<Integer, String> errors = new TreeMap<>();
    long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    Set<Integer> laggingIds = new TreeSet<>(shardIds);
    while (true) {
      Maps.toMap(laggingIds, shardId -> access.startShardStatusCall(shardId, SHARD_TIMEOUT))
          .forEach((shardId, call) -> {
            try {
              ShardStatus status = Rpcs.await(call);
              statuses.put(shardId, status);
              if (status.getHostEventSequence() >= snapshot.getHostEventSequence()) {
                laggingIds.remove(shardId);
              }
            } catch (StatusRuntimeException e) {
              errors.put(shardId, String.valueOf(e.getMessage()));
              statuses.remove(shardId);
              laggingIds.remove(shardId);
            }
          });
      if (laggingIds.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
        break;
      }
      Uninterruptibles.sleepUninterruptibly(CATCH_UP_POLL_INTERVAL);
    }
    List<ShardStatus> shards = List.copyOf(statuses.values());
    reasons.addAll(listShardProblems(shards, errors.keySet(), laggingIds));
    return new ShardSurvey(snapshot, shards, errors, detection, new HealthCertainty(reasons));
  }

  static List<String> listShardProblems(
      List<ShardStatus> shards, Set<Integer> unreachableIds, Set<Integer> laggingIds) {
    List<String> problems = new ArrayList<>();
    if (!unreachableIds.isEmpty()) {
      problems.add("shards " + unreachableIds + " do not answer");
    }
    if (!laggingIds.isEmpty()) {
      problems.add("shards " + laggingIds + " have not applied the latest host event");
    }
    shards.stream()
        .flatMap(shard -> shard.getLeaderAlertsList().stream())
        .filter(alert -> AUDIT_ALERTS.contains(alert.getName()))
        .findFirst()
        .ifPresent(alert -> problems.add(alert.getMessage()));
    return problems;
  }
}
