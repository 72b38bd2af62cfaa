package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Fetches the chunk records of a range of one object version. A read survives an overwrite as far
 * as it has records, so it fetches them all before its first byte, while the budget has spare
 * memory.
 */
final class ChunkLocator implements AutoCloseable {
  /** Needs no reservation, because it is smaller than a connection's input buffer. */
  private static final int SMALL_PAGE_CHUNKS = 32;

  private static final int LARGE_PAGE_CHUNKS = 1024;

  /** The records of one read then take about as much memory as one default chunk. */
  private static final int MAX_RESERVED_PAGES = 16;

  /** A parsed record takes 360 bytes of heap with 30 pieces, and 560 with 64. */
  private static final long RECORD_BYTES = 512;

  private final MemoryBudget budget;
  private final int chunkBytes;
  private final Requester requester;
  private final FileInfo file;
  private final long endOffset;
  private final Deque<FileChunk> chunks = new ArrayDeque<>();
  private final List<MemoryBudget.Reservation> pageReservations = new ArrayList<>();
  private boolean initialized;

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
    if (chunks.isEmpty() || !initialized) {
      initialized = true;
      fetchPages(chunks.isEmpty() ? offset : getChunkEnd(chunks.getLast()));
    }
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

  private void fetchPages(long startOffset) {
    close();
    long offset = startOffset;
    while (offset < endOffset && pageReservations.size() < MAX_RESERVED_PAGES) {
      int chunkCount = estimatePageChunks(endOffset - offset, chunkBytes);
      MemoryBudget.Reservation memory =
          budget.tryReserveSpareBytes(requester, chunkCount * RECORD_BYTES);
      if (memory == null) {
        break;
      }
      pageReservations.add(memory);
      chunks.addAll(fetchChunks(offset, chunkCount));
      offset = getChunkEnd(chunks.getLast());
    }
    if (chunks.isEmpty()) {
      chunks.addAll(fetchChunks(offset, estimateFirstPageChunks(endOffset - offset, chunkBytes)));
    }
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
    pageReservations.forEach(MemoryBudget.Reservation::close);
    pageReservations.clear();
  }
}
