package io.wimbrel.admin.query;

import static io.wimbrel.admin.query.Quantities.formatCount;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkState;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.protocol.v1.Settings;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Explains why the least healthy chunk under a path is, or is not yet, being repaired. */
public final class ExplainQuery {
  /**
   * The explanation.
   *
   * @param path the least healthy file under the requested path
   * @param chunksAhead recoverable chunks in the cluster that are less healthy
   * @param misplacedChunks the file's chunks with pieces to move to a less used provider
   */
  public record Explanation(
      String path,
      int health,
      @JsonUnwrapped HealthCertainty certainty,
      String state,
      String reason,
      long chunksAhead,
      int misplacedChunks) {}

  record Diagnosis(String state, String reason) {}

  private ExplainQuery() {}

  public static Explanation explainPath(ClusterAccess access, String bucketPath) {
    HealthQuery.Result file = HealthQuery.fetchHealth(access, bucketPath, 1);
    while (!file.children().isEmpty() && !file.children().getFirst().path().equals(file.path())) {
      file = HealthQuery.fetchHealth(access, file.children().getFirst().path(), 1);
    }
    ClusterConfig config = access.getConfig();
    ClusterStatus status = StatusQuery.fetchStatus(access);
    long chunksAhead =
        status
            .healthHistogram()
            .countChunks(
                config.dataPieces(), Math.min(config.repairThreshold(), file.health() - 1));
    Diagnosis diagnosis = diagnoseFile(access, status, file, chunksAhead);
    if (!file.certainty().isHealthKnown()) {
      diagnosis =
          new Diagnosis(
              "unknown",
              "The recorded health may be wrong: %s. %s"
                  .formatted(file.certainty().formatReasons(), diagnosis.reason()));
    }
    return new Explanation(
        file.path(),
        file.health(),
        file.certainty(),
        diagnosis.state(),
        (file.openUpload() ? "This is an open upload, not a saved file. " : "")
            + diagnosis.reason()
            + describeSpread(config, status.spread(), file),
        chunksAhead,
        file.misplacedChunks());
  }

  /** Returns a sentence with a leading space, or nothing if the file meets the provider cap. */
  private static String describeSpread(
      ClusterConfig config, SpreadStatus spread, HealthQuery.Result file) {
    if (file.misplacedChunks() > 0) {
      return " It has %s: one provider holds at least %d pieces of a chunk, and the hosts allow a cap of %d."
          .formatted(
              formatCount(file.misplacedChunks(), "misplaced chunk"),
              file.requiredProviderCap(),
              spread.providerCap());
    }
    return file.requiredProviderCap() > config.maxPiecesPerProvider()
        ? " One provider holds at least %d pieces of a chunk, because too few providers accept pieces."
            .formatted(file.requiredProviderCap())
        : "";
  }

  /** Returns null when no scheduler answers. */
  private static @Nullable ChunkState fetchChunkState(
      ClusterAccess access, HealthQuery.Result file) {
    if (file.chunks().isEmpty()) {
      return ChunkState.CHUNK_STATE_UNSELECTED;
    }
    int chunkIndex =
        Objects.requireNonNullElse(file.waitingChunkIndex(), file.chunks().getFirst().chunkIndex());
    var request =
        ChunkIndexes.newBuilder()
            .setShardId(access.fetchBucket(file.path().split("/", 2)[0]).getShardId())
            .addChunkIndexes(chunkIndex);
    try {
      return Rpcs.await(
              access.startSchedulerCall(
                  access.fetchSnapshot().getLease(),
                  SchedulerServiceGrpc.getGetChunkStatesMethod(),
                  request.build()))
          .getStates(0);
    } catch (StatusRuntimeException e) {
      return null;
    }
  }

  private static Diagnosis diagnoseFile(
      ClusterAccess access, ClusterStatus status, HealthQuery.Result file, long chunksAhead) {
    ClusterConfig config = access.getConfig();
    int health = file.health();
    ChunkState state = fetchChunkState(access, file);
    Settings settings = access.getLastSnapshot().getSettings();
    if (health < config.dataPieces()) {
      return new Diagnosis(
          "unavailable",
          "A repair needs %d live pieces. It starts first when enough hosts return."
              .formatted(config.dataPieces()));
    } else if (file.undecodable()) {
      return new Diagnosis(
          "unavailable",
          "One of its chunks has a damaged key, or its rebuilt pieces fail their checksums. Upload the file again.");
    } else if (state == ChunkState.CHUNK_STATE_STARTED) {
      return new Diagnosis("started", "A worker is repairing it now.");
    } else if (health > config.repairThreshold()
        && file.misplacedChunks() == 0
        && file.waitingChunkIndex() == null) {
      return diagnoseAboveThreshold(access, status);
    } else if (status.repairPaused()) {
      return new Diagnosis("paused", "Repair is paused. Run 'wimbrel repair resume'.");
    } else if (settings.hasTimedPause() && health > settings.getTimedPause().getAboveHealth()) {
      return new Diagnosis(
          "paused",
          "Repair is paused above health %d. Wait, or run 'wimbrel repair resume'."
              .formatted(settings.getTimedPause().getAboveHealth()));
    } else if (state == null) {
      return new Diagnosis("no_scheduler", "No scheduler leader answers. Start a scheduler.");
    } else if (status.workers() == 0) {
      return new Diagnosis("no_worker", "No worker is connected to the scheduler. Start a worker.");
    } else if (state == ChunkState.CHUNK_STATE_BLOCKED) {
      return new Diagnosis(
          "blocked",
          "No host can accept another piece of it without using the space kept for uploads, or every attempt fails. Add hosts or capacity, or see the repair_blocked alert.");
    }
    return diagnoseDelay(status, state, health, chunksAhead);
  }

  /** Describes a chunk that can be repaired, but has not started. */
  static Diagnosis diagnoseDelay(
      ClusterStatus status, ChunkState state, int health, long chunksAhead) {
    if (state == ChunkState.CHUNK_STATE_QUEUED) {
      return new Diagnosis(
          "queued",
          "It is in the scheduler's queue, and starts after less healthy chunks."
              + describeLimit(status)
              + describeAlerts(status));
    }
    String reason =
        "It waits for %s, among %,d of equal health. The cluster repairs %,.0f chunks/s."
                .formatted(
                    formatCount(chunksAhead, "less healthy chunk"),
                    status.healthHistogram().countChunks(health, health),
                    status.repairsPerS())
            + describeLimit(status);
    return new Diagnosis("waiting", reason + describeAlerts(status));
  }

  private static String describeAlerts(ClusterStatus status) {
    List<String> alertNames =
        status.alerts().stream().map(ClusterStatus.ActiveAlert::name).distinct().toList();
    return alertNames.isEmpty() ? "" : " Active alerts: " + String.join(", ", alertNames) + ".";
  }

  /** Below feature level 3, a shard's leader may not name the chunks that wait for a drain. */
  private static Diagnosis diagnoseAboveThreshold(ClusterAccess access, ClusterStatus status) {
    if (access.getLastSnapshot().getFeatureLevel() < FeatureLevels.LEVEL_3
        && status.hostsByCondition().getOrDefault(HostQuery.Condition.DRAINING, 0L) > 0) {
      return new Diagnosis(
          "unknown",
          "It may have pieces on a draining host. Upgrade all metadata nodes for an exact answer.");
    }
    return new Diagnosis(
        "healthy",
        "Repair starts at health %d or lower.".formatted(access.getConfig().repairThreshold()));
  }

  private static String describeLimit(ClusterStatus status) {
    return status.repairLimitBytesPerS() == 0
        ? ""
        : " Repair is limited to %,.3f MiB/s; 'wimbrel repair limit 0' removes the limit."
            .formatted((double) status.repairLimitBytesPerS() / (1 << 20));
  }
}
