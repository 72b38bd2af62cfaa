package io.wimbrel.benchmarks.repair;

import com.google.common.primitives.Ints;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.scenario.ContentHash;
import io.wimbrel.testkit.scenario.StoredFile;
import io.wimbrel.transfer.ChunkReader;
import io.wimbrel.transfer.Transfers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads files from records that force every rebuilt piece into the decoding. */
final class RebuiltPieceChecker {
  private final ClusterClient client;
  private final Map<StoredFile, List<FileChunk>> degradedChunks = new HashMap<>();

  /** Records the piece locations of files before their repair. */
  RebuiltPieceChecker(ClusterClient client, List<StoredFile> files) {
    this.client = client;
    files.forEach(file -> degradedChunks.put(file, listChunks(file)));
  }

  /** Returns the current locations of the pieces that the files lacked, by shard id. */
  Map<Integer, List<PieceReport>> listRebuiltPieces() {
    Map<Integer, List<PieceReport>> piecesByShard = new HashMap<>();
    degradedChunks.forEach((file, degraded) -> {
      List<PieceReport> pieces =
          piecesByShard.computeIfAbsent(file.subscriber().getShardId(), _ -> new ArrayList<>());
      List<FileChunk> repaired = listChunks(file);
      for (int position = 0; position < repaired.size(); position++) {
        ChunkRecord record = repaired.get(position).getRecord();
        for (int index :
            PieceMasks.toIndexes(computeRebuiltMask(degraded.get(position).getRecord(), record))) {
          pieces.add(
              PieceReport.newBuilder()
                  .setChunkIndex(repaired.get(position).getChunkIndex())
                  .setChunkId(record.getChunkId())
                  .setPieceIndex(index)
                  .setHostId(record.getHostIds(index))
                  .build());
        }
      }
    });
    return piecesByShard;
  }

  boolean verifyFiles() {
    try (Transfers transfers = Transfers.open(client.getContext(), client.getView())) {
      return degradedChunks.entrySet().parallelStream()
          .allMatch(entry -> verifyFile(transfers.getReader(), entry.getKey(), entry.getValue()));
    }
  }

  private boolean verifyFile(ChunkReader reader, StoredFile file, List<FileChunk> degraded) {
    List<FileChunk> repaired = listChunks(file);
    ContentHash hash = new ContentHash();
    for (int position = 0; position < repaired.size(); position++) {
      FileChunk chunk = repaired.get(position);
      List<byte[]> contents =
          selectSources(degraded.get(position).getRecord(), chunk.getRecord()).stream()
              .map(record ->
                  Rpcs.await(
                      reader.readChunk(
                          file.subscriber().getShardId(),
                          chunk.getChunkIndex(),
                          record,
                          0,
                          record.getLength())))
              .toList();
      if (!contents.stream().allMatch(content -> Arrays.equals(content, contents.getFirst()))) {
        return false;
      }
      hash.addBytes(contents.getFirst());
    }
    return hash.finishHash().equals(file.contentHash());
  }

  /** Returns records of exactly data_pieces locations that together name every rebuilt piece. */
  private List<ChunkRecord> selectSources(ChunkRecord degraded, ChunkRecord repaired) {
    int dataPieces = client.getConfig().dataPieces();
    long rebuiltMask = computeRebuiltMask(degraded, repaired);
    int[] rebuiltFirst =
        Ints.concat(
            PieceMasks.toIndexes(rebuiltMask),
            PieceMasks.toIndexes(computeRecordedMask(repaired) & ~rebuiltMask));
    List<ChunkRecord> records = new ArrayList<>();
    for (int start = 0; start < Long.bitCount(rebuiltMask); start += dataPieces) {
      ChunkRecord.Builder record = repaired.toBuilder();
      for (int position = start + dataPieces; position < start + rebuiltFirst.length; position++) {
        record.setHostIds(rebuiltFirst[position % rebuiltFirst.length], 0);
      }
      records.add(record.build());
    }
    return records;
  }

  private static long computeRebuiltMask(ChunkRecord degraded, ChunkRecord repaired) {
    return computeRecordedMask(repaired) & ~computeRecordedMask(degraded);
  }

  private static long computeRecordedMask(ChunkRecord record) {
    return new ChunkLocations(record).selectPieces(_ -> true);
  }

  private List<FileChunk> listChunks(StoredFile file) {
    GetFileRequest request =
        GetFileRequest.newBuilder()
            .setHeader(ClusterAccess.createHeader(file.subscriber()))
            .setKey(file.key())
            .setMaxChunks(RepairBenchmark.MAX_FILE_CHUNKS)
            .build();
    return client
        .callShard(file.subscriber().getShardId(), NamespaceServiceGrpc.getGetFileMethod(), request)
        .getChunksList();
  }
}
