package io.wimbrel.metadata.shard;

import com.google.common.base.Strings;
import io.wimbrel.metadata.shard.v1.ExpireVersions;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.metadata.shard.v1.UploadRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.LifecycleRule;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a shard's leader over the buckets that have lifecycle rules. It reads snapshots and
 * proposes what has expired; the command checks each version again. Not thread-safe.
 */
final class LifecyclePass {
  /** A version outlives its expiration by at most a day divided by this, plus one pass. */
  static final int PASSES_PER_DAY = 24;

  private static final int STEP_ROWS = 512;

  /** The progress in one bucket. */
  private final class BucketScan {
    private final int bucketId;
    private final BucketSettings settings;
    private final String prefix;
    private LifecycleRules rules = new LifecycleRules(List.of(), dayMs);
    private String lastKey = "";
    private long lastVersion = VersionRows.END;
    private long noncurrentCount;
    private boolean finished;

    BucketScan(int bucketId, BucketSettings settings) {
      this.bucketId = bucketId;
      this.settings = settings;
      prefix =
          settings.getLifecycle().getRulesList().stream()
              .map(LifecycleRule::getPrefix)
              .reduce(Strings::commonPrefix)
              .orElseThrow();
    }

    /** Visits the next rows, and returns a command of bounded cost for the expired ones. */
    ExpireVersions selectVersions(ShardRows rows) {
      var bucket = new VersionRows(rows, bucketId);
      var cursor = new VersionCursor(bucket, prefix, lastKey, lastVersion);
      var command =
          ExpireVersions.newBuilder()
              .setBucketId(bucketId)
              .setSettingsRevision(settings.getRevision());
      long timeMs = readTimeMs(rows);
      int chunkCount = 0;
      long costBytes = 0;
      for (int rowCount = 0;
          rowCount < STEP_ROWS
              && chunkCount < DeleteCommands.DELETION_CHUNK_LIMIT
              && costBytes < CommandCosts.TARGET_BYTES;
          rowCount++) {
        FileRow row = cursor.readNextRow();
        if (row == null) {
          finished = true;
          break;
        }
        if (visitRow(bucket, row, timeMs)) {
          command.addVersions(LifecycleRules.describeVersion(row));
          chunkCount += Extents.countChunks(row.getExtentsList());
          costBytes += CommandCosts.estimateKeyBytes(lastKey);
        }
      }
      return command.build();
    }

    /** Returns whether row has expired. */
    private boolean visitRow(VersionRows bucket, FileRow row, long timeMs) {
      FileInfo info = row.getInfo();
      if (!info.getKey().equals(lastKey)) {
        rules = LifecycleRules.selectRules(settings, info.getKey(), dayMs);
        noncurrentCount = 0;
      }
      lastKey = info.getKey();
      lastVersion = info.getVersion();
      if (VersionRows.isCurrent(row)) {
        noncurrentCount = 0;
        return rules.isCurrentExpired(row, timeMs)
            && (!info.getDeleteMarker() || bucket.findOlderVersion(row) == null);
      }
      boolean expired = rules.isNoncurrentExpired(row, noncurrentCount, timeMs);
      noncurrentCount += info.getDeleteMarker() ? 0 : 1;
      return expired;
    }

    List<CompletableFuture<CommandResult>> abortUploads(ShardRows rows) {
      long timeMs = readTimeMs(rows);
      List<CompletableFuture<CommandResult>> aborts = new ArrayList<>();
      if (new VersionRows(rows, bucketId).readSettings().equals(settings)) {
        rows.forEachRow(
            ShardKeys.encodeUploadPrefix(bucketId, prefix),
            UploadRow.parser(),
            (_, row) -> {
              if (LifecycleRules.selectRules(settings, row.getUpload().getInfo().getKey(), dayMs)
                  .isUploadExpired(row.getUpload(), timeMs)) {
                aborts.add(replica.proposeExpiry(row));
              }
            });
      }
      return aborts;
    }
  }

  private final ShardReplica replica;
  private final InstantSource wallClock;
  private final long dayMs;
  private int nextBucketId;
  private @Nullable BucketScan scan;

  LifecyclePass(ShardReplica replica, InstantSource wallClock, long dayMs) {
    this.replica = replica;
    this.wallClock = wallClock;
    this.dayMs = dayMs;
  }

  /** Waits for the commands of one step. Returns false at the end of the pass. */
  boolean runStep() {
    if (!replica.isLeader()) {
      return false;
    }
    ShardStateMachine state = replica.awaitCurrentState();
    if (scan == null || scan.finished) {
      scan = state.queryRows(ReadPurpose.MAINTENANCE, this::findNextBucket).orElse(null);
      if (scan == null) {
        return false;
      }
      state.queryRows(ReadPurpose.MAINTENANCE, scan::abortUploads).forEach(Rpcs::await);
    }
    ExpireVersions command = state.queryRows(ReadPurpose.MAINTENANCE, scan::selectVersions);
    if (command.getVersionsCount() > 0) {
      Rpcs.await(
          replica.proposeTimedCommand(
              ShardCommand.newBuilder()
                  .setMaxRemovedChunks(ChunkDeletion.MAX_STEP_CHUNKS)
                  .setExpireVersions(command)));
    }
    return true;
  }

  private Optional<BucketScan> findNextBucket(ShardRows rows) {
    List<BucketScan> found = new ArrayList<>();
    rows.scanRows(
        ShardKeys.BUCKET_SETTINGS,
        ShardKeys.encodeKey(ShardKeys.BUCKET_SETTINGS, nextBucketId),
        BucketSettings.parser(),
        (key, settings) -> {
          int bucketId = ShardKeys.decodeNumber(key, 0);
          nextBucketId = bucketId + 1;
          if (settings.getLifecycle().getRulesList().stream().anyMatch(LifecycleRule::getEnabled)) {
            found.add(new BucketScan(bucketId, settings));
          }
          return found.isEmpty();
        });
    return found.stream().findFirst();
  }

  private long readTimeMs(ShardRows rows) {
    return ShardClock.getLifecycleTimeMs(rows.readCounters(), wallClock.millis());
  }
}
