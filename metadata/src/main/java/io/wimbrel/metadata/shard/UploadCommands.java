package io.wimbrel.metadata.shard;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.wimbrel.metadata.shard.v1.ExpireUpload;
import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.PartRow;
import io.wimbrel.metadata.shard.v1.UploadRow;
import io.wimbrel.metadata.shard.v1.UploadRowOrBuilder;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Long and multipart uploads. An upload's chunks belong to a hidden file in the key's directory, so
 * they are indexed and repaired. Completion gives that file the key and moves no chunk.
 *
 * <p>Completion needs min_upload_pieces live pieces in every retained chunk, and removes unlisted
 * parts and unfinished attempts. Until then, reads and listings omit the upload, but its
 * directory's health includes it and lists it under its key.
 */
final class UploadCommands {
  static final int MAX_OPEN_UPLOADS_PER_SUBSCRIBER = 10_000;
  private static final int MAX_CHUNKS_PER_UPLOAD = 1 << 20;
  static final int MAX_PART_NUMBER = 10_000;
  private static final int MAX_PART_INFO_BYTES = 1024;
  private static final int MAX_UPLOAD_ID_BYTES = 128;

  private final ApplyContext context;
  private final DirectoryTable directories;
  private final ChunkTable chunks;
  private final ChunkDeletion deletion;
  private final FileCommands files;
  private final WriteOrderTable writeOrder;

  UploadCommands(
      ApplyContext context,
      DirectoryTable directories,
      ChunkTable chunks,
      ChunkDeletion deletion,
      FileCommands files,
      WriteOrderTable writeOrder) {
    this.writeOrder = writeOrder;
    this.context = context;
    this.directories = directories;
    this.chunks = chunks;
    this.deletion = deletion;
    this.files = files;
  }

  void beginUpload(BeginUploadRequest request, long timeMs) {
    int subscriberId = request.getHeader().getSubscriberId();
    UploadInfo info = request.getUpload();
    FileCommands.validateInfo(info.getInfo());
    RejectedRequestException.requireRange(
        "upload_id length", info.getUploadIdBytes().size(), 1, MAX_UPLOAD_ID_BYTES);
    files.requireFreeIndexes();
    requireOpen(subscriberId);
    // A client can neither list nor abort the upload of a single PUT, so it must not block others.
    boolean exempt = isLevel3() && !info.getMultipart();
    var upload =
        UploadRow.newBuilder()
            .setUpload(
                info.toBuilder()
                    .setInfo(
                        files.applyRequestedLock(
                            files.readSettings(request.getHeader()), info.getInfo()))
                    .clearParts()
                    .setExemptFromLimit(exempt))
            .setSubscriberId(subscriberId)
            .setActiveAtMs(timeMs);
    byte[] key = encodeKey(upload);
    if (context.rows.findRow(key, UploadRow.parser()) != null) {
      throw new RejectedRequestException(
          "InvalidArgument", "upload_id %s is already open", info.getUploadId());
    }
    if (!exempt) {
      int uploadCount = readUploadCount(subscriberId);
      if (uploadCount >= MAX_OPEN_UPLOADS_PER_SUBSCRIBER) {
        throw new RejectedRequestException(
            "InvalidRequest",
            "the bucket has the maximum of %d open uploads; complete or abort one",
            uploadCount);
      }
      writeUploadCount(subscriberId, uploadCount + 1);
    }

    context.putRow(
        key,
        upload
            .setFileIndex(directories.addFileNode(subscriberId, info.getInfo().getKey()))
            .build());
  }

  void appendChunks(AppendChunksRequest request, long timeMs) {
    requireOpen(request.getUpload().getHeader().getSubscriberId());
    UploadRow.Builder upload = requireMutableUpload(request.getUpload()).toBuilder();
    int fileIndex = upload.getFileIndex();
    int partNumber = request.getPartNumber();
    RejectedRequestException.requireRange("part_number", partNumber, 1, MAX_PART_NUMBER);
    files.requireFreeIndexes();
    if (upload.getChunkCount() + request.getChunksCount() > MAX_CHUNKS_PER_UPLOAD) {
      throw new RejectedRequestException(
          "EntityTooLarge", "an upload may hold at most %d chunks", MAX_CHUNKS_PER_UPLOAD);
    }
    byte[] partKey = ShardKeys.encodeKey(ShardKeys.PARTS, fileIndex, partNumber);
    PartRow previous = context.rows.findRow(partKey, PartRow.parser());
    if (previous != null && previous.getAttemptId() == request.getAttemptId()) {
      throw new RejectedRequestException(
          "InvalidPart",
          "attempt %016x at part %d is already complete",
          request.getAttemptId(),
          partNumber);
    }
    List<ChunkRecord> records =
        chunks.createRecords(
            request.getChunksList(),
            request.getAcceptsDegraded() && context.getFeatureLevel() >= FeatureLevels.LEVEL_4
                ? context.counters.getDataPieces()
                : context.minUploadPieces);
    byte[] attemptPrefix =
        ShardKeys.encodeAttemptPrefix(fileIndex, partNumber, request.getAttemptId());
    if (request.hasCompletedPart()) {
      PartInfo part = request.getCompletedPart();
      RejectedRequestException.requireRange(
          "completed_part length", part.getSerializedSize(), 0, MAX_PART_INFO_BYTES);
      FileCommands.requireSize(
          part.getSize(),
          countBytes(readExtents(attemptPrefix))
              + records.stream().mapToLong(ChunkRecord::getLength).sum());
      WriteOrderTable.Position position =
          writeOrder.locatePartWrite(
              request.getUpload().getHeader(), encodeKey(upload), partNumber);
      if (position.isSuperseded()) {
        upload.setChunkCount(
            upload.getChunkCount() - releaseExtents(upload, attemptPrefix, Set.of()));
        context.putRow(encodeKey(upload), upload.build());
        return;
      }
      position.requireCurrentTicket();
      position.recordWrite();
      if (previous != null) {
        byte[] previousPrefix =
            ShardKeys.encodeAttemptPrefix(fileIndex, partNumber, previous.getAttemptId());
        upload.setChunkCount(
            upload.getChunkCount() - releaseExtents(upload, previousPrefix, Set.of()));
      }
      context.putRow(
          partKey,
          PartRow.newBuilder()
              .setPart(part.toBuilder().setPartNumber(partNumber))
              .setAttemptId(request.getAttemptId())
              .build());
    }
    long sequence = upload.getNextExtentSequence();
    for (Extent extent : chunks.addChunks(getOwner(upload), records)) {
      context.putRow(Bytes.concat(attemptPrefix, Longs.toByteArray(sequence++)), extent);
    }
    upload
        .setNextExtentSequence(sequence)
        .setChunkCount(upload.getChunkCount() + records.size())
        .setActiveAtMs(timeMs);
    context.putRow(encodeKey(upload), upload.build());
  }

  FileInfo completeUpload(CompleteUploadRequest request) {
    RequestHeader header = request.getUpload().getHeader();
    UploadRow upload = requireMutableUpload(request.getUpload());
    ChunkTable.Owner owner = getOwner(upload);
    List<Extent> extents = selectExtents(upload, request.getPartsList());
    long size = countBytes(extents);
    if (request.getInfo().getSize() != 0) {
      FileCommands.requireSize(request.getInfo().getSize(), size);
    }
    BucketSettings settings = files.readSettings(header);
    FileInfo.Builder completed =
        files.applyRequestedLock(settings, request.getInfo()).toBuilder()
            .setKey(owner.key())
            .setSize(size);
    if (upload.getUpload().getInfo().hasLock()) {
      completed.setLock(upload.getUpload().getInfo().getLock());
    }
    FileInfo info = completed.build();
    FileCommands.validateInfo(info);
    FileCommands.Target target =
        files.checkCondition(header, settings, owner.key(), request.getCondition());
    extents.forEach(chunks::requireUploadHealth);
    if (!files.admitWrite(
        header, info, FileCommands.isConditional(settings, request.getCondition()))) {
      discardUpload(upload);
      return info;
    }
    closeUpload(upload, new HashSet<>(extents));
    files.retireCurrent(target);
    return files.saveFile(
        target,
        FileRow.newBuilder().setInfo(info).setFileIndex(owner.fileIndex()).addAllExtents(extents),
        chunks.readTracedChunkIds(extents));
  }

  /** Returns the extents of the requested parts, in order. */
  private List<Extent> selectExtents(UploadRow upload, List<PartInfo> requestedParts) {
    RejectedRequestException.requireRange("part count", requestedParts.size(), 1, MAX_PART_NUMBER);
    Map<Integer, PartRow> storedParts = context.rows.readParts(upload);
    List<Extent> extents = new ArrayList<>();
    long previousNumber = Long.MIN_VALUE;
    for (PartInfo requested : requestedParts) {
      int partNumber = requested.getPartNumber();
      if (partNumber <= previousNumber) {
        throw new RejectedRequestException(
            "InvalidPartOrder",
            "part numbers must ascend, but %d follows %d",
            partNumber,
            previousNumber);
      }
      PartRow stored = storedParts.get(partNumber);
      if (stored == null || !matchesPart(stored.getPart(), requested)) {
        throw new RejectedRequestException(
            "InvalidPart",
            "the upload has no part %d with ETag %.128s",
            partNumber,
            requested.getEtag());
      }
      extents.addAll(
          readExtents(
              ShardKeys.encodeAttemptPrefix(
                  upload.getFileIndex(), partNumber, stored.getAttemptId())));
      previousNumber = partNumber;
    }
    return extents;
  }

  /** The file's checksum derives from those of the parts, which an equal MD5 does not imply. */
  private boolean matchesPart(PartInfo stored, PartInfo requested) {
    return stored.getEtag().equals(requested.getEtag())
        && (!isLevel3()
            || stored
                .getAttributesMap()
                .entrySet()
                .containsAll(requested.getAttributesMap().entrySet()));
  }

  void abortUpload(UploadRequest request) {
    discardUpload(requireMutableUpload(request));
  }

  private UploadRow requireMutableUpload(UploadRequest request) {
    UploadRow upload = context.rows.requireUpload(request);
    AppendRules.requireMutableUpload(request.getHeader(), upload.getUpload());
    return upload;
  }

  void expireUpload(ExpireUpload command) {
    UploadRow upload = context.rows.requireUpload(command.getUpload());
    if (upload.getActiveAtMs() == command.getActiveAtMs()) {
      discardUpload(upload);
    }
  }

  /**
   * Closes a subscriber that has neither a file nor an open multipart upload. The uploads of its
   * unacknowledged PUTs can no longer complete; their gateways abort them, or they expire.
   */
  void closeSubscriber(int subscriberId) {
    files.requireNoFiles(subscriberId);
    // A repeated call succeeds, even if the first one ran below level 3.
    if (isLevel3() && !context.rows.isClosed(subscriberId)) {
      context.rows.forEachRow(
          ShardKeys.encodeUploadPrefix(subscriberId, ""),
          UploadRow.parser(),
          (_, row) -> {
            if (row.getUpload().getMultipart()) {
              throw new RejectedRequestException(
                  context.getFeatureLevel() >= FeatureLevels.LEVEL_4
                      ? "BucketHasUploads"
                      : "BucketNotEmpty",
                  "the bucket is not empty; abort its multipart uploads first, such as %s of '%s'",
                  row.getUpload().getUploadId(),
                  row.getUpload().getInfo().getKey());
            }
          });
    }
    files.closeSubscriber(subscriberId);
  }

  private void requireOpen(int subscriberId) {
    if (isLevel3()) {
      context.rows.requireOpen(subscriberId);
    }
  }

  private boolean isLevel3() {
    return context.getFeatureLevel() >= FeatureLevels.LEVEL_3;
  }

  private void discardUpload(UploadRow upload) {
    closeUpload(upload, Set.of());
    ChunkTable.Owner owner = getOwner(upload);
    directories.removeFileNode(owner.subscriberId(), owner.key(), owner.fileIndex());
  }

  /** Deletes the upload's rows, and its chunks other than those of retainedExtents. */
  private void closeUpload(UploadRow upload, Set<Extent> retainedExtents) {
    releaseExtents(
        upload,
        ShardKeys.encodeKey(ShardKeys.PART_EXTENTS, upload.getFileIndex()),
        retainedExtents);
    context.rows.forEachRow(
        ShardKeys.encodeKey(ShardKeys.PARTS, upload.getFileIndex()),
        PartRow.parser(),
        (key, _) -> context.batch.deleteKey(key));
    context.batch.deleteKey(encodeKey(upload));
    if (!upload.getUpload().getExemptFromLimit()) {
      writeUploadCount(upload.getSubscriberId(), readUploadCount(upload.getSubscriberId()) - 1);
    }
  }

  /** Deletes the extent rows under prefix, and returns the number of chunks removed with them. */
  private int releaseExtents(
      UploadRowOrBuilder upload, byte[] prefix, Set<Extent> retainedExtents) {
    List<Extent> removedExtents = new ArrayList<>();
    context.rows.forEachRow(
        prefix,
        Extent.parser(),
        (key, extent) -> {
          context.batch.deleteKey(key);
          if (!retainedExtents.contains(extent)) {
            removedExtents.add(extent);
          }
        });
    ChunkTable.Owner owner = getOwner(upload);
    deletion.deleteExtents(owner.subscriberId(), owner.key(), removedExtents);
    return Extents.countChunks(removedExtents);
  }

  private List<Extent> readExtents(byte[] attemptPrefix) {
    List<Extent> extents = new ArrayList<>();
    context.rows.forEachRow(attemptPrefix, Extent.parser(), (_, extent) -> extents.add(extent));
    return extents;
  }

  private int readUploadCount(int subscriberId) {
    byte[] value =
        context.batch.getValue(
            ReadPurpose.CLIENT, ShardKeys.encodeKey(ShardKeys.UPLOAD_COUNTS, subscriberId));
    return value == null ? 0 : Ints.fromByteArray(value);
  }

  private void writeUploadCount(int subscriberId, int uploadCount) {
    byte[] key = ShardKeys.encodeKey(ShardKeys.UPLOAD_COUNTS, subscriberId);
    if (uploadCount == 0) {
      context.batch.deleteKey(key);
    } else {
      context.batch.putValue(key, Ints.toByteArray(uploadCount));
    }
  }

  private static long countBytes(List<Extent> extents) {
    return extents.stream().mapToLong(Extents::countBytes).sum();
  }

  private static ChunkTable.Owner getOwner(UploadRowOrBuilder upload) {
    UploadInfo info = upload.getUpload();
    return new ChunkTable.Owner(
        upload.getSubscriberId(),
        info.getInfo().getKey(),
        info.getUploadId(),
        upload.getFileIndex());
  }

  private static byte[] encodeKey(UploadRowOrBuilder upload) {
    ChunkTable.Owner owner = getOwner(upload);
    return ShardKeys.encodeUploadKey(owner.subscriberId(), owner.key(), owner.uploadId());
  }
}
