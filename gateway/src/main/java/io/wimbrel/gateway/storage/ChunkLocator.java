package io.wimbrel.gateway.storage;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Fetches the chunk records of a range of one object version. A read survives an overwrite as far
 * as it has records, so it fetches them all before its first byte, and keeps all but the first in a
 * spool. Only records beyond a full spool are fetched when they are needed.
 */
final class ChunkLocator implements AutoCloseable {
  /** Needs no reservation, because it is smaller than a connection's input buffer. */
  private static final int SMALL_PAGE_CHUNKS = 32;

  private static final int LARGE_PAGE_CHUNKS = 1024;

  /** A parsed record takes 360 bytes of heap with 30 pieces, and 560 with 64, and is serialized. */
  private static final long RECORD_BYTES = 1024;

  private final MemoryBudget budget;
  private final ChunkSpool spool;

  private final int chunkBytes;
  private final Requester requester;
  private final FileInfo file;
  private final long endOffset;
  private final Deque<FileChunk> chunks = new ArrayDeque<>();

  private boolean initialized;

  ChunkLocator(
      MemoryBudget budget,
      MemoryBudget diskBudget,
      int chunkBytes,
      Requester requester,
      GetFileResponse firstPage,
      ByteRange range) {
    this.budget = budget;
    spool = new ChunkSpool(diskBudget, requester);
    this.chunkBytes = chunkBytes;
    this.requester = requester;
    file = firstPage.getInfo();
    endOffset = range.getEnd();
    firstPage.getChunksList().stream()
        .dropWhile(chunk -> !containsOffset(chunk, range.offset()))
        .forEach(chunks::add);
  }

  /** Returns how many records to request for length bytes before the object's size is known. */
  static int estimateFirstPageChunks(long length, int chunkBytes) {
    return Math.min(SMALL_PAGE_CHUNKS, estimatePageChunks(length, chunkBytes));
  }

  static long getChunkEnd(FileChunk chunk) {
    return chunk.getFileOffset() + chunk.getRecord().getLength();
  }

  /** Returns the chunk that contains offset, and discards the records before it. */
  FileChunk locateChunk(long offset) {
    while (!chunks.isEmpty() && !containsOffset(chunks.getFirst(), offset)) {
      chunks.removeFirst();
    }
    if (chunks.isEmpty()) {
      chunks.addAll(spool.takePage());
    }
    if (chunks.isEmpty()) {
      chunks.addAll(fetchChunks(offset, estimateFirstPageChunks(endOffset - offset, chunkBytes)));
    }
    if (!initialized) {
      initialized = true;
      fetchRemainingChunks();
    }

    Verify.verify(
        containsOffset(chunks.getFirst(), offset),
        "the next chunk record does not contain offset %s",
        offset);
    return chunks.getFirst();
  }

  /** Makes a located chunk available again. Chunks must be restored in descending order. */
  void restoreChunk(FileChunk chunk) {
    if (!chunks.isEmpty() && chunks.getFirst().getFileOffset() == chunk.getFileOffset()) {
      chunks.removeFirst();
    }
    chunks.addFirst(chunk);
  }

  /** Returns the shard's current record of the chunk that contains offset. */
  FileChunk refreshChunk(long offset) {
    return fetchChunks(offset, 1).getFirst();
  }

  /** Each part of an object may end in a short chunk. */
  private static int estimatePageChunks(long length, int chunkBytes) {
    return (int) Math.min(LARGE_PAGE_CHUNKS, 2 * (length / chunkBytes) + 3);
  }

  private void fetchRemainingChunks() {
    long offset = getChunkEnd(chunks.getLast());
    if (offset < endOffset && chunks.size() < SMALL_PAGE_CHUNKS) {
      chunks.addAll(fetchChunks(offset, estimateFirstPageChunks(endOffset - offset, chunkBytes)));
      offset = getChunkEnd(chunks.getLast());
    }
    while (offset < endOffset) {
      int chunkCount = estimatePageChunks(endOffset - offset, chunkBytes);
      try (var _ = budget.reserveBytes(requester, chunkCount * RECORD_BYTES, false)) {
        List<FileChunk> page = fetchChunks(offset, chunkCount);
        if (!spool.tryAddPages(Lists.partition(page, SMALL_PAGE_CHUNKS))) {
          return;
        }
        offset = getChunkEnd(page.getLast());
      }
    }
  }

  private List<FileChunk> fetchChunks(long offset, int maxChunks) {
    GetFileResponse response =
        requester.bucket().findFile(file.getKey(), VersionIds.formatId(file), offset, maxChunks);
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

  @Override
  public void close() {
    spool.close();
  }
}
