package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.ExpiredVersion;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.Expiration;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.LifecycleRule;
import io.wimbrel.protocol.v1.UploadInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Evaluates the enabled lifecycle rules of one key, for days that last dayMs. */
record LifecycleRules(List<LifecycleRule> rules, long dayMs) {
  private static final long NEVER = Long.MAX_VALUE;

  static LifecycleRules selectRules(BucketSettings settings, String key, long dayMs) {
    return new LifecycleRules(
        settings.getLifecycle().getRulesList().stream()
            .filter(rule -> rule.getEnabled() && key.startsWith(rule.getPrefix()))
            .toList(),
        dayMs);
  }

  /** Returns the info of row with the expiration that clients are told, if it has one. */
  static FileInfo addExpiration(BucketSettings settings, FileRow row) {
    FileInfo info = row.getInfo();
    if (!settings.hasLifecycle() || !VersionRows.isCurrent(row)) {
      return info;
    }
    return selectRules(settings, info.getKey(), Duration.ofDays(1).toMillis())
        .findExpiration(row)
        .map(expiration -> info.toBuilder().setExpiration(expiration).build())
        .orElse(info);
  }

  /** Identifies row together with everything that a decision to expire it depends on. */
  static ExpiredVersion describeVersion(FileRow row) {
    return ExpiredVersion.newBuilder()
        .setKey(row.getInfo().getKey())
        .setVersion(row.getInfo().getVersion())
        .setCurrent(VersionRows.isCurrent(row))
        .setAgeStartMs(getAgeStartMs(row))
        .build();
  }

  private static long getAgeStartMs(FileRow row) {
    return VersionRows.isCurrent(row)
        ? Math.max(row.getInfo().getModifiedAtMs(), row.getMinAgeStartMs())
        : row.getNoncurrentAtMs();
  }

  /** For a current delete marker, the result applies only once it is the key's last version. */
  boolean isCurrentExpired(FileRow row, long timeMs) {
    return (row.getInfo().getDeleteMarker()
            && rules.stream().anyMatch(LifecycleRule::getExpiredDeleteMarker))
        || findExpiration(row).filter(first -> first.getExpiresAtMs() <= timeMs).isPresent();
  }

  /** The key has newerCount newer noncurrent versions that hold data. */
  boolean isNoncurrentExpired(FileRow row, long newerCount, long timeMs) {
    return streamRules(row)
        .anyMatch(rule ->
            newerCount >= rule.getNewerNoncurrentVersions()
                && addDays(getAgeStartMs(row), rule.getNoncurrentDays()) <= timeMs);
  }

  boolean isUploadExpired(UploadInfo upload, long timeMs) {
    long startMs = upload.getInfo().getModifiedAtMs();
    return upload.getMultipart()
        && rules.stream().anyMatch(rule -> addDays(startMs, rule.getAbortUploadDays()) <= timeMs);
  }

  private Optional<Expiration> findExpiration(FileRow row) {
    return streamRules(row)
        .map(rule ->
            Expiration.newBuilder()
                .setRuleId(rule.getId())
                .setExpiresAtMs(
                    rule.hasExpirationDateMs()
                        ? rule.getExpirationDateMs()
                        : addDays(getAgeStartMs(row), rule.getExpirationDays()))
                .build())
        .filter(expiration -> expiration.getExpiresAtMs() != NEVER)
        .min(Comparator.comparingLong(Expiration::getExpiresAtMs));
  }

  private Stream<LifecycleRule> streamRules(FileRow row) {
    long size = row.getInfo().getSize();
    return rules.stream()
        .filter(rule -> !rule.hasSizeGreaterThan() || size > rule.getSizeGreaterThan())
        .filter(rule -> !rule.hasSizeLessThan() || size < rule.getSizeLessThan());
  }

  /** Rounds up to a second, the resolution of the time that clients are told. */
  private long addDays(long startMs, int dayCount) {
    return dayCount == 0 ? NEVER : Math.ceilDiv(startMs + dayCount * dayMs, 1000) * 1000;
  }
}
