package io.wimbrel.admin.history;

import io.wimbrel.admin.query.ChunkCounts;
import io.wimbrel.admin.query.ShardSurvey;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.HealthSample;
import io.wimbrel.protocol.v1.HostRecord;

/** Creates and combines health samples. */
final class HealthSamples {
  private HealthSamples() {}

  static HealthSample createSample(ChunkCounts counts, ShardSurvey survey, long nowMs) {
    return HealthSample.newBuilder()
        .setTimeMs(nowMs)
        .setDegradedChunks(counts.degradedChunks())
        .setUnsafeChunks(counts.unsafeChunks())
        .setUnavailableChunks(counts.unavailableChunks())
        .setHostsOffline(
            survey.snapshot().getHosts().stream()
                .map(HostRecord::getStatus)
                .filter(status -> !status.getOnline() && !status.getRemoved())
                .count())
        .setHealthUnknown(!survey.certainty().isHealthKnown())
        .setAllHostsUnreachable(
            survey.detection().areAllHostsUnreachable()
                && survey.snapshot().getFeatureLevel() >= FeatureLevels.LEVEL_4)
        .build();
  }

  /** Returns the maximum of each count, with the time of first. */
  static HealthSample mergePeaks(HealthSample first, HealthSample second) {
    return first.toBuilder()
        .setDegradedChunks(Math.max(first.getDegradedChunks(), second.getDegradedChunks()))
        .setUnsafeChunks(Math.max(first.getUnsafeChunks(), second.getUnsafeChunks()))
        .setUnavailableChunks(Math.max(first.getUnavailableChunks(), second.getUnavailableChunks()))
        .setHostsOffline(Math.max(first.getHostsOffline(), second.getHostsOffline()))
        .setHealthUnknown(first.getHealthUnknown() || second.getHealthUnknown())
        .setAllHostsUnreachable(first.getAllHostsUnreachable() || second.getAllHostsUnreachable())
        .build();
  }

  static boolean haveEqualCounts(HealthSample first, HealthSample second) {
    return first.toBuilder().setTimeMs(second.getTimeMs()).build().equals(second);
  }
}
