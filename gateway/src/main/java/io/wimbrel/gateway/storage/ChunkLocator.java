package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the chunk records of a range of one object version, page by page. A read survives an
 * overwrite only to the end of its page, so pages are large while the budget has spare memory.
 */
final class ChunkLocator implements AutoCloseable {
  /** Needs no reservation, because it is smaller than a connection's input buffer. */
  private static final int SMALL_PAGE_CHUNKS = 32;

  private static final int LARGE_PAGE_CHUNKS = 1024;

  /** A parsed record takes 360 bytes of heap with 30 pieces, and 560 with 64. */
  private static final long RECORD_BYTES = 512;

  private final MemoryBudget budget;
  private final int chunkBytes;
  private final Requester requester;
  private final FileInfo file;
  private final long endOffset;
  private final Deque<FileChunk> page = new ArrayDeque<>();
  private MemoryBudget.@Nullable Reservation pageMemory;

  ChunkLocator(
      MemoryBudget budget,
      int chunkBytes,
      Requester requester,
      GetFileResponse firstPage,
      ByteRange range) {
    this.budget = budget;
    this.chunkBytes = chunkBytes;
    this.requester = requester;
    file = firstPage.getInfo();
    endOffset = range.getEnd();
    List<FileChunk> chunks = firstPage.getChunksList();
    // An incomplete page is replaced before the first byte, when an overwrite only restarts a GET.
    if (!chunks.isEmpty() && getChunkEnd(chunks.getLast()) >= endOffset) {
      page.addAll(chunks);
    }
  }

  /** Returns how many records to request for length bytes before the object's size is known. */
  static int estimateFirstPageChunks(long length, int chunkBytes) {
    return Math.min(SMALL_PAGE_CHUNKS, estimatePageChunks(length, chunkBytes));
  }

  static long getChunkEnd(FileChunk chunk) {
    return chunk.getFileOffset() + chunk.getRecord().getLength();
  }

  /** Returns the chunk that contains offset, which must not decrease between calls. */
  FileChunk locateChunk(long offset) {
    while (!page.isEmpty() && !containsOffset(page.getFirst(), offset)) {
      page.removeFirst();
    }
    if (page.isEmpty()) {
      int chunkCount = reservePage(estimatePageChunks(endOffset - offset, chunkBytes));
      page.addAll(fetchChunks(offset, chunkCount));
    }
    return page.getFirst();
  }

  /** Returns the shard's current record of the chunk that contains offset. */
  FileChunk refreshChunk(long offset) {
    return fetchChunks(offset, 1).getFirst();
  }

  /** Each part of an object may end in a short chunk. */
  private static int estimatePageChunks(long length, int chunkBytes) {
    return (int) Math.min(LARGE_PAGE_CHUNKS, 2 * (length / chunkBytes) + 3);
  }

  /** Replaces the previous page's reservation, and returns how many of chunkCount records fit. */
  private int reservePage(int chunkCount) {
    close();
    pageMemory = budget.tryReserveSpareBytes(requester, chunkCount * RECORD_BYTES);
    return pageMemory == null ? Math.min(chunkCount, SMALL_PAGE_CHUNKS) : chunkCount;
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

  @Override
  public void close() {
    if (pageMemory != null) {
      pageMemory.close();
    }
  }
}
