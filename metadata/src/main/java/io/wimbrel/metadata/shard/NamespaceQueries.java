package io.wimbrel.metadata.shard;

import com.google.common.collect.Maps;
import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.PartRow;
import io.wimbrel.metadata.shard.v1.UploadRow;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListFilesResponse;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.ListUploadsResponse;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import io.wimbrel.protocol.v1.Versioning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers reads of files and uploads from one consistent view of the store. */
final class NamespaceQueries {
  static final int MAX_LIST_ENTRIES = 1000;

  private static final int MAX_CHUNKS_PER_RESPONSE = 4096;

  /** The attributes that a listing of uploads shows. The others may have 16 KiB per entry. */
  private static final String LISTED_ATTRIBUTE_PREFIX = "x-amz-checksum-";

  /** Upper bounds for the parsed and the serialized form together. */
  private static final long INFO_MEMORY_BYTES = 48 << 10;

  private static final long LIST_ENTRY_MEMORY_BYTES = 4 << 10;
  private static final long CHUNK_MEMORY_BYTES = 1 << 10;
  private static final long PART_MEMORY_BYTES = 1 << 10;

  private NamespaceQueries() {}

  static long estimateMemoryBytes(GetFileRequest request) {
    return INFO_MEMORY_BYTES
        + Math.clamp(request.getMaxChunks(), 0, MAX_CHUNKS_PER_RESPONSE) * CHUNK_MEMORY_BYTES;
  }

  static long estimateMemoryBytes(UploadRequest request) {
    return INFO_MEMORY_BYTES + getMaxParts(request) * PART_MEMORY_BYTES;
  }

  static long estimateListingMemoryBytes(int maxEntries) {
    return INFO_MEMORY_BYTES
        + Math.clamp(maxEntries, 0, MAX_LIST_ENTRIES) * LIST_ENTRY_MEMORY_BYTES;
  }

  private static int getMaxParts(UploadRequest request) {
    if (request.getOmitParts()) {
      return 0;
    }
    return request.getMaxParts() > 0
        ? Math.min(request.getMaxParts(), UploadCommands.MAX_PART_NUMBER)
        : UploadCommands.MAX_PART_NUMBER;
  }

  static GetFileResponse getFile(ShardRows rows, HostStatusTable hosts, GetFileRequest request) {
    RejectedRequestException.requireRange("offset", request.getOffset(), 0, Long.MAX_VALUE);
    var bucket = new VersionRows(rows, request.getHeader().getSubscriberId());
    FileRow file = bucket.findVersion(request.getKey(), request.getVersionId());
    if (file == null) {
      return GetFileResponse.getDefaultInstance();
    }
    if (file.getInfo().getDeleteMarker()) {
      return GetFileResponse.newBuilder().setDeleteMarker(file.getInfo()).build();
    }
    BucketSettings settings = bucket.readSettings();
    int maxChunks = Math.min(request.getMaxChunks(), MAX_CHUNKS_PER_RESPONSE);
    return GetFileResponse.newBuilder()
        .setInfo(LifecycleRules.addExpiration(settings, file))
        .setVersionedBucket(settings.getVersioning() != Versioning.VERSIONING_OFF)
        .addAllChunks(readFileChunks(rows, hosts, file, request.getOffset(), maxChunks, _ -> true))
        .build();
  }

  /** Returns, in file order, up to maxChunks selected chunks that end after startOffset. */
  static List<FileChunk> readFileChunks(
      ShardRows rows,
      HostStatusTable hosts,
      FileRow file,
      long startOffset,
      int maxChunks,
      IntPredicate selected) {
    List<FileChunk.Builder> chunks = new ArrayList<>();
    long extentOffset = 0;
    for (Extent extent : file.getExtentsList()) {
      long extentEnd = extentOffset + Extents.countBytes(extent);
      int chunkCount = extentEnd > startOffset ? extent.getChunkCount() : 0;
      for (int position = 0; position < chunkCount && chunks.size() < maxChunks; position++) {
        long chunkOffset = extentOffset + (long) position * extent.getChunkLength();
        long chunkEnd =
            position == chunkCount - 1 ? extentEnd : chunkOffset + extent.getChunkLength();
        int chunkIndex = extent.getFirstChunkIndex() + position;
        if (chunkEnd > startOffset && selected.test(chunkIndex)) {
          chunks.add(FileChunk.newBuilder().setFileOffset(chunkOffset).setChunkIndex(chunkIndex));
        }
      }
      extentOffset = extentEnd;
    }
    List<ChunkRecord> records =
        rows.getChunks(chunks.stream().mapToInt(FileChunk.Builder::getChunkIndex).toArray());
    return IntStream.range(0, chunks.size())
        .mapToObj(index -> {
          long liveMask = hosts.computeLiveMask(records.get(index));
          return chunks
              .get(index)
              .setRecord(records.get(index))
              .setLiveMask(liveMask)
              .setHealth(Long.bitCount(liveMask))
              .build();
        })
        .toList();
  }

  static ListFilesResponse listFiles(ShardRows rows, ListFilesRequest request) {
    var listing = new FileListing(request);
    byte[] prefix = listing.encodeKey(request.getPrefix());
    listing.seekKey = getGreaterKey(prefix, ShardKeys.getSuccessor(listing.startAfter));
    while (listing.seekKey != null) {
      byte[] startKey = listing.seekKey;
      listing.seekKey = null;
      rows.scanRows(
          prefix, startKey, FileRow.parser(), (_, file) -> listing.visitFile(file.getInfo()));
    }
    return listing.response.build();
  }

  /** One page of a listing. It seeks past each common prefix, so its cost follows the page size. */
  private static final class FileListing {
    private final ListFilesRequest request;
    private final ListFilesResponse.Builder response = ListFilesResponse.newBuilder();
    private final byte[] startAfter;
    private byte @Nullable [] seekKey;

    FileListing(ListFilesRequest request) {
      this.request = request;
      startAfter = encodeKey(request.getStartAfter());
    }

    private byte[] encodeKey(String path) {
      return ShardKeys.encodePathKey(ShardKeys.FILES, request.getHeader().getSubscriberId(), path);
    }

    /** Returns false to end the scan, which resumes at seekKey if that is set. */
    boolean visitFile(FileInfo info) {
      String commonPrefix = findCommonPrefix(request, info.getKey());
      boolean listed =
          commonPrefix == null || Arrays.compareUnsigned(encodeKey(commonPrefix), startAfter) > 0;
      int entryCount = response.getFilesCount() + response.getCommonPrefixesCount();
      if (listed && entryCount >= Math.min(request.getMaxEntries(), MAX_LIST_ENTRIES)) {
        response.setTruncated(true);
        return false;
      }
      if (commonPrefix == null) {
        response.addFiles(info.toBuilder().clearAttributes());
        return true;
      }
      if (listed) {
        response.addCommonPrefixes(commonPrefix);
      }
      seekKey = ShardKeys.getTextPrefixEnd(encodeKey(commonPrefix));
      return false;
    }
  }

  static @Nullable String findCommonPrefix(ListFilesRequest request, String key) {
    String delimiter = request.getDelimiter();
    int index = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, request.getPrefix().length());
    return index < 0 ? null : key.substring(0, index + delimiter.length());
  }

  static UploadInfo getUpload(ShardRows rows, UploadRequest request) {
    UploadRow upload = rows.requireUpload(request);
    UploadInfo.Builder response = upload.getUpload().toBuilder();
    int maxParts = getMaxParts(request);
    if (maxParts > 0) {
      byte[] prefix = ShardKeys.encodeKey(ShardKeys.PARTS, upload.getFileIndex());
      rows.scanRows(
          prefix,
          prefix,
          PartRow.parser(),
          (_, row) -> response.addParts(row.getPart()).getPartsCount() < maxParts);
    }
    return response.build();
  }

  static ListUploadsResponse listUploads(ShardRows rows, ListUploadsRequest request) {
    int subscriberId = request.getHeader().getSubscriberId();
    byte[] prefix = ShardKeys.encodeUploadPrefix(subscriberId, request.getPrefix());
    byte[] marker =
        ShardKeys.encodeUploadKey(
            subscriberId, request.getKeyMarker(), request.getUploadIdMarker());
    byte[] startKey =
        request.getUploadIdMarker().isEmpty()
            ? ShardKeys.getTextPrefixEnd(marker)
            : ShardKeys.getSuccessor(marker);
    var response = ListUploadsResponse.newBuilder();
    rows.scanRows(
        prefix,
        getGreaterKey(prefix, startKey),
        UploadRow.parser(),
        (_, row) -> {
          UploadInfo upload = row.getUpload();
          if (upload.getMultipart()) {
            if (response.getUploadsCount() >= Math.min(request.getMaxEntries(), MAX_LIST_ENTRIES)) {
              response.setTruncated(true);
              return false;
            }
            response.addUploads(removeUnlistedAttributes(upload));
          }
          return true;
        });
    return response.build();
  }

  private static UploadInfo removeUnlistedAttributes(UploadInfo upload) {
    UploadInfo.Builder listed = upload.toBuilder();
    listed
        .getInfoBuilder()
        .clearAttributes()
        .putAllAttributes(
            Maps.filterKeys(
                upload.getInfo().getAttributesMap(),
                name -> name.startsWith(LISTED_ATTRIBUTE_PREFIX)));
    return listed.build();
  }

  private static byte[] getGreaterKey(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) >= 0 ? first : second;
  }
}
