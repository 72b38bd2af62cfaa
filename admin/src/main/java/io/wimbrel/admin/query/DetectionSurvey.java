package io.wimbrel.admin.query;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DetectionStatus;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What the failure detectors observe but do not commit.
 *
 * @param problems why the recorded host states may be wrong
 * @param unreachableSinceMs since when no host has answered any detector; 0 if one answers
 */
public record DetectionSurvey(List<String> problems, long unreachableSinceMs) {
  /** A leader that reaches no host has delegated detection to two other nodes by this time. */
  private static final long MIN_TOTAL_SILENCE_MS = 5000;

  public boolean areAllHostsUnreachable() {
    return unreachableSinceMs != 0;
  }

  /** Returns as soon as one failure detector has evidence for every online host. */
  static DetectionSurvey surveyDetectors(ClusterAccess access) {
    // The first snapshot of a process supplies the current metadata nodes.
    access.fetchSnapshot();
    var result = new CompletableFuture<DetectionSurvey>();
    List<DetectionStatus> statuses = new CopyOnWriteArrayList<>();
    long nowMs = System.currentTimeMillis();
    CompletableFuture<?>[] calls =
        access.listMetadataNodes().stream()
            .map(node ->
                access
                    .startNodeCall(
                        node,
                        Role.METADATA,
                        MetadataNodeServiceGrpc.getGetDetectionStatusMethod(),
                        Empty.getDefaultInstance())
                    .thenAccept(status -> {
                      if (!status.getProblem().isEmpty()) {
                        statuses.add(status);
                      } else if (status.getActive()) {
                        result.complete(new DetectionSurvey(List.of(), 0));
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(calls)
            .whenComplete((_, _) -> result.complete(combineProblems(statuses, nowMs)));
    return Rpcs.await(result);
  }

  /** statuses are those of all active detectors, each of which has a problem. */
  static DetectionSurvey combineProblems(List<DetectionStatus> statuses, long nowMs) {
    if (statuses.isEmpty()) {
      return new DetectionSurvey(List.of("no reachable metadata node is probing the hosts"), 0);
    }
    var silenceMs =
        statuses.stream().mapToLong(DetectionStatus::getTotalSilenceMs).summaryStatistics();
    boolean unreachable = silenceMs.getMin() > 0 && silenceMs.getMax() >= MIN_TOTAL_SILENCE_MS;
    return new DetectionSurvey(
        statuses.stream().map(DetectionStatus::getProblem).distinct().sorted().toList(),
        unreachable ? nowMs - silenceMs.getMax() : 0);
  }
}
