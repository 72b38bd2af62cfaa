package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.WriteResult;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.Versioning;
import io.wimbrel.protocol.v1.WriteCondition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves files.
 *
 * <p>Every chunk needs min_upload_pieces live pieces on distinct hosts, by the replicated host
 * statuses. A piece on an offline host is recorded, and counts when the host returns. A piece whose
 * host has restarted since its acknowledgement is not recorded. A rejected write changes nothing.
 */
final class FileCommands {
  private static final int MAX_KEY_BYTES = 1024;
  private static final int MAX_INFO_BYTES = 32 << 10;

  /**
   * Leaves room below the limits of the health tree for everything that one request can allocate.
   */
  private static final int MAX_CHUNK_INDEX = 1_000_000_000;

  private static final int MAX_NODE_INDEX = 500_000_000;

  private final ApplyContext context;
  private final DirectoryTable directories;
  private final ChunkTable chunks;
  private final VersionTable versions;
  private final LockRules locks;
  private final WriteOrderTable writeOrder;

  FileCommands(
      ApplyContext context,
      DirectoryTable directories,
      ChunkTable chunks,
      VersionTable versions,
      WriteOrderTable writeOrder) {
    this.writeOrder = writeOrder;
    this.context = context;
    this.directories = directories;
    this.chunks = chunks;
    this.versions = versions;
    locks = new LockRules(context);
  }

  /** The state of a key that a write has been checked against. */
  record Target(VersionRows bucket, BucketSettings settings, @Nullable FileRow current) {}

  /** Adds one error per file to result, empty where it was saved. */
  void putFiles(PutFilesRequest request, WriteResult.Builder result) {
    BucketSettings settings = readSettings(request.getHeader());
    for (NewFile file : request.getFilesList()) {
      FileInfo saved = FileInfo.getDefaultInstance();
      try {
        saved = putFile(request.getHeader(), settings, file);
        result.addFileErrors("");
      } catch (RejectedRequestException e) {
        result.addFileErrors(e.getMessage());
      }
      reportModificationTime(result, saved.getModifiedAtMs());
      if (settings.getRevision() > 0) {
        result.addSavedFiles(saved.toBuilder().clearKey().clearAttributes());
      }
    }
  }

  BucketSettings readSettings(RequestHeader header) {
    return versions.openBucket(header.getSubscriberId()).readSettings();
  }

  private void reportModificationTime(WriteResult.Builder result, long modifiedAtMs) {
    if (context.getFeatureLevel() >= FeatureLevels.LEVEL_3) {
      result.addModifiedAtMs(modifiedAtMs);
    }
  }

  /** Returns an empty info if the write was superseded. */
  private FileInfo putFile(RequestHeader header, BucketSettings settings, NewFile file) {
    int subscriberId = header.getSubscriberId();
    validateInfo(file.getInfo());
    FileInfo info = applyRequestedLock(settings, file.getInfo());
    requireFreeIndexes();
    Target target = checkCondition(header, settings, info.getKey(), file.getCondition());
    List<ChunkRecord> records = chunks.createRecords(file.getChunksList());
    requireSize(info.getSize(), records.stream().mapToLong(ChunkRecord::getLength).sum());
    if (!admitWrite(header, info, isConditional(settings, file.getCondition()))) {
      return FileInfo.getDefaultInstance();
    }
    int fileIndex = directories.addFileNode(subscriberId, info.getKey());
    // The new node keeps the directory in existence; the new chunks reuse the freed indexes.
    retireCurrent(target);
    var owner = new ChunkTable.Owner(subscriberId, info.getKey(), "", fileIndex);
    return saveFile(
        target,
        FileRow.newBuilder()
            .setInfo(info)
            .setFileIndex(fileIndex)
            .addAllExtents(chunks.addChunks(owner, records)),
        records.stream().mapToLong(ChunkRecord::getChunkId).toArray());
  }

  /** Starts the retention that the client has requested for info, if any. */
  FileInfo applyRequestedLock(BucketSettings settings, FileInfo info) {
    return info.hasLock()
        ? info.toBuilder().setLock(locks.createLock(settings, info.getLock())).build()
        : info;
  }

  void updateAttributes(UpdateAttributesRequest request, WriteResult.Builder result) {
    int subscriberId = request.getHeader().getSubscriberId();
    FileInfo info = request.getInfo();
    validateInfo(info);
    AppendRules.requireMutableKey(request.getHeader(), info.getKey());
    if (readSettings(request.getHeader()).getVersioning() != Versioning.VERSIONING_OFF) {
      throw new RejectedRequestException(
          "ServiceUnavailable", "versioning was enabled during the request");
    }
    FileRow file = context.rows.findFile(subscriberId, info.getKey());
    if (file == null || file.getInfo().getVersion() != info.getVersion()) {
      throw new RejectedRequestException(
          "ServiceUnavailable", "version %d was overwritten or deleted", info.getVersion());
    }
    if (request.hasIfUnchanged()) {
      requireUnchanged(file, request.getIfUnchanged());
    }
    admitWrite(request.getHeader(), info, /* conditional= */ true);
    long modifiedAtMs = versions.advanceModificationTime(info, file).getModifiedAtMs();
    reportModificationTime(result, modifiedAtMs);
    FileRow.Builder updated = file.toBuilder();
    updated
        .getInfoBuilder()
        .setModifiedAtMs(modifiedAtMs)
        .clearAttributes()
        .putAllAttributes(info.getAttributesMap());
    context.putRow(
        ShardKeys.encodePathKey(ShardKeys.FILES, subscriberId, info.getKey()), updated.build());
  }

  /** Rejects the request if the bucket has a file, a version or a delete marker. */
  void requireNoFiles(int subscriberId) {
    FileRow row = versions.openBucket(subscriberId).findAnyRow();
    if (row != null) {
      throw new RejectedRequestException(
          "BucketNotEmpty",
          "the bucket is not empty; delete its %s first, such as '%s'",
          VersionRows.isCurrent(row) && !row.getInfo().getDeleteMarker() ? "files" : "versions",
          row.getInfo().getKey());
    }
  }

  /** Rejects every later attempt to save a file. */
  void closeSubscriber(int subscriberId) {
    context.batch.deleteKey(ShardKeys.encodeKey(ShardKeys.BUCKET_SETTINGS, subscriberId));
    context.batch.putValue(
        ShardKeys.encodeKey(ShardKeys.CLOSED_SUBSCRIBERS, subscriberId), new byte[0]);
  }

  /** Rejects the request if condition is not met, or if the caller may not write key. */
  Target checkCondition(
      RequestHeader header, BucketSettings settings, String key, WriteCondition condition) {
    context.rows.requireOpen(header.getSubscriberId());
    VersionRows bucket = versions.openBucket(header.getSubscriberId());
    FileRow current = bucket.findCurrent(key);
    FileRow file = current == null || current.getInfo().getDeleteMarker() ? null : current;
    if (file != null) {
      checkEtag(file.getInfo().getEtag(), condition);
    } else if (condition.getIfPresent() || !condition.getIfEtag().isEmpty()) {
      throw new RejectedRequestException("NoSuchKey", "the key does not exist");
    }
    if (condition.hasIfUnchanged()) {
      requireUnchanged(file, condition.getIfUnchanged());
    }
    if (current != null) {
      AppendRules.requireMutableKey(header, key);
    }
    return new Target(bucket, settings, current);
  }

  private static void checkEtag(String etag, WriteCondition condition) {
    if (condition.getIfAbsent()
        || (!condition.getIfNotEtag().isEmpty() && etag.equals(condition.getIfNotEtag()))) {
      throw new RejectedRequestException("PreconditionFailed", "the key already exists");
    }
    if (!condition.getIfEtag().isEmpty() && !etag.equals(condition.getIfEtag())) {
      throw new RejectedRequestException(
          "PreconditionFailed", "the ETag must be %.128s, but was %s", condition.getIfEtag(), etag);
    }
  }

  /** In a versioned bucket every write leaves a version, so none may succeed without effect. */
  static boolean isConditional(BucketSettings settings, WriteCondition condition) {
    return settings.getVersioning() != Versioning.VERSIONING_OFF
        || !condition.equals(WriteCondition.getDefaultInstance());
  }

  /**
   * The last check of a write of info. Returns false if it must succeed without effect, which a
   * conditional write never does, and otherwise records its ticket.
   */
  boolean admitWrite(RequestHeader header, FileInfo info, boolean conditional) {
    WriteOrderTable.Position position =
        writeOrder.locateFileWrite(header, info.getKey(), conditional);
    if (position.isSuperseded()) {
      context.traceChange(() ->
          ShardChanges.describeSupersededWrite(
              header.getSubscriberId(), info.getKey(), info.getEtag()));
      return false;
    }
    position.requireCurrentTicket();
    position.recordWrite();
    return true;
  }

  /** Compares more than the version, which an update of the attributes retains. */
  private void requireUnchanged(@Nullable FileRow current, FileInfo expected) {
    if (context.getFeatureLevel() >= FeatureLevels.LEVEL_3
        && (current == null
            || !current.getInfo().equals(expected.toBuilder().clearExpiration().build()))) {
      throw new RejectedRequestException(
          "ServiceUnavailable", "version %d changed during the request", expected.getVersion());
    }
  }

  /** Removes the current version of target, or makes it noncurrent. {@link #saveFile} follows. */
  void retireCurrent(Target target) {
    versions.retireCurrent(target.bucket(), target.settings().getVersioning(), target.current());
  }

  /** Makes row the current version of target, and returns its info. */
  FileInfo saveFile(Target target, FileRow.Builder row, long[] chunkIds) {
    BucketSettings settings = target.settings();
    row.setInfo(
        locks.applyDefaultRetention(
            settings, versions.advanceModificationTime(row.getInfo(), target.current())));
    FileRow saved = versions.addCurrent(target.bucket(), settings.getVersioning(), row);
    context.traceChange(() ->
        ShardChanges.describeSavedFile(target.bucket().bucketId(), saved.getInfo(), chunkIds));
    return LifecycleRules.addExpiration(settings, saved);
  }

  void requireFreeIndexes() {
    int chunkIndexCount = context.counters.getChunkIndexesOrBuilder().getNextIndex();
    int nodeIndexCount =
        context.counters.getFileIndexesOrBuilder().getNextIndex()
            + context.counters.getDirectoryIndexesOrBuilder().getNextIndex();
    if (chunkIndexCount > MAX_CHUNK_INDEX || nodeIndexCount > MAX_NODE_INDEX) {
      throw new RejectedRequestException(
          "ServiceUnavailable",
          "the shard is full: it uses %d of %d chunk indexes and %d of %d file and directory indexes",
          chunkIndexCount,
          MAX_CHUNK_INDEX,
          nodeIndexCount,
          MAX_NODE_INDEX);
    }
  }

  static void validateInfo(FileInfo info) {
    int keyBytes = info.getKeyBytes().size();
    if (keyBytes == 0 || keyBytes > MAX_KEY_BYTES) {
      throw new RejectedRequestException(
          keyBytes == 0 ? "InvalidArgument" : "KeyTooLongError",
          "the key must have from 1 to %d bytes, but had %d",
          MAX_KEY_BYTES,
          keyBytes);
    }
    if (info.getSerializedSize() > MAX_INFO_BYTES) {
      throw new RejectedRequestException(
          "MetadataTooLarge",
          "the key and attributes must have at most %d bytes, but had %d",
          MAX_INFO_BYTES,
          info.getSerializedSize());
    }
  }

  static void requireSize(long declaredBytes, long chunkBytes) {
    if (declaredBytes != chunkBytes) {
      throw new RejectedRequestException(
          "IncompleteBody", "size is %d, but the chunks hold %d bytes", declaredBytes, chunkBytes);
    }
  }
}
