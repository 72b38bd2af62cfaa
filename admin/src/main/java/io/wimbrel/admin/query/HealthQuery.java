package io.wimbrel.admin.query;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.grpc.Status;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.OwnedBucket;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.PathHealth;
import io.wimbrel.protocol.v1.PathHealthRequest;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.WorstFiles;
import io.wimbrel.protocol.v1.WorstFilesRequest;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drills down, worst first, from buckets to directories, files, chunks and hosts. */
public final class HealthQuery {
  private static final int MAX_ENTRIES = 10_000;

  /** A bucket, directory or file; path starts with the bucket, which subscriber owns. */
  public record Entry(String path, boolean directory, int health, String subscriber) {}

  /**
   * One chunk of a file.
   *
   * @param surplus its live pieces beyond total_pieces, which health omits
   * @param hosts the hosts of its live pieces
   * @param pieceHosts the recorded host by piece index, live or not; 0 where none is stored
   */
  public record Chunk(
      long offset,
      int chunkIndex,
      ErasureCodeName code,
      int health,
      int surplus,
      List<Integer> hosts,
      List<Integer> pieceHosts) {
    /** Lists the hosts of the recorded pieces that are not live. */
    public List<Integer> listMissingHosts() {
      return pieceHosts.stream().filter(hostId -> hostId != 0 && !hosts.contains(hostId)).toList();
    }
  }

  /**
   * An entry with its least healthy children or chunks.
   *
   * @param undecodable a chunk of this file is unavailable after repeated checksum mismatches, or
   *     because its key is damaged
   * @param misplacedChunks this file's chunks with pieces to move to a less used provider
   * @param requiredProviderCap the lowest cap, from max_pieces_per_provider, that this file meets
   * @param openUpload the entry is an open upload: less healthy than the saved file, or without one
   * @param waitingChunkIndex the least healthy of this file's chunks that need repair
   */
  public record Result(
      String path,
      boolean directory,
      int health,
      @JsonUnwrapped HealthCertainty certainty,
      boolean undecodable,
      int misplacedChunks,
      int requiredProviderCap,
      boolean openUpload,
      @Nullable Integer waitingChunkIndex,
      List<Entry> children,
      List<Chunk> chunks) {}

  private HealthQuery() {}

  /** Describes BUCKET[/PATH], or the whole cluster when bucketPath is empty. */
  public static Result fetchHealth(ClusterAccess access, String bucketPath, int limit) {
    int totalPieces = access.getConfig().totalPieces();
    if (bucketPath.isEmpty()) {
      HealthCertainty certainty = HealthCertainty.fetchCertainty(access);
      List<Entry> buckets =
          listWorstEntries(access, createRequest(totalPieces, limit).setSubscribersOnly(true));
      return new Result(
          "",
          true,
          buckets.isEmpty() ? totalPieces : buckets.getFirst().health(),
          certainty,
          false,
          0,
          0,
          false,
          null,
          buckets,
          List.of());
    }
    String[] parts = bucketPath.replaceFirst("^s3://", "").split("/", 2);
    OwnedBucket bucket = access.fetchBucket(parts[0]);
    var request =
        PathHealthRequest.newBuilder()
            .setHeader(ClusterAccess.createHeader(bucket))
            .setPath(parts.length > 1 ? parts[1] : "")
            .setMaxEntries(requireLimit(limit));
    HealthCertainty certainty =
        ShardSurvey.surveyShards(access, List.of(bucket.getShardId())).certainty();
    PathHealth response =
        access.callShard(
            bucket.getShardId(), ShardHealthServiceGrpc.getGetPathHealthMethod(), request.build());
    if (!response.hasEntry()) {
      throw Status.NOT_FOUND
          .withDescription("'" + bucketPath + "' does not exist")
          .asRuntimeException();
    }
    ClusterSnapshot snapshot = access.fetchSnapshot();
    Entry entry = convertEntry(snapshot, response.getEntry());
    return new Result(
        entry.path(),
        entry.directory(),
        entry.health(),
        certainty,
        response.getUndecodable(),
        response.getMisplacedChunks(),
        response.getRequiredProviderCap(),
        response.getOpenUpload(),
        response.hasWaitingChunkIndex() ? response.getWaitingChunkIndex() : null,
        response.getChildrenList().stream().map(child -> convertEntry(snapshot, child)).toList(),
        response.getChunksList().stream()
            .map(chunk -> convertChunk(chunk, access.getConfig().totalPieces()))
            .toList());
  }

  /** Lists the least healthy files whose health is at most maxHealth. */
  public static List<Entry> listWorstFiles(ClusterAccess access, int maxHealth, int limit) {
    return listWorstEntries(access, createRequest(maxHealth, limit));
  }

  /** Lists the files that have an unavailable chunk, least healthy first. */
  public static List<Entry> listUnavailableFiles(ClusterAccess access, int limit) {
    return listWorstEntries(
        access,
        createRequest(access.getConfig().dataPieces() - 1, limit).setIncludeUndecodable(true));
  }

  private static WorstFilesRequest.Builder createRequest(int maxHealth, int limit) {
    return WorstFilesRequest.newBuilder()
        .setMaxHealth(maxHealth)
        .setMaxEntries(requireLimit(limit));
  }

  private static List<Entry> listWorstEntries(
      ClusterAccess access, WorstFilesRequest.Builder request) {
    List<WorstFiles> responses =
        access.callAllShards(
            ShardHealthServiceGrpc.getListWorstFilesMethod(),
            shardId -> request.setShardId(shardId).build(),
            MetadataClient.DEFAULT_TIMEOUT);
    return mergeEntries(
        access.fetchSnapshot(),
        responses.stream().flatMap(response -> response.getEntriesList().stream()),
        request.getMaxEntries());
  }

  static List<Entry> mergeEntries(
      ClusterSnapshot snapshot, Stream<EntryHealth> entries, int limit) {
    return entries
        .map(entry -> convertEntry(snapshot, entry))
        .sorted(Comparator.comparingInt(Entry::health).thenComparing(Entry::path))
        .limit(limit)
        .toList();
  }

  private static int requireLimit(int limit) {
    checkRange("limit", limit, 1, MAX_ENTRIES);
    return limit;
  }

  private static Entry convertEntry(ClusterSnapshot snapshot, EntryHealth entry) {
    var names = BucketNames.resolveNames(snapshot, entry.getSubscriberId());
    return new Entry(
        entry.getPath().isEmpty() ? names.bucket() : names.bucket() + "/" + entry.getPath(),
        entry.getDirectory(),
        entry.getHealth(),
        names.subscriber());
  }

  private static Chunk convertChunk(FileChunk chunk, int totalPieces) {
    ChunkRecord record = chunk.getRecord();
    List<Integer> liveHosts =
        IntStream.range(0, record.getHostIdsCount())
            .filter(pieceIndex -> (chunk.getLiveMask() >>> pieceIndex & 1) != 0)
            .mapToObj(record::getHostIds)
            .toList();
    return new Chunk(
        chunk.getFileOffset(),
        chunk.getChunkIndex(),
        record.getCode() == ChunkCode.CHUNK_CODE_PRODUCT_MATRIX
            ? ErasureCodeName.PRODUCT_MATRIX
            : ErasureCodeName.REED_SOLOMON,
        Math.min(chunk.getHealth(), totalPieces),
        Math.max(0, chunk.getHealth() - totalPieces),
        liveHosts,
        record.getHostIdsList());
  }
}
