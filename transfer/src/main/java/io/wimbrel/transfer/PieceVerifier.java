package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.concurrent.CompletableFuture;

/** Reads and authenticates single pieces, for audits. It reports nothing to the shard. */
public interface PieceVerifier {
  /** What a read showed about a piece. */
  enum Verdict {
    VALID,
    MISSING,
    CORRUPT,
    /** The request failed without evidence about the piece. */
    TRANSPORT_ERROR
  }

  /** Reads the whole piece from host, whatever its status. The future never fails. */
  CompletableFuture<Verdict> verifyPiece(
      int shardId, ChunkRecord record, int pieceIndex, HostRecord host);
}
