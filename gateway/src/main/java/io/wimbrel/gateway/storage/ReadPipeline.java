package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.transfer.TransferException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Returns a range of one version of an object, in order, and prefetches the following chunks. */
public final class ReadPipeline implements AutoCloseable {
  private static final int MAX_READ_ATTEMPTS = 3;

  private record PendingRead(
      FileChunk chunk,
      ByteRange range,
      CompletableFuture<byte[]> bytes,
      PlaintextBuffers.Buffer buffer) {}

  private final ChunkTransfers transfers;
  private final PlaintextBuffers buffers;
  private final Requester requester;
  private final ChunkLocator locator;
  private final long endOffset;
  private final Deque<PendingRead> reads = new ArrayDeque<>();
  private long nextOffset;
  private boolean headReturned;

  ReadPipeline(
      ChunkTransfers transfers,
      PlaintextBuffers buffers,
      Requester requester,
      ChunkLocator locator,
      ByteRange range) {
    this.transfers = transfers;
    this.buffers = buffers;
    this.requester = requester;
    this.locator = locator;
    nextOffset = range.offset();
    endOffset = range.getEnd();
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
      FileChunk chunk = locator.locateChunk(nextOffset);
      var range =
          new ByteRange(
              nextOffset, Math.min(endOffset, ChunkLocator.getChunkEnd(chunk)) - nextOffset);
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
          FileChunk current = locator.refreshChunk(read.range().offset());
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

  @Override
  public void close() {
    for (PendingRead read : reads) {
      read.bytes().cancel(false);
      read.buffer().close();
    }
    reads.clear();
    locator.close();
  }
}
