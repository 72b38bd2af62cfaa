package io.wimbrel.gateway.storage;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.gateway.http.ResponseBody;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.transfer.TransferException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Returns a range of one version of an object, in order. It waits once for the memory of one chunk,
 * and keeps that until its end, unless it stalls or has to yield it. The following chunks of its
 * {@link StreamWindow} are prefetched into spare memory.
 */
public final class ReadPipeline implements ResponseBody, AutoCloseable {
  private static final int MAX_IMMEDIATE_ATTEMPTS = 3;

  /** What all reads of a gateway have in common. */
  record Context(ChunkDownloads downloads, int chunkBytes, ReadRetryPolicy retryPolicy) {}

  private final class PendingRead {
    private final ByteRange range;
    private final MemoryBudget.@Nullable Reservation prefetchMemory;
    private FileChunk chunk;
    private ChunkDownloads.Download download;

    PendingRead(
        FileChunk chunk, ByteRange range, MemoryBudget.@Nullable Reservation prefetchMemory) {
      this.chunk = chunk;
      this.range = range;
      this.prefetchMemory = prefetchMemory;
      download = context.downloads().openDownload(requester, chunk, range);
    }

    void restartDownload() {
      ChunkDownloads.Download failed = download;
      download = context.downloads().openDownload(requester, chunk, range);
      failed.releaseReference();
    }

    void releasePrefetchMemory() {
      if (prefetchMemory != null) {
        prefetchMemory.close();
      }
    }
  }

  private final Context context;
  private final MemoryBudget budget;
  private final Requester requester;
  private final ChunkLocator locator;
  private final ByteRange range;
  private final StreamWindow window;
  private final Deque<PendingRead> reads = new ArrayDeque<>();

  /** Covers the first element of reads. */
  private MemoryBudget.@Nullable Reservation headMemory;

  /** The bytes of the first element of reads from position; empty until they have arrived. */
  private ByteBuffer block = ByteBuffer.allocate(0);

  private long position;

  ReadPipeline(
      Context context,
      MemoryBudget budget,
      Requester requester,
      ChunkLocator locator,
      ByteRange range,
      boolean openEnded) {
    this.context = context;
    this.budget = budget;
    this.requester = requester;
    this.locator = locator;
    this.range = range;
    position = range.offset();
    window = new StreamWindow(context.chunkBytes(), openEnded, Ticker.systemTicker());
  }

  @Override
  public long getRemainingBytes() {
    return range.getEnd() - position;
  }

  @Override
  public int awaitBytes() {
    if (headMemory != null && headMemory.shouldYield()) {
      releaseMemory();
    }
    if (!block.hasRemaining() && getRemainingBytes() > 0) {
      block = awaitBlock();
    }
    return block.remaining();
  }

  @Override
  public void copyBytes(ByteBuffer target, int count) {
    target.put(block.array(), block.position(), count);
    block.position(block.position() + count);
    position += count;
    if (!block.hasRemaining()) {
      block = ByteBuffer.allocate(0);
      PendingRead finished = reads.removeFirst();
      finished.download.releaseReference();
      window.recordMovedBytes(finished.range.length());
      if (!reads.isEmpty()) {
        promoteRead(reads.getFirst());
      } else if (getRemainingBytes() == 0) {
        releaseMemory();
      }
    }
  }

  @Override
  public boolean releaseMemory() {
    block = ByteBuffer.allocate(0);
    while (!reads.isEmpty()) {
      PendingRead read = reads.removeLast();
      locator.restoreChunk(read.chunk);
      read.download.releaseReference();
      read.releasePrefetchMemory();
    }
    if (headMemory == null) {
      return false;
    }
    headMemory.close();
    headMemory = null;
    return true;
  }

  /** Keeps the larger of headMemory and the reservation of read, which has become the first. */
  private void promoteRead(PendingRead read) {
    if (headMemory != null
        && !headMemory.coversBytes(
            context.downloads().estimateRequestBytes(read.chunk, read.range))) {
      headMemory.close();
      headMemory = read.prefetchMemory;
    } else {
      read.releasePrefetchMemory();
    }
  }

  private boolean isStarted() {
    return position > range.offset();
  }

  private ByteBuffer awaitBlock() {
    Stopwatch retryTime = Stopwatch.createUnstarted();
    int failureCount = 0;
    while (true) {
      try {
        startReads();
        PendingRead head = reads.getFirst();
        byte[] plaintext = requester.awaitChunk(head.download.getPlaintext());
        if (plaintext != null) {
          return ByteBuffer.wrap(plaintext, 0, (int) head.range.length());
        }
        releaseMemory();
      } catch (TransferException e) {
        prepareRetry(reads.getFirst(), e, ++failureCount, retryTime);
        reads.getFirst().restartDownload();
      } catch (StatusRuntimeException e) {
        delayRetryOrThrow(e, retryTime);
      }
    }
  }

  private void startReads() {
    int maxReadCount = window.getChunkCount();
    long offset = reads.isEmpty() ? position : reads.getLast().range.getEnd();
    while (offset < range.getEnd() && reads.size() < maxReadCount) {
      FileChunk chunk = locator.locateChunk(offset);
      var chunkRange =
          new ByteRange(offset, Math.min(range.getEnd(), ChunkLocator.getChunkEnd(chunk)) - offset);
      long bytes = context.downloads().estimateRequestBytes(chunk, chunkRange);
      offset = chunkRange.getEnd();
      MemoryBudget.Reservation prefetchMemory = null;
      if (reads.isEmpty()) {
        reserveHeadMemory(offset < range.getEnd() ? Math.max(bytes, context.chunkBytes()) : bytes);
      } else if (!context.downloads().mayPrefetch(requester, chunk)) {
        return;
      } else {
        prefetchMemory = budget.tryReserveSpareBytes(requester, bytes);
        if (prefetchMemory == null) {
          return;
        }
      }
      reads.add(new PendingRead(chunk, chunkRange, prefetchMemory));
    }
  }

  /**
   * A started download waits here only after it stalled or yielded, or for a chunk that was written
   * with a larger piece_bytes than its predecessors.
   */
  private void reserveHeadMemory(long bytes) {
    if (headMemory == null || !headMemory.coversBytes(bytes)) {
      releaseMemory();
      headMemory = budget.reserveBytes(requester, bytes, isStarted());
    }
  }

  /**
   * Refreshes the record of read, or throws. Every read is retried once, and again if a repair has
   * moved pieces. After an overwrite it keeps its record, because pieces outlast their version.
   */
  private void prepareRetry(
      PendingRead read, TransferException failure, int attempt, Stopwatch retryTime) {
    RuntimeException reportedFailure = failure;
    boolean recordChanged = true;
    try {
      FileChunk current = locator.refreshChunk(read.range.offset());
      recordChanged = !current.getRecord().equals(read.chunk.getRecord());
      read.chunk = current;
    } catch (VersionChangedException e) {
      reportedFailure = e;
    } catch (StatusRuntimeException e) {
      delayRetryOrThrow(e, retryTime);
      return;
    }
    if (attempt == 1 || (recordChanged && attempt < MAX_IMMEDIATE_ATTEMPTS)) {
      return;
    }
    if (failure.getCode() == TransferException.Code.CHECKSUM_MISMATCH
        || !context.retryPolicy().isRecoverable(read.chunk)) {
      throw reportedFailure;
    }
    delayRetryOrThrow(reportedFailure, retryTime);
  }

  /** Before the first byte, an error lets the client retry on another gateway. */
  private void delayRetryOrThrow(RuntimeException failure, Stopwatch retryTime) {
    ReadRetryPolicy policy = context.retryPolicy();
    if (!isStarted()
        || retryTime.elapsed().compareTo(policy.timeout()) >= 0
        || (failure instanceof StatusRuntimeException rejection
            && rejection.getStatus().getCode() != Status.Code.UNAVAILABLE)) {
      throw failure;
    }
    if (!retryTime.isRunning()) {
      retryTime.start();
    }
    requester.connection().awaitDelay(policy.delay());
  }

  @Override
  public void close() {
    releaseMemory();
    locator.close();
  }
}
