package io.wimbrel.admin.query;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.v1.RecodingStatus;
import io.wimbrel.protocol.v1.RecodingStatusRequest;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.ShardRepairServiceGrpc;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Sums the progress of recoding over all shards. */
public final class RecodingQuery {
  /** FINISHED means that no chunk remains, whether recoding is started or not. */
  public enum State {
    STOPPED,
    RUNNING,
    PAUSED,
    FINISHED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * The progress.
   *
   * @param erasureCode the code that recoding was started with, or else the configured one
   * @param recodedChunks since the cluster was created
   * @param estimated the remainder is extrapolated from a sample
   */
  public record Progress(
      State state,
      @Nullable String pauseReason,
      String erasureCode,
      long recodedChunks,
      long remainingChunks,
      long remainingBytes,
      boolean estimated) {}

  private RecodingQuery() {}

  public static Progress fetchProgress(ClusterAccess access) {
    access.requireFeatureLevel(FeatureLevels.LEVEL_4, "recoding");
    Settings settings = access.getLastSnapshot().getSettings();
    boolean started = !settings.getRecodingTarget().isEmpty();
    String target =
        started ? settings.getRecodingTarget() : access.getConfig().erasureCode().toString();
    List<RecodingStatus> shards =
        access.callAllShards(
            ShardRepairServiceGrpc.getGetRecodingStatusMethod(),
            shardId ->
                RecodingStatusRequest.newBuilder().setShardId(shardId).setTarget(target).build(),
            MetadataClient.DEFAULT_TIMEOUT);
    long remainingChunks = shards.stream().mapToLong(RecodingStatus::getRemainingChunks).sum();
    boolean estimated = shards.stream().anyMatch(RecodingStatus::getEstimated);
    String pauseReason = findPauseReason(settings, shards);
    State state;
    if (remainingChunks == 0 && !estimated) {
      state = State.FINISHED;
    } else if (started) {
      state = pauseReason == null ? State.RUNNING : State.PAUSED;
    } else {
      state = State.STOPPED;
    }
    return new Progress(
        state,
        state == State.PAUSED ? pauseReason : null,
        target,
        shards.stream().mapToLong(RecodingStatus::getRecodedChunks).sum(),
        remainingChunks,
        shards.stream().mapToLong(RecodingStatus::getRemainingBytes).sum(),
        estimated);
  }

  private static @Nullable String findPauseReason(Settings settings, List<RecodingStatus> shards) {
    if (settings.getRepairPaused() || settings.hasTimedPause()) {
      return "repair is paused";
    }
    return shards.stream()
        .map(RecodingStatus::getPauseReason)
        .filter(reason -> !reason.isEmpty())
        .findFirst()
        .orElse(null);
  }
}
