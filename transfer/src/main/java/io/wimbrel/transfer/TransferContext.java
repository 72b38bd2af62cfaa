package io.wimbrel.transfer;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.transfer.host.HostClient;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;

/** What all transfers of one process share. */
record TransferContext(
    ClusterConfig config,
    ErasureScheme scheme,
    ChunkCodecFactory codecs,
    HostClient client,
    HostTable hosts,
    SuspectMonitor suspects,
    EvidenceReporter reporter,
    TransferMetrics metrics,
    Executor codingExecutor,
    ScheduledExecutorService timer) {

  /** Decoding pieces up to this size costs less than a thread handoff. */
  private static final int MAX_INLINE_PAYLOAD_BYTES = 16 * 1024;

  ChunkCodec createCodec(ChunkRecord record) {
    return codecs.createCodec(
        record.getChunkId(), record.getSalt().toByteArray(), record.getLength());
  }

  Executor getDecodingExecutor(ChunkCodec codec) {
    return codec.getFormat().payloadBytes() <= MAX_INLINE_PAYLOAD_BYTES
        ? Runnable::run
        : codingExecutor;
  }

  /** Removes the buffers in pieceMask from pieces. Nothing else may refer to them. */
  void releasePieces(byte[][] pieces, long pieceMask) {

    for (int index = 0; index < pieces.length; index++) {
      if (pieces[index] != null && PieceMasks.containsIndex(pieceMask, index)) {
        PieceBuffers.releaseBuffer(pieces[index]);
        pieces[index] = null;
      }
    }
  }

  void releasePieces(byte[][] pieces) {
    releasePieces(pieces, scheme.getAllPiecesMask());
  }

  /** Returns the memory of pieceCount buffers and their requests. */
  long estimateMemoryBytes(int chunkLength, int pieceCount) {
    long requestStateBytes = 384;
    return pieceCount
        * (PieceFormat.forChunk(scheme, Math.max(1, chunkLength)).getSealedBytes()
            + requestStateBytes);
  }
}
