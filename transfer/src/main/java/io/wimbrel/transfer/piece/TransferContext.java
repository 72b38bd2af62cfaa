package io.wimbrel.transfer.piece;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;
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
    ChunkCodecs codecs,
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
  private static final int MAX_INLINE_PIECE_BYTES = 16 * 1024;

  public ChunkCodec createCodec(ChunkRecordOrBuilder record) {
    return codecs.createCodec(record);
  }

  public long getTimeNanos() {
    return timer.getTimeNanos();
  }

  public Executor getDecodingExecutor(ChunkCodec codec, Priority priority) {
    return codec.getLayout().getSealedBytes() <= MAX_INLINE_PIECE_BYTES
        ? Runnable::run
        : codingExecutors.apply(priority);
  }

  /** Returns the buffers of pieces to the pool. Nothing else may refer to them. */
  public void releasePieces(byte[][] pieces) {
    codecs.releasePieces(pieces);
  }

  /** Returns the memory of pieceCount buffers and their requests. */
  public long estimateMemoryBytes(int chunkLength, int pieceCount) {
    long requestStateBytes = 384;
    return pieceCount
        * (PieceFormat.forChunk(scheme, Math.max(1, chunkLength)).getSealedBytes()
            + requestStateBytes);
  }
}
