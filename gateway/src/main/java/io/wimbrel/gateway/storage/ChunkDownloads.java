package io.wimbrel.gateway.storage;

import com.google.common.base.Suppliers;
import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.transfer.ChunkReader;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Downloads chunks, once for all requests that need the same bytes at the same time. Each request
 * reserves the plaintext memory itself, so any of them may outlast the others. Never blocks.
 */
final class ChunkDownloads {
  /** A range is extended to whole frames, of at most 64 KiB, at both ends. */
  private static final int MAX_FRAME_PADDING_BYTES = 128 << 10;

  /** Includes the piece locations, so that no request depends on another's outdated record. */
  private record Key(int shardId, ChunkRecord record, int offset, int length) {}

  /** A download, which each request that opened it must release exactly once. */
  final class Download {
    private final Key key;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private int referenceCount = 1;

    private Download(Key key) {
      this.key = key;
    }

    /** The array holds the range from index 0. It is read-only, and valid until the release. */
    CompletableFuture<byte[]> getPlaintext() {
      return result.copy();
    }

    /** The last release cancels the transfer, or recycles its array. */
    void releaseReference() {
      synchronized (ChunkDownloads.this) {
        if (--referenceCount > 0) {
          return;
        }
        downloads.remove(key, this);
      }
      result.cancel(false);
      // A cancelled transfer may still write to its array.
      if (!result.isCompletedExceptionally()) {
        buffers.recycleBuffer(result.resultNow());
      }
    }
  }

  private final ChunkReader reader;
  private final MemoryBudget workingMemory;
  private final PlaintextBuffers buffers;
  private final ChunkCache cache;
  private final Map<Key, Download> downloads = new HashMap<>();
  private long sharedBytes;

  ChunkDownloads(
      ChunkReader reader, MemoryBudget workingMemory, PlaintextBuffers buffers, ChunkCache cache) {
    this.reader = reader;
    this.workingMemory = workingMemory;
    this.buffers = buffers;
    this.cache = cache;
  }

  /** Returns the total length of the reads that joined another read's download. */
  synchronized long getSharedBytes() {
    return sharedBytes;
  }

  /**
   * Returns the memory that a request reserves before it opens range. That includes the frames of a
   * short range, which holds no working memory, because it may have to wait for that later.
   */
  long estimateRequestBytes(FileChunk chunk, ByteRange range) {
    int length = (int) range.length();
    return buffers.getCapacity(length)
        + (isShortRange(chunk.getRecord(), length) ? range.length() + MAX_FRAME_PADDING_BYTES : 0);
  }

  /** Returns whether prefetching chunk leaves working memory for the chunks that others await. */
  boolean mayPrefetch(Requester requester, FileChunk chunk) {
    return workingMemory.hasSpareBytes(
        requester, reader.estimateReadMemoryBytes(chunk.getRecord().getLength()));
  }

  /** Joins or starts a download. The range is relative to the file, and lies within chunk. */
  Download openDownload(Requester requester, FileChunk chunk, ByteRange range) {
    int offset = Math.toIntExact(range.offset() - chunk.getFileOffset());
    var key =
        new Key(requester.bucket().getShardId(), chunk.getRecord(), offset, (int) range.length());
    Download download;
    synchronized (this) {
      Download shared = joinDownload(key, key.length());
      if (shared != null) {
        return shared;
      }
      download = new Download(key);
      downloads.put(key, download);
    }
    byte[] output = buffers.acquireBuffer(key.length());
    if (cache.copyRange(key.record(), offset, key.length(), output)) {
      download.result.complete(output);
    } else if (!tryCopyFromWholeChunk(download, output)) {
      scheduleTransfer(requester, chunk.getChunkIndex(), download, output);
    }
    return download;
  }

  private synchronized @Nullable Download joinDownload(Key key, int usedBytes) {
    Download download = downloads.get(key);
    if (download == null || download.result.isCompletedExceptionally()) {
      return null;
    }
    download.referenceCount++;
    sharedBytes += usedBytes;
    return download;
  }

  /** A part of a chunk is copied, because its reservation does not cover the whole array. */
  private boolean tryCopyFromWholeChunk(Download download, byte[] output) {
    Key key = download.key;
    var wholeKey = new Key(key.shardId(), key.record(), 0, key.record().getLength());
    Download whole = key.equals(wholeKey) ? null : joinDownload(wholeKey, key.length());
    if (whole == null) {
      return false;
    }
    completeFrom(
        download,
        () ->
            whole.result.thenApply(plaintext -> {
              System.arraycopy(plaintext, key.offset(), output, 0, key.length());
              return output;
            }));
    var _ = download.result.whenComplete((_, _) -> whole.releaseReference());
    return true;
  }

  /** Working memory is released when the hosts have answered, so it never waits for a client. */
  private void scheduleTransfer(
      Requester requester, int chunkIndex, Download download, byte[] output) {
    Key key = download.key;
    long memoryBytes = reader.estimateReadMemoryBytes(key.record().getLength());
    Supplier<CompletableFuture<?>> memory =
        Suppliers.<CompletableFuture<?>>memoize(
                () -> workingMemory.reserveBytesUntil(requester, memoryBytes, download.result))
            ::get;
    Supplier<CompletableFuture<byte[]>> transfer =
        () ->
            reader.readChunk(
                key.shardId(),
                chunkIndex,
                key.record(),
                key.offset(),
                key.length(),
                output,
                memory);
    if (isShortRange(key.record(), key.length()) || memory.get().isDone()) {
      completeFrom(download, transfer);
    } else {
      // On the granting thread, a series of transfers that fail at once would overflow the stack.
      var _ = memory.get().thenRunAsync(() -> completeFrom(download, transfer));
    }
  }

  /** Passes the outcome of source to download, and a cancellation of download to source. */
  private void completeFrom(Download download, Supplier<CompletableFuture<byte[]>> source) {
    CompletableFuture<byte[]> transfer;
    try {
      transfer = source.get();
    } catch (RuntimeException e) {
      download.result.completeExceptionally(e);
      return;
    }
    var _ = download.result.whenComplete((_, _) -> transfer.cancel(false));
    var _ =
        transfer.whenComplete((plaintext, failure) -> {
          if (failure != null) {
            download.result.completeExceptionally(failure);
            return;
          }
          // The array may be recycled once the result completes, so the cache copies it earlier.
          if (download.key.length() == download.key.record().getLength()) {
            cache.recordDownload(download.key.record(), plaintext);
          }
          download.result.complete(plaintext);
        });
  }

  private static boolean isShortRange(ChunkRecord chunk, int length) {
    return length + MAX_FRAME_PADDING_BYTES <= chunk.getLength() / 4;
  }
}
