package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.WriteResult;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UpdateAttributesRequest;
import io.wimbrel.protocol.v1.WriteCondition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves and deletes files.
 *
 * <p>Every chunk needs min_upload_pieces live pieces on distinct hosts, by the replicated host
 * statuses. A piece on an offline host is recorded, and counts when the host returns. A piece whose
 * host has restarted since its acknowledgement is not recorded. A rejected write changes nothing.
 */
final class FileCommands {
  /** Bounds the time and memory of a command: after this many chunks it deletes no further file. */
  static final int DELETION_CHUNK_LIMIT = 16_384;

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
  private final ChunkDeletion deletion;
  private final UsageTable usage;
  private final WriteOrderTable writeOrder;

  FileCommands(
      ApplyContext context,
      DirectoryTable directories,
      ChunkTable chunks,
      ChunkDeletion deletion,
      WriteOrderTable writeOrder) {
    this.writeOrder = writeOrder;
    this.context = context;
    this.directories = directories;
    this.chunks = chunks;
    this.deletion = deletion;
    usage = new UsageTable(context);
  }

  /** Adds one error per file to result, empty where it was saved. */
  void putFiles(PutFilesRequest request, WriteResult.Builder result) {
    for (NewFile file : request.getFilesList()) {
      try {
        reportModificationTime(result, putFile(request.getHeader(), file));
        result.addFileErrors("");
      } catch (RejectedRequestException e) {
        reportModificationTime(result, 0);
        result.addFileErrors(e.getMessage());
      }
    }
  }

  private void reportModificationTime(WriteResult.Builder result, long modifiedAtMs) {
    if (context.getFeatureLevel() >= FeatureLevels.LEVEL_3) {
      result.addModifiedAtMs(modifiedAtMs);
    }
  }

  /**
   * Gives info the time of its commit, but none before the replaced version's. A gateway sets the
   * time before a commit that may be delayed, and its clock may differ.
   */
  FileInfo advanceModificationTime(FileInfo info, @Nullable FileRow previous) {
    if (context.getFeatureLevel() < FeatureLevels.LEVEL_3) {
      return info;
    }
    long previousMs = previous == null ? 0 : previous.getInfo().getModifiedAtMs();
    return info.toBuilder().setModifiedAtMs(Math.max(context.proposedAtMs, previousMs)).build();
  }

  /** Returns the saved modification time, or 0 if the write was superseded. */
  private long putFile(RequestHeader header, NewFile file) {
    int subscriberId = header.getSubscriberId();
    FileInfo info = file.getInfo();
    validateInfo(info);
    requireFreeIndexes();
    FileRow previous = checkCondition(subscriberId, info.getKey(), file.getCondition());
    List<ChunkRecord> records = chunks.createRecords(file.getChunksList());
    requireSize(info.getSize(), records.stream().mapToLong(ChunkRecord::getLength).sum());
    if (!admitWrite(header, info, isConditional(file.getCondition()))) {
      return 0;
    }

    int fileIndex = directories.addFileNode(subscriberId, info.getKey());
    // The new node keeps the directory in existence; the new chunks reuse the freed indexes.
    removeVersion(subscriberId, previous);
    var owner = new ChunkTable.Owner(subscriberId, info.getKey(), "", fileIndex);
    return saveFile(
            owner,
            advanceModificationTime(info, previous),
            chunks.addChunks(owner, records),
            records.stream().mapToLong(ChunkRecord::getChunkId).toArray())
        .getModifiedAtMs();
  }

  void updateAttributes(UpdateAttributesRequest request, WriteResult.Builder result) {
    int subscriberId = request.getHeader().getSubscriberId();
    FileInfo info = request.getInfo();
    validateInfo(info);
    FileRow file = context.rows.findFile(subscriberId, info.getKey());
    if (file == null || file.getInfo().getVersion() != info.getVersion()) {
      throw new RejectedRequestException(
          "ServiceUnavailable", "version %d was overwritten or deleted", info.getVersion());
    }
    if (request.hasIfUnchanged()) {
      requireUnchanged(file, request.getIfUnchanged());
    }
    admitWrite(request.getHeader(), info, /* conditional= */ true);
    long modifiedAtMs = advanceModificationTime(info, file).getModifiedAtMs();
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

  /** Deletes a prefix of the keys, and returns the number of keys after it. */
  int deleteFiles(DeleteFilesRequest request) {
    int subscriberId = request.getHeader().getSubscriberId();
    int keyIndex = 0;
    int chunkCount = 0;
    for (; keyIndex < request.getKeysCount() && chunkCount < DELETION_CHUNK_LIMIT; keyIndex++) {
      String key = request.getKeys(keyIndex);
      WriteOrderTable.Position position =
          writeOrder.locateFileWrite(request.getHeader(), key, false);
      if (position.isSuperseded()) {
        context.traceChange(() -> ShardChanges.describeSupersededWrite(subscriberId, key, ""));
        continue;
      }
      if (position.needsNewTicket()) {
        break;
      }
      position.recordWrite();
      FileRow file = context.rows.findFile(subscriberId, key);
      if (file != null) {
        context.batch.deleteKey(ShardKeys.encodePathKey(ShardKeys.FILES, subscriberId, key));
        context.traceChange(() -> ShardChanges.describeDeletedFile(subscriberId, file.getInfo()));
        removeVersion(subscriberId, file);
        chunkCount += Extents.countChunks(file.getExtentsList());
      } else if (request.getHeader().hasWriteTicket()) {
        context.traceChange(() -> ShardChanges.describeDeletedAbsentKey(subscriberId, key));
      }
    }
    return request.getKeysCount() - keyIndex;
  }

  /** Rejects the request if the subscriber has a file. */
  void requireNoFiles(int subscriberId) {

    byte[] prefix = ShardKeys.encodeKey(ShardKeys.FILES, subscriberId);
    context.rows.forEachRow(
        prefix,
        FileRow.parser(),
        (_, file) -> {
          throw new RejectedRequestException(
              "BucketNotEmpty",
              "the bucket is not empty; delete its files first, such as '%s'",
              file.getInfo().getKey());
        });
  }

  /** Rejects every later attempt to save a file. */
  void closeSubscriber(int subscriberId) {
    context.batch.putValue(
        ShardKeys.encodeKey(ShardKeys.CLOSED_SUBSCRIBERS, subscriberId), new byte[0]);
  }

  boolean isClosed(int subscriberId) {
    return context.batch.getValue(
            ReadPurpose.CLIENT, ShardKeys.encodeKey(ShardKeys.CLOSED_SUBSCRIBERS, subscriberId))
        != null;
  }

  void requireOpen(int subscriberId) {
    if (isClosed(subscriberId)) {
      throw new RejectedRequestException("NoSuchBucket", "the bucket has been deleted");
    }
  }

  /**
   * Returns the key's current version, if any, or rejects the request if condition is not met or
   * the subscriber is closed.
   */
  @Nullable FileRow checkCondition(int subscriberId, String key, WriteCondition condition) {
    requireOpen(subscriberId);

    FileRow current = context.rows.findFile(subscriberId, key);
    if (condition.getIfAbsent() && current != null) {
      throw new RejectedRequestException("PreconditionFailed", "the key already exists");
    }
    if (!condition.getIfEtag().isEmpty()) {
      if (current == null) {
        throw new RejectedRequestException("NoSuchKey", "the key does not exist");
      }
      if (!current.getInfo().getEtag().equals(condition.getIfEtag())) {
        throw new RejectedRequestException(
            "PreconditionFailed",
            "the ETag must be %.128s, but was %s",
            condition.getIfEtag(),
            current.getInfo().getEtag());
      }
    }
    if (condition.hasIfUnchanged()) {
      requireUnchanged(current, condition.getIfUnchanged());
    }
    return current;
  }

  static boolean isConditional(WriteCondition condition) {
    return !condition.equals(WriteCondition.getDefaultInstance());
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
        && (current == null || !current.getInfo().equals(expected))) {
      throw new RejectedRequestException(
          "ServiceUnavailable", "version %d changed during the request", expected.getVersion());
    }
  }

  /** Removes the chunks and node of a version, if any, whose row the caller replaces or deletes. */
  void removeVersion(int subscriberId, @Nullable FileRow file) {
    if (file != null) {
      deletion.deleteExtents(subscriberId, file.getInfo().getKey(), file.getExtentsList());
      directories.removeFileNode(subscriberId, file.getInfo().getKey(), file.getFileIndex());
      usage.removeFile(subscriberId, file.getInfo().getKey(), file.getInfo().getSize());
      context.counters.setFileCount(context.counters.getFileCount() - 1);
    }
  }

  /** Makes the owner's key name the extents, under a new version. */
  FileInfo saveFile(ChunkTable.Owner owner, FileInfo info, List<Extent> extents, long[] chunkIds) {
    usage.addFile(owner.subscriberId(), owner.key(), info.getSize());
    long version = context.counters.getLastFileVersion() + 1;
    context.counters.setLastFileVersion(version).setFileCount(context.counters.getFileCount() + 1);
    FileInfo saved = info.toBuilder().setVersion(version).build();
    context.putRow(
        ShardKeys.encodePathKey(ShardKeys.FILES, owner.subscriberId(), owner.key()),
        FileRow.newBuilder()
            .setInfo(saved)
            .setFileIndex(owner.fileIndex())
            .addAllExtents(extents)
            .build());
    context.traceChange(
        () -> ShardChanges.describeSavedFile(owner.subscriberId(), saved, chunkIds));
    return saved;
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
