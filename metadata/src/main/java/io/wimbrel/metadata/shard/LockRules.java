package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.LockSettings;
import io.wimbrel.protocol.v1.ObjectLock;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.Retention;
import io.wimbrel.protocol.v1.RetentionMode;
import java.time.Instant;
import java.time.ZoneOffset;

/** Decides what Object Lock allows. It changes nothing. */
record LockRules(ApplyContext context) {
  /** Returns the lock to store with a new version, for which the client has requested one. */
  ObjectLock createLock(BucketSettings settings, ObjectLock requested) {
    requireEnabled(settings);
    return requested.hasRetention()
        ? requested.toBuilder().setRetention(startRetention(requested.getRetention())).build()
        : requested;
  }

  /** Gives info the bucket's default retention, unless it has its own. */
  FileInfo applyDefaultRetention(BucketSettings settings, FileInfo info) {
    LockSettings defaults = settings.getLock();
    if (defaults.getDefaultMode() == RetentionMode.RETENTION_MODE_NONE
        || info.getLock().hasRetention()) {
      return info;
    }
    long retainUntilMs =
        Instant.ofEpochMilli(context.proposedAtMs)
            .atOffset(ZoneOffset.UTC)
            .plusYears(defaults.getDefaultYears())
            .plusDays(defaults.getDefaultDays())
            .toInstant()
            .toEpochMilli();
    Retention retention =
        Retention.newBuilder()
            .setMode(defaults.getDefaultMode())
            .setRetainUntilMs(retainUntilMs)
            .setDurationMs(retainUntilMs - context.proposedAtMs)
            .build();
    FileInfo.Builder locked = info.toBuilder();
    locked.getLockBuilder().setRetention(startRetention(retention));
    return locked.build();
  }

  /** Returns stored with the present fields of change, or rejects the request. */
  ObjectLock updateLock(ObjectLock stored, ObjectLock change, boolean bypassGovernance) {
    ObjectLock.Builder updated = stored.toBuilder();
    if (change.hasLegalHold()) {
      updated.setLegalHold(change.getLegalHold());
    }
    if (!change.hasRetention()) {
      return updated.build();
    }
    Retention before = stored.getRetention();
    Retention after = startRetention(change.getRetention());
    if (isBinding(before, bypassGovernance)) {
      if (after.getMode() != before.getMode()
          || after.getRetainUntilMs() < before.getRetainUntilMs()) {
        throw createDenial(before);
      }
      after =
          after.toBuilder()
              .setElapsedDeadlineMs(
                  Math.max(after.getElapsedDeadlineMs(), before.getElapsedDeadlineMs()))
              .build();
    }
    return after.getMode() == RetentionMode.RETENTION_MODE_NONE
        ? updated.clearRetention().build()
        : updated.setRetention(after).build();
  }

  boolean isLocked(ObjectLock lock, boolean bypassGovernance) {
    return lock.getLegalHold() || isBinding(lock.getRetention(), bypassGovernance);
  }

  void requireUnlocked(ObjectLock lock, boolean bypassGovernance) {
    if (isLocked(lock, bypassGovernance)) {
      throw lock.getLegalHold()
          ? new RejectedRequestException("AccessDenied", "the version is under a legal hold")
          : createDenial(lock.getRetention());
    }
  }

  static void requireEnabled(BucketSettings settings) {
    if (!settings.hasLock()) {
      throw new RejectedRequestException(
          "InvalidRequest", "Object Lock is not enabled for the bucket");
    }
  }

  /** Only a key with full access may bypass a governance retention. */
  static boolean mayBypass(RequestHeader header, boolean bypassRequested) {
    return bypassRequested && !header.hasAppendRestriction();
  }

  private Retention startRetention(Retention requested) {
    return requested.toBuilder()
        .clearDurationMs()
        .setElapsedDeadlineMs(new ShardClock(context).getElapsedMs() + requested.getDurationMs())
        .build();
  }

  private boolean isBinding(Retention retention, boolean bypassGovernance) {
    return retention.getMode() != RetentionMode.RETENTION_MODE_NONE
        && !(bypassGovernance && retention.getMode() == RetentionMode.RETENTION_MODE_GOVERNANCE)
        && computeRemainingMs(retention) > 0;
  }

  private long computeRemainingMs(Retention retention) {
    return Math.max(
        retention.getRetainUntilMs() - context.proposedAtMs,
        retention.getElapsedDeadlineMs() - new ShardClock(context).getElapsedMs());
  }

  private RejectedRequestException createDenial(Retention retention) {
    return new RejectedRequestException(
        "AccessDenied",
        "the version is under %s retention until %s, for %d more seconds of the shard's uptime",
        retention.getMode() == RetentionMode.RETENTION_MODE_COMPLIANCE
            ? "compliance"
            : "governance",
        Instant.ofEpochMilli(retention.getRetainUntilMs()),
        Math.ceilDiv(computeRemainingMs(retention), 1000));
  }
}
