package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.ClockReading;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.LockSettings;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.UpdateObjectLockRequest;
import io.wimbrel.protocol.v1.Versioning;

/** Changes the settings of buckets and the locks of versions. */
final class SettingsCommands {
  /** Every write to the bucket parses its settings. */
  private static final int MAX_LIFECYCLE_BYTES = 128 << 10;

  private final ApplyContext context;
  private final VersionTable versions;
  private final FileCommands files;

  SettingsCommands(ApplyContext context, VersionTable versions, FileCommands files) {
    this.context = context;
    this.versions = versions;
    this.files = files;
  }

  void updateSettings(UpdateBucketSettingsRequest request, ClockReading reading) {
    RequestHeader header = request.getHeader();
    // The empty key, which no file has, stands for the bucket.
    AppendRules.requireMutableKey(header, "");
    context.rows.requireOpen(header.getSubscriberId());
    if (new UsageTable(context).needsCounting()) {
      throw new RejectedRequestException(
          "ServiceUnavailable", "the shard is still counting its files after an upgrade");
    }
    VersionRows bucket = versions.openBucket(header.getSubscriberId());
    BucketSettings.Builder settings = bucket.readSettings().toBuilder();
    switch (request.getChangeCase()) {
      case VERSIONING -> setVersioning(settings, request.getVersioning());
      case LOCK -> setLock(settings, request.getLock());
      case CREATE_WITH_LOCK -> enableLockOfNewBucket(bucket, settings);
      case LIFECYCLE -> {
        RejectedRequestException.requireRange(
            "the stored size of the lifecycle rules",
            request.getLifecycle().getSerializedSize(),
            0,
            MAX_LIFECYCLE_BYTES);
        settings.setLifecycle(request.getLifecycle());
      }
      case CHANGE_NOT_SET ->
          throw new RejectedRequestException("InvalidArgument", "change must be set");
    }
    files.admitWrite(header, FileInfo.getDefaultInstance(), /* conditional= */ true);
    new ShardClock(context).startIfStopped(reading);
    context.putRow(
        ShardKeys.encodeKey(ShardKeys.BUCKET_SETTINGS, bucket.bucketId()),
        settings.setRevision(settings.getRevision() + 1).build());
  }

  private static void setVersioning(BucketSettings.Builder settings, Versioning versioning) {
    if (versioning != Versioning.VERSIONING_ENABLED
        && (versioning != Versioning.VERSIONING_SUSPENDED || settings.hasLock())) {
      throw new RejectedRequestException(
          "InvalidBucketState", "versioning can only be suspended, and not with Object Lock");
    }
    settings.setVersioning(versioning);
  }

  private static void setLock(BucketSettings.Builder settings, LockSettings lock) {
    if (settings.getVersioning() != Versioning.VERSIONING_ENABLED) {
      throw new RejectedRequestException(
          "InvalidBucketState", "Object Lock needs versioning to be enabled");
    }
    settings.setLock(lock);
  }

  private static void enableLockOfNewBucket(VersionRows bucket, BucketSettings.Builder settings) {
    if (!settings.hasLock() && bucket.findAnyRow() != null) {
      throw new RejectedRequestException(
          "BucketAlreadyOwnedByYou",
          "the bucket has objects; use PutObjectLockConfiguration to enable Object Lock");
    }
    settings.setVersioning(Versioning.VERSIONING_ENABLED).setLock(settings.getLock());
  }

  void updateObjectLock(UpdateObjectLockRequest request) {
    RequestHeader header = request.getHeader();
    AppendRules.requireMutableKey(header, request.getKey());
    VersionRows bucket = versions.openBucket(header.getSubscriberId());
    LockRules.requireEnabled(bucket.readSettings());
    FileRow row = bucket.findVersion(request.getKey(), request.getVersionId());
    if (row == null) {
      throw new RejectedRequestException(
          request.getVersionId().isEmpty() ? "NoSuchKey" : "NoSuchVersion",
          "the version does not exist");
    }
    if (row.getInfo().getDeleteMarker()) {
      throw new RejectedRequestException("MethodNotAllowed", "a delete marker cannot be locked");
    }
    FileRow.Builder updated = row.toBuilder();
    updated
        .getInfoBuilder()
        .setLock(
            new LockRules(context)
                .updateLock(
                    row.getInfo().getLock(),
                    request.getLock(),
                    LockRules.mayBypass(header, request.getBypassGovernance())));
    files.admitWrite(header, row.getInfo(), /* conditional= */ true);
    versions.putRow(bucket, updated.build());
  }
}
