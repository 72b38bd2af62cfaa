package io.wimbrel.metadata.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.PartRow;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.shard.v1.UploadRow;
import io.wimbrel.metadata.shard.v1.UsageRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreReader;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.UploadRequest;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Reads and parses a shard's rows, and charges each read to one purpose. */
record ShardRows(StoreReader reader, ReadPurpose purpose) {
  static final int NO_OWNER = -1;
  static final int MULTIPLE_OWNERS = -2;

  static <T> T parseRow(Parser<T> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("a shard row of " + value.length + " bytes is malformed", e);
    }
  }

  <T> @Nullable T findRow(byte[] key, Parser<T> parser) {
    byte[] value = reader.getValue(purpose, key);
    return value == null ? null : parseRow(parser, value);
  }

  /** Returns a row to which another row refers. */
  <T> T getRow(byte[] key, Parser<T> parser) {
    T row = findRow(key, parser);
    if (row == null) {
      throw new IllegalStateException("shard row " + HexFormat.of().formatHex(key) + " is missing");
    }
    return row;
  }

  /** Visits the rows under prefix from startKey, until visitor returns false. */
  <T> void scanRows(
      byte[] prefix, byte[] startKey, Parser<T> parser, BiPredicate<byte[], T> visitor) {
    reader.scanForward(
        purpose, prefix, startKey, (key, value) -> visitor.test(key, parseRow(parser, value)));
  }

  <T> void forEachRow(byte[] prefix, Parser<T> parser, BiConsumer<byte[], T> visitor) {
    scanRows(
        prefix,
        prefix,
        parser,
        (key, row) -> {
          visitor.accept(key, row);
          return true;
        });
  }

  boolean isClosed(int bucketId) {
    return reader.getValue(purpose, ShardKeys.encodeKey(ShardKeys.CLOSED_SUBSCRIBERS, bucketId))
        != null;
  }

  /** Keeps a caller with an outdated id from taking a deleted bucket for its empty successor. */
  void requireOpen(int bucketId) {
    if (isClosed(bucketId)) {
      throw new RejectedRequestException("NoSuchBucket", "the bucket has been deleted");
    }
  }

  /** Returns the counters, which are all 0 before the first command. */
  ShardCounters readCounters() {
    return Objects.requireNonNullElse(
        findRow(ShardKeys.COUNTERS, ShardCounters.parser()), ShardCounters.getDefaultInstance());
  }

  UsageRow readUsage(int subscriberId) {
    return Objects.requireNonNullElse(
        findRow(ShardKeys.encodeKey(ShardKeys.USAGE, subscriberId), UsageRow.parser()),
        UsageRow.getDefaultInstance());
  }

  HostStatusTable readHostTable() {
    List<HostStatus> statuses = new ArrayList<>();
    forEachRow(ShardKeys.HOSTS, HostStatus.parser(), (_, status) -> statuses.add(status));
    return HostStatusTable.EMPTY.withStatuses(readCounters().getHostEventSequence(), statuses);
  }

  @Nullable FileRow findFile(int subscriberId, String key) {
    return findRow(ShardKeys.encodePathKey(ShardKeys.FILES, subscriberId, key), FileRow.parser());
  }

  @Nullable DirectoryRow findDirectory(int subscriberId, String path) {
    return findRow(
        ShardKeys.encodePathKey(ShardKeys.DIRECTORIES, subscriberId, path), DirectoryRow.parser());
  }

  /** Returns the upload, or rejects the request with NoSuchUpload. */
  UploadRow requireUpload(UploadRequest request) {
    byte[] key =
        ShardKeys.encodeUploadKey(
            request.getHeader().getSubscriberId(), request.getKey(), request.getUploadId());
    UploadRow upload = findRow(key, UploadRow.parser());
    if (upload == null) {
      throw new RejectedRequestException(
          "NoSuchUpload", "the key has no open upload with id %.128s", request.getUploadId());
    }
    return upload;
  }

  /** Returns an upload's completed parts by ascending part number. */
  Map<Integer, PartRow> readParts(UploadRow upload) {
    Map<Integer, PartRow> parts = new LinkedHashMap<>();
    forEachRow(
        ShardKeys.encodeKey(ShardKeys.PARTS, upload.getFileIndex()),
        PartRow.parser(),
        (_, row) -> parts.put(row.getPart().getPartNumber(), row));
    return parts;
  }

  /** Returns one record per index, null where there is none. */
  List<@Nullable ChunkRecord> findChunks(int[] chunkIndexes) {
    List<byte[]> keys = new ArrayList<>(chunkIndexes.length);
    for (int chunkIndex : chunkIndexes) {
      keys.add(ShardKeys.encodeKey(ShardKeys.CHUNKS, chunkIndex));
    }
    List<@Nullable ChunkRecord> records = new ArrayList<>(chunkIndexes.length);
    for (byte[] value : reader.getValues(purpose, keys)) {
      records.add(value == null ? null : parseRow(ChunkRecord.parser(), value));
    }
    return records;
  }

  /** Returns the records of chunks to which another row refers. */
  List<ChunkRecord> getChunks(int[] chunkIndexes) {
    List<ChunkRecord> records = new ArrayList<>(chunkIndexes.length);
    for (ChunkRecord record : findChunks(chunkIndexes)) {
      if (record == null) {
        throw new IllegalStateException("chunk " + chunkIndexes[records.size()] + " has no record");
      }
      records.add(record);
    }
    return records;
  }

  void scanChunks(int firstChunkIndex, Shard.ChunkVisitor visitor) {
    scanRows(
        ShardKeys.CHUNKS,
        ShardKeys.encodeKey(ShardKeys.CHUNKS, firstChunkIndex),
        ChunkRecord.parser(),
        (key, record) -> visitor.visitChunk(ShardKeys.decodeNumber(key, 0), record));
  }

  void scanMarkedChunks(int firstChunkIndex, Shard.ChunkVisitor visitor) {
    reader.scanForward(
        purpose,
        ShardKeys.MARKED_CHUNKS,
        ShardKeys.encodeKey(ShardKeys.MARKED_CHUNKS, firstChunkIndex),
        (key, _) -> {
          int chunkIndex = ShardKeys.decodeNumber(key, 0);
          byte[] chunkKey = ShardKeys.encodeKey(ShardKeys.CHUNKS, chunkIndex);
          return visitor.visitChunk(chunkIndex, getRow(chunkKey, ChunkRecord.parser()));
        });
  }

  /** Visits every version that holds data, with the id of its bucket. */
  void forEachFile(BiConsumer<Integer, FileRow> visitor) {
    for (byte[] table : List.of(ShardKeys.FILES, ShardKeys.VERSIONS)) {
      forEachRow(
          table,
          FileRow.parser(),
          (key, row) -> {
            if (!row.getInfo().getDeleteMarker()) {
              visitor.accept(ShardKeys.decodeNumber(key, 0), row);
            }
          });
    }
  }

  /** Returns, by chunk index, the owning file index, NO_OWNER or MULTIPLE_OWNERS. */
  int[] readChunkOwners() {
    int[] owners = new int[readCounters().getChunkIndexes().getNextIndex()];
    Arrays.fill(owners, NO_OWNER);
    forEachFile((_, file) ->
        file.getExtentsList().forEach(extent -> assignOwner(owners, extent, file.getFileIndex())));
    for (byte[] table : List.of(ShardKeys.PART_EXTENTS, ShardKeys.DELETED_EXTENTS)) {
      forEachRow(
          table,
          Extent.parser(),
          (key, extent) -> assignOwner(owners, extent, ShardKeys.decodeNumber(key, 0)));
    }
    return owners;
  }

  private static void assignOwner(int[] owners, Extent extent, int fileIndex) {
    for (int chunkIndex : Extents.listChunkIndexes(extent)) {
      owners[chunkIndex] = owners[chunkIndex] == NO_OWNER ? fileIndex : MULTIPLE_OWNERS;
    }
  }
}
