package io.wimbrel.testkit.scenario;

import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.ReportPiecesRequest;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.ClusterClient;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A shard accepts no chunk with fewer than min_upload_pieces locations, so a less healthy chunk is
 * loaded with locations that hold no piece, which are then marked unreadable.
 */
final class PlaceholderPieces {
  private static final int PAGE_CHUNK_COUNT = 768;

  private final ClusterClient client;
  private final Subscriber subscriber;
  private final int chunkBytes;
  private final Map<Long, List<StoredPiece>> placeholdersByChunkId = new HashMap<>();

  PlaceholderPieces(ClusterClient client, Subscriber subscriber, int chunkBytes) {
    this.client = client;
    this.subscriber = subscriber;
    this.chunkBytes = chunkBytes;
  }

  boolean hasPlaceholders(PlannedFile file) {
    return IntStream.range(0, file.chunkHealths().size())
        .anyMatch(
            index -> file.chunkHealths().byteAt(index) < client.getConfig().minUploadPieces());
  }

  /** Call just before the commit, which requires the chosen hosts to be live. */
  List<NewChunk> addPlaceholders(List<NewChunk> chunks) {
    return chunks.stream().map(this::completeLocations).toList();
  }

  private NewChunk completeLocations(NewChunk chunk) {
    if (chunk.getPiecesCount() >= client.getConfig().minUploadPieces()) {
      return chunk;
    }
    List<StoredPiece> pieces = chunk.getPiecesList();
    List<HostRecord> hosts = client.getView().getSnapshot().getHosts();
    int firstIndex = Math.floorMod(chunk.getChunkId(), hosts.size());
    Iterator<HostStatus> freeHosts =
        IntStream.range(0, hosts.size())
            .mapToObj(index -> hosts.get((firstIndex + index) % hosts.size()).getStatus())
            .filter(host ->
                HostStatuses.isLive(host)
                    && pieces.stream().noneMatch(piece -> piece.getHostId() == host.getHostId()))
            .iterator();
    List<StoredPiece> added =
        IntStream.range(0, client.getConfig().totalPieces())
            .filter(index -> pieces.stream().noneMatch(piece -> piece.getPieceIndex() == index))
            .limit(client.getConfig().minUploadPieces() - pieces.size())
            .mapToObj(index -> {
              HostStatus host = freeHosts.next();
              return StoredPiece.newBuilder()
                  .setPieceIndex(index)
                  .setHostId(host.getHostId())
                  .setBootId(host.getBootId())
                  .build();
            })
            .toList();
    placeholdersByChunkId.put(chunk.getChunkId(), added);
    return chunk.toBuilder().addAllPieces(added).build();
  }

  /** Marks the placeholders of a saved file unreadable. */
  void reportPlaceholders(PlannedFile file) {
    if (!hasPlaceholders(file)) {
      return;
    }
    for (int start = 0;
        start < file.chunkHealths().size() && !placeholdersByChunkId.isEmpty();
        start += PAGE_CHUNK_COUNT) {
      var reports = ReportPiecesRequest.newBuilder().setShardId(subscriber.getShardId());
      var request =
          GetFileRequest.newBuilder()
              .setHeader(ClusterAccess.createHeader(subscriber))
              .setKey(file.key())
              .setOffset((long) start * chunkBytes)
              .setMaxChunks(PAGE_CHUNK_COUNT)
              .build();
      for (FileChunk chunk :
          client
              .callShard(subscriber.getShardId(), NamespaceServiceGrpc.getGetFileMethod(), request)
              .getChunksList()) {
        long chunkId = chunk.getRecord().getChunkId();
        for (StoredPiece piece : placeholdersByChunkId.getOrDefault(chunkId, List.of())) {
          reports
              .addReportsBuilder()
              .setChunkIndex(chunk.getChunkIndex())
              .setChunkId(chunkId)
              .setPieceIndex(piece.getPieceIndex())
              .setHostId(piece.getHostId());
        }
        placeholdersByChunkId.remove(chunkId);
      }
      if (reports.getReportsCount() > 0) {
        client.callShard(
            subscriber.getShardId(),
            ShardHealthServiceGrpc.getReportPiecesMethod(),
            reports.build());
      }
    }
  }
}
