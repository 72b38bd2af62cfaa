package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.transfer.TransferException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Returns a range of one version of an object, in order, and prefetches the following chunks. */
public final class ReadPipeline implements AutoCloseable {
  private static final int MAX_PAGE_CHUNKS = 1024;
  private static final int MAX_READ_ATTEMPTS = 3;

  private record PendingRead(
      FileChunk chunk,
      ByteRange range,
      CompletableFuture<byte[]> bytes,
      PlaintextBuffers.Buffer buffer) {}

  private final ChunkTransfers transfers;
  private final PlaintextBuffers buffers;
  private final Requester requester;
  private final FileInfo file;
  private final long endOffset;
  private final Deque<FileChunk> page;
  private final Deque<PendingRead> reads = new ArrayDeque<>();
  private long nextOffset;
  private boolean headReturned;

  ReadPipeline(
      ChunkTransfers transfers,
      PlaintextBuffers buffers,
      Requester requester,
      GetFileResponse firstPage,
      ByteRange range) {
    this.transfers = transfers;
    this.buffers = buffers;
    this.requester = requester;
    file = firstPage.getInfo();
    page = new ArrayDeque<>(firstPage.getChunksList());
    nextOffset = range.offset();
    endOffset = range.getEnd();
  }

  /** Returns how many records to request; each part of an object may end in a short chunk. */
  static int estimatePageChunks(long length, int chunkBytes) {
    return (int) Math.min(MAX_PAGE_CHUNKS, 2 * (length / chunkBytes) + 3);
  }

  public boolean hasNextBlock() {
    return nextOffset < endOffset || reads.size() > (headReturned ? 1 : 0);
  }

  /** Returns the next bytes. They are valid until the next call. */
  public ByteBuffer readBlock() {
    releaseBlock();
    startReads();
    PendingRead read = reads.getFirst();
    byte[] bytes = awaitRead(read);
    headReturned = true;
    return ByteBuffer.wrap(bytes, 0, (int) read.range().length());
  }

  /** Declares that nothing refers to the last block any more. A failed socket write still may. */
  public void releaseBlock() {
    if (headReturned) {
      headReturned = false;
      reads.removeFirst().buffer().recycleBuffer();
    }
  }

  /** Waits for memory only while holding none; a prefetch takes only spare memory. */
  private void startReads() {
    while (nextOffset < endOffset && reads.size() < transfers.getPipelineDepth()) {
      FileChunk chunk = findNextChunk();
      var range = new ByteRange(nextOffset, Math.min(endOffset, getChunkEnd(chunk)) - nextOffset);
      int length = (int) range.length();
      long frameBytes = ChunkTransfers.estimateFrameBytes(chunk, range);
      PlaintextBuffers.Buffer buffer =
          reads.isEmpty()
              ? buffers.acquireBuffer(requester, length, frameBytes)
              : buffers.tryAcquireSpareBuffer(requester, length, frameBytes);
      if (buffer == null) {
        return;
      }
      try {
        reads.add(
            new PendingRead(
                chunk, range, transfers.startRead(requester, chunk, range, buffer.bytes), buffer));
      } catch (RuntimeException e) {
        buffer.close();
        throw e;
      }
      nextOffset = range.getEnd();
    }
  }

  /**
   * Retries once, and again if a repair has moved pieces since the previous attempt. After an
   * overwrite it retries with the record that it has, because pieces outlast their version.
   */
  private byte[] awaitRead(PendingRead read) {
    CompletableFuture<byte[]> bytes = read.bytes();
    FileChunk chunk = read.chunk();
    for (int attempt = 1; ; attempt++) {
      try {
        return Rpcs.await(bytes);
      } catch (TransferException e) {
        try {
          FileChunk current = fetchChunks(read.range().offset(), 1).getFirst();
          if (attempt == MAX_READ_ATTEMPTS
              || (attempt > 1 && current.getRecord().equals(chunk.getRecord()))) {
            throw e;
          }
          chunk = current;
        } catch (VersionChangedException changed) {
          if (attempt == MAX_READ_ATTEMPTS) {
            throw changed;
          }
        }
        bytes = transfers.startRead(requester, chunk, read.range(), read.buffer().bytes);
      }
    }
  }

  private FileChunk findNextChunk() {
    while (!page.isEmpty() && !containsOffset(page.getFirst(), nextOffset)) {
      page.removeFirst();
    }
    if (page.isEmpty()) {
      page.addAll(
          fetchChunks(
              nextOffset, estimatePageChunks(endOffset - nextOffset, transfers.getChunkBytes())));
    }
    return page.getFirst();
  }

  private List<FileChunk> fetchChunks(long offset, int maxChunks) {
    GetFileResponse response = requester.bucket().findFile(file.getKey(), offset, maxChunks);
    if (!response.hasInfo() || response.getInfo().getVersion() != file.getVersion()) {
      throw new VersionChangedException(file.getVersion());
    }
    if (response.getChunksCount() == 0 || !containsOffset(response.getChunks(0), offset)) {
      throw new IllegalStateException(
          "shard %d returned no chunk for offset %d of file version %d"
              .formatted(requester.bucket().getShardId(), offset, file.getVersion()));
    }
    return response.getChunksList();
  }

  private static boolean containsOffset(FileChunk chunk, long offset) {
    return chunk.getFileOffset() <= offset && offset < getChunkEnd(chunk);
  }

  private static long getChunkEnd(FileChunk chunk) {
    return chunk.getFileOffset() + chunk.getRecord().getLength();
  }

  @Override
  public void close() {
    for (PendingRead read : reads) {
      read.bytes().cancel(false);
      read.buffer().close();
    }
    reads.clear();
  }
}
