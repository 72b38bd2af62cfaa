package io.wimbrel.gateway;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.ChunkReader;
import io.wimbrel.transfer.ChunkWriter;
import io.wimbrel.transfer.TransferException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Keeps chunks in memory, completes transfers on other threads, and injects failures. */
final class InMemoryChunks implements ChunkReader, ChunkWriter {
  final AtomicInteger remainingWrites = new AtomicInteger(Integer.MAX_VALUE);
  final AtomicLong lastChunkId = new AtomicLong();
  final AtomicLong peakWriteBytes = new AtomicLong();
  final AtomicInteger startedReadCount = new AtomicInteger();
  final AtomicInteger startedWriteCount = new AtomicInteger();
  final AtomicInteger cancelledReadCount = new AtomicInteger();
  volatile boolean degraded;
  volatile CompletableFuture<Void> readBarrier = CompletableFuture.completedFuture(null);

  /** Selects the chunk ids whose reads wait for readBarrier. */
  volatile LongPredicate readBarrierFilter = _ -> true;

  volatile Runnable readInterceptor = () -> {};
  volatile CompletableFuture<Void> writeBarrier = CompletableFuture.completedFuture(null);

  private final Map<Long, byte[]> plaintextById = new ConcurrentHashMap<>();
  private final AtomicLong activeWriteBytes = new AtomicLong();

  @Override
  public CompletableFuture<byte[]> readChunk(
      int shardId,
      int chunkIndex,
      ChunkRecord record,
      int offset,
      int length,
      byte[] output,
      Supplier<CompletableFuture<?>> reconstructionMemory) {
    try {
      readInterceptor.run();
    } catch (TransferException e) {
      return CompletableFuture.failedFuture(e);
    }
    Objects.checkFromIndexSize(offset, length, record.getLength());
    CompletableFuture<?> memory =
        degraded ? reconstructionMemory.get() : CompletableFuture.completedFuture(null);
    // A test may replace the barrier as soon as startedReadCount has risen.
    CompletableFuture<Void> barrier =
        readBarrierFilter.test(record.getChunkId())
            ? readBarrier
            : CompletableFuture.completedFuture(null);
    CompletableFuture<byte[]> read =
        memory
            .thenRun(startedReadCount::incrementAndGet)
            .thenCombineAsync(
                barrier,
                (_, _) -> {
                  System.arraycopy(
                      plaintextById.get(record.getChunkId()), offset, output, 0, length);
                  return output;
                });
    var _ = read.whenComplete((_, _) -> cancelledReadCount.addAndGet(read.isCancelled() ? 1 : 0));
    return read;
  }

  @Override
  public CompletableFuture<NewChunk> writeChunk(
      int shardId, long epoch, byte[] plaintext, int length) {
    CompletableFuture<Void> barrier = writeBarrier;
    startedWriteCount.incrementAndGet();
    peakWriteBytes.accumulateAndGet(
        activeWriteBytes.addAndGet(length + estimateWriteMemoryBytes(length)), Math::max);
    return barrier.thenApplyAsync(_ -> {
      activeWriteBytes.addAndGet(-length - estimateWriteMemoryBytes(length));
      if (remainingWrites.getAndDecrement() <= 0) {
        throw new TransferException(
            TransferException.Code.TOO_FEW_TARGETS, "19 of 20 pieces were confirmed");
      }
      long chunkId = lastChunkId.incrementAndGet();
      plaintextById.put(chunkId, Arrays.copyOf(plaintext, length));
      return NewChunk.newBuilder().setChunkId(chunkId).setLength(length).setEpoch(epoch).build();
    });
  }

  @Override
  public CompletableFuture<NewChunk> loadChunk(
      int shardId, long epoch, byte[] plaintext, int length, int pieceCount) {
    throw new UnsupportedOperationException("the gateway must not choose a piece count");
  }

  @Override
  public long estimateReadMemoryBytes(int chunkLength) {
    return 2L * chunkLength;
  }

  @Override
  public long estimateWriteMemoryBytes(int length) {
    return 3L * length;
  }
}
