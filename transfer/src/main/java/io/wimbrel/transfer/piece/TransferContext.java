package io.wimbrel.transfer.piece;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.transfer.fleet.EvidenceReporter;
import io.wimbrel.transfer.fleet.HostTracker;
import io.wimbrel.transfer.fleet.SuspectMonitor;
import io.wimbrel.transfer.host.HostClient;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What all transfers of one process share. */
public record TransferContext(
    ClusterConfig config,
    ErasureScheme scheme,
    ChunkCodecFactory codecs,
    HostClient client,
    HostTracker hosts,
    SuspectMonitor suspects,
    EvidenceReporter reporter,
    TransferMetrics metrics,
    HedgeBudget hedgeBudget,
    Function<Priority, Executor> codingExecutors,
    TaskTimer timer,
    Supplier<RandomGenerator> random) {

  /** Decoding pieces up to this size costs less than a thread handoff. */
  private static final int MAX_INLINE_PAYLOAD_BYTES = 16 * 1024;

  public ChunkCodec createCodec(ChunkRecord record) {
    return codecs.createCodec(
        record.getChunkId(), record.getSalt().toByteArray(), record.getLength());
  }

  public long getTimeNanos() {
    return timer.getTimeNanos();
  }

  public Executor getDecodingExecutor(ChunkCodec codec, Priority priority) {
    return codec.getFormat().payloadBytes() <= MAX_INLINE_PAYLOAD_BYTES
        ? Runnable::run
        : codingExecutors.apply(priority);
  }

  /** Removes the buffers in pieceMask from pieces. Nothing else may refer to them. */
  public void releasePieces(byte[][] pieces, long pieceMask) {

    for (int index = 0; index < pieces.length; index++) {
      if (pieces[index] != null && PieceMasks.containsIndex(pieceMask, index)) {
        PieceBuffers.releaseBuffer(pieces[index]);
        pieces[index] = null;
      }
    }
  }

  public void releasePieces(byte[][] pieces) {
    releasePieces(pieces, ~0L);
  }

  /** Returns the memory of pieceCount buffers and their requests. */
  public long estimateMemoryBytes(int chunkLength, int pieceCount) {
    long requestStateBytes = 384;
    return pieceCount
        * (PieceFormat.forChunk(scheme, Math.max(1, chunkLength)).getSealedBytes()
            + requestStateBytes);
  }
}
