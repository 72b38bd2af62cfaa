package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.ChunkReader;
import io.wimbrel.transfer.ChunkWriter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts chunk reads and writes once their working memory is reserved. That memory is released when
 * the hosts have answered, so it never waits for an S3 client.
 */
final class ChunkTransfers {
  private static final Duration EPOCH_CACHE_LIFETIME = Duration.ofSeconds(1);

  /** A range is extended to whole frames, of at most 64 KiB, at both ends. */
  private static final int MAX_FRAME_PADDING_BYTES = 128 << 10;

  private record CachedEpoch(long epoch, long requestedAtNanos) {}

  private final ChunkReader reader;
  private final ChunkWriter writer;
  private final MemoryBudget workingMemory;
  private final ChunkCache cache;
  private final int chunkBytes;
  private final Map<Integer, CachedEpoch> epochsByShard = new ConcurrentHashMap<>();

  ChunkTransfers(
      ChunkReader reader,
      ChunkWriter writer,
      MemoryBudget workingMemory,
      ChunkCache cache,
      int chunkBytes) {
    this.cache = cache;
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

  CompletableFuture<NewChunk> startWrite(Requester requester, byte[] plaintext, int length) {
    Bucket bucket = requester.bucket();
    return startTransfer(
        requester,
        writer.estimateWriteMemoryBytes(length),
        () -> writer.writeChunk(bucket.getShardId(), getEpoch(bucket), plaintext, length));
  }

  /**
   * Returns the memory to reserve together with the output of a read. A short range fetches only
   * its frames, and holds no working memory, because it may have to wait for that later.
   */
  static long estimateFrameBytes(FileChunk chunk, ByteRange range) {
    return isShortRange(chunk, range) ? range.length() + MAX_FRAME_PADDING_BYTES : 0;
  }

  private static boolean isShortRange(FileChunk chunk, ByteRange range) {
    return range.length() + MAX_FRAME_PADDING_BYTES <= chunk.getRecord().getLength() / 4;
  }

  /** The range is relative to the file, and lies within chunk. */
  CompletableFuture<byte[]> startRead(
      Requester requester, FileChunk chunk, ByteRange range, byte[] output) {
    ChunkRecord record = chunk.getRecord();
    int offset = Math.toIntExact(range.offset() - chunk.getFileOffset());
    if (cache.copyRange(record, offset, (int) range.length(), output)) {
      return CompletableFuture.completedFuture(output);
    }
    CompletableFuture<byte[]> download =
        startDownload(requester, chunk, new ByteRange(offset, range.length()), output);
    if (range.length() < record.getLength()) {
      return download;
    }
    // The caller may reuse output once the result completes, so the cache must copy it earlier.
    CompletableFuture<byte[]> result =
        download.thenApply(plaintext -> {
          cache.recordDownload(record, plaintext);
          return plaintext;
        });
    var _ = result.whenComplete((_, _) -> download.cancel(false));
    return result;
  }

  /** The range is relative to chunk. */
  private CompletableFuture<byte[]> startDownload(
      Requester requester, FileChunk chunk, ByteRange range, byte[] output) {
    long memoryBytes = reader.estimateReadMemoryBytes(chunk.getRecord().getLength());
    Function<Supplier<CompletableFuture<?>>, CompletableFuture<byte[]>> starter =
        reconstructionMemory ->
            reader.readChunk(
                requester.bucket().getShardId(),
                chunk.getChunkIndex(),
                chunk.getRecord(),
                (int) range.offset(),
                (int) range.length(),
                output,
                reconstructionMemory);
    if (!isShortRange(chunk, range)) {
      return startTransfer(
          requester,
          memoryBytes,
          () -> starter.apply(() -> CompletableFuture.completedFuture(null)));
    }
    var finished = new CompletableFuture<@Nullable Void>();
    CompletableFuture<byte[]> read =
        starter.apply(() -> workingMemory.reserveBytesUntil(requester, memoryBytes, finished));
    var _ = read.whenComplete((_, _) -> finished.complete(null));
    return read;
  }

  private <T> CompletableFuture<T> startTransfer(
      Requester requester, long memoryBytes, Supplier<CompletableFuture<T>> starter) {
    MemoryBudget.Reservation reservation = workingMemory.reserveBytes(requester, memoryBytes);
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
