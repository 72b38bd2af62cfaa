package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.ChunkReader;
import io.wimbrel.transfer.ChunkWriter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Starts chunk reads and writes once their working memory is reserved. That memory is released when
 * the hosts have answered, so it never waits for an S3 client.
 */
final class ChunkTransfers {
  private static final Duration EPOCH_CACHE_LIFETIME = Duration.ofSeconds(1);

  private record CachedEpoch(long epoch, long requestedAtNanos) {}

  private final ChunkReader reader;
  private final ChunkWriter writer;
  private final MemoryBudget workingMemory;
  private final int chunkBytes;
  private final Map<Integer, CachedEpoch> epochsByShard = new ConcurrentHashMap<>();

  ChunkTransfers(
      ChunkReader reader, ChunkWriter writer, MemoryBudget workingMemory, int chunkBytes) {
    this.reader = reader;
    this.writer = writer;
    this.workingMemory = workingMemory;
    this.chunkBytes = chunkBytes;
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  /** Returns how many chunks one request keeps in flight: about 32 MiB, from 2 to 32 chunks. */
  int getPipelineDepth() {
    return Math.clamp((32 << 20) / chunkBytes, 2, 32);
  }

  CompletableFuture<NewChunk> startWrite(Bucket bucket, byte[] plaintext) {
    return startTransfer(
        writer.estimateWriteMemoryBytes(plaintext.length),
        () ->
            writer.writeChunk(bucket.getShardId(), getEpoch(bucket), plaintext, plaintext.length));
  }

  /** The range is relative to the file, and lies within chunk. */
  CompletableFuture<byte[]> startRead(Bucket bucket, FileChunk chunk, ByteRange range) {
    int offset = Math.toIntExact(range.offset() - chunk.getFileOffset());
    return startTransfer(
        reader.estimateReadMemoryBytes(chunk.getRecord().getLength()),
        () ->
            reader.readChunk(
                bucket.getShardId(),
                chunk.getChunkIndex(),
                chunk.getRecord(),
                offset,
                (int) range.length()));
  }

  private <T> CompletableFuture<T> startTransfer(
      long memoryBytes, Supplier<CompletableFuture<T>> starter) {
    MemoryBudget.Reservation reservation = workingMemory.reserveBytes(memoryBytes);
    try {
      CompletableFuture<T> transfer = starter.get();
      var _ = transfer.whenComplete((_, _) -> reservation.close());
      return transfer;
    } catch (RuntimeException e) {
      reservation.close();
      throw e;
    }
  }

  private long getEpoch(Bucket bucket) {
    long nowNanos = System.nanoTime();
    CachedEpoch cached = epochsByShard.get(bucket.getShardId());
    if (cached == null || nowNanos - cached.requestedAtNanos() > EPOCH_CACHE_LIFETIME.toNanos()) {
      cached = new CachedEpoch(bucket.getWriteEpoch(), nowNanos);
      epochsByShard.put(bucket.getShardId(), cached);
    }
    return cached.epoch();
  }
}
