package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.StoredPiece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The expected state of a shard, in plain collections. It shares no rule with the state machine.
 */
final class ShardModel {
  enum Mark {
    NONE,
    UNREADABLE,
    VERIFIED
  }

  record Piece(int hostId, Mark mark) {}

  record Upload(String key, TreeMap<Integer, List<Long>> parts) {}

  final Map<String, List<Long>> files = new TreeMap<>();
  final Map<String, Upload> uploads = new TreeMap<>();
  private final Map<Long, Piece[]> pieces = new HashMap<>();
  private final IntFunction<HostStatus> hosts;

  ShardModel(IntFunction<HostStatus> hosts) {
    this.hosts = hosts;
  }

  /** Remembers the pieces of chunks, and returns the chunk ids. */
  List<Long> registerChunks(NewChunk... chunks) {
    for (NewChunk chunk : chunks) {
      Piece[] row = new Piece[TestShard.CONFIG.totalPieces()];
      Arrays.fill(row, new Piece(0, Mark.NONE));
      chunk
          .getPiecesList()
          .forEach(piece -> row[piece.getPieceIndex()] = new Piece(piece.getHostId(), Mark.NONE));
      pieces.put(chunk.getChunkId(), row);
    }
    return Stream.of(chunks).map(NewChunk::getChunkId).toList();
  }

  boolean isDurable(List<Long> chunkIds) {
    return chunkIds.stream().allMatch(id -> getHealth(id) >= TestShard.CONFIG.minUploadPieces());
  }

  int getHealth(long chunkId) {
    return (int) Stream.of(pieces.get(chunkId)).filter(this::isLive).count();
  }

  List<Integer> getHostIds(long chunkId) {
    return Stream.of(pieces.get(chunkId)).map(Piece::hostId).toList();
  }

  /** Returns the chunks of the files and open uploads whose keys start with prefix. */
  List<Long> listChunks(String prefix) {
    List<Long> chunkIds = new ArrayList<>();
    files.entrySet().stream()
        .filter(file -> file.getKey().startsWith(prefix))
        .forEach(file -> chunkIds.addAll(file.getValue()));
    uploads.values().stream()
        .filter(upload -> upload.key().startsWith(prefix))
        .forEach(upload -> upload.parts().values().forEach(chunkIds::addAll));
    return chunkIds;
  }

  void applyReport(PieceReport report) {
    Piece[] row = pieces.get(report.getChunkId());
    if (row[report.getPieceIndex()].hostId() == report.getHostId()) {
      Mark readableMark =
          hosts.apply(report.getHostId()).getQuarantined() ? Mark.VERIFIED : Mark.NONE;
      row[report.getPieceIndex()] =
          new Piece(report.getHostId(), report.getReadable() ? readableMark : Mark.UNREADABLE);
    }
  }

  void applyReplacement(long chunkId, PieceReplacement replacement) {
    Piece[] row = pieces.get(chunkId);
    StoredPiece stored = replacement.getPiece();
    Piece previous = row[stored.getPieceIndex()];
    Piece next = new Piece(stored.getHostId(), Mark.NONE);
    boolean sourceReplaceable =
        previous.hostId() == replacement.getReplacedHostId()
            && (!isLive(previous) || hosts.apply(previous.hostId()).getDraining());
    boolean targetValid =
        isLive(next)
            && hosts.apply(next.hostId()).getBootId() == stored.getBootId()
            && (previous.hostId() == next.hostId() || !getHostIds(chunkId).contains(next.hostId()));
    if (sourceReplaceable && targetValid) {
      row[stored.getPieceIndex()] = next;
    }
  }

  void endQuarantine(int hostId) {
    pieces
        .values()
        .forEach(row ->
            Collections.replaceAll(
                Arrays.asList(row),
                new Piece(hostId, Mark.VERIFIED),
                new Piece(hostId, Mark.NONE)));
  }

  private boolean isLive(Piece piece) {
    HostStatus host = hosts.apply(piece.hostId());
    return host.getOnline()
        && !host.getRemoved()
        && piece.mark() == (host.getQuarantined() ? Mark.VERIFIED : Mark.NONE);
  }
}
