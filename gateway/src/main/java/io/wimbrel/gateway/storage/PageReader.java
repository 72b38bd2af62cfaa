package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListFilesResponse;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.ListUploadsResponse;
import io.wimbrel.protocol.v1.ListVersionsRequest;
import io.wimbrel.protocol.v1.ListVersionsResponse;
import io.wimbrel.protocol.v1.UploadInfo;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one page of metadata within the gateway's memory, which stays reserved until the close.
 * It first asks for a small page, which needs no reservation. So most listings never wait, and a
 * shard that does not answer holds no memory. Belongs to one thread.
 */
public final class PageReader implements AutoCloseable {
  /** With the longest keys, this is smaller than a connection's input buffer. */
  private static final int SMALL_PAGE_ENTRIES = 32;

  private static final int SMALL_PAGE_PARTS = 128;
  private static final int MAX_PARTS = 10_000;

  /** Upper bounds for the serialized and the parsed form together. */
  private static final long ENTRY_MEMORY_BYTES = 3 << 10;

  private static final long PART_MEMORY_BYTES = 640;

  private final MemoryBudget budget;
  private final Requester requester;
  private MemoryBudget.@Nullable Reservation memory;

  PageReader(MemoryBudget budget, Requester requester) {
    this.budget = budget;
    this.requester = requester;
  }

  public ListFilesResponse listFiles(ListFilesRequest.Builder request) {
    return fetchPage(
        SMALL_PAGE_ENTRIES,
        request.getMaxEntries(),
        ENTRY_MEMORY_BYTES,
        count -> requester.bucket().listFiles(request.setMaxEntries(count)),
        ListFilesResponse::getTruncated);
  }

  public ListVersionsResponse listVersions(ListVersionsRequest.Builder request) {
    return fetchPage(
        SMALL_PAGE_ENTRIES,
        request.getListing().getMaxEntries(),
        ENTRY_MEMORY_BYTES,
        count -> new BucketVersions(requester.bucket()).listVersions(request, count),
        ListVersionsResponse::getTruncated);
  }

  public ListUploadsResponse listUploads(ListUploadsRequest.Builder request) {
    return fetchPage(
        SMALL_PAGE_ENTRIES,
        request.getMaxEntries(),
        ENTRY_MEMORY_BYTES,
        count -> requester.bucket().listUploads(request.setMaxEntries(count)),
        ListUploadsResponse::getTruncated);
  }

  /** Returns the upload with all of its parts. */
  public UploadInfo getUpload(String key, String uploadId) {
    return fetchPage(
        SMALL_PAGE_PARTS,
        MAX_PARTS,
        PART_MEMORY_BYTES,
        count -> requester.bucket().getUpload(key, uploadId, count),
        upload -> upload.getPartsCount() >= SMALL_PAGE_PARTS);
  }

  private <T> T fetchPage(
      int smallCount, int maxCount, long entryBytes, IntFunction<T> query, Predicate<T> truncated) {
    close();
    T page = query.apply(Math.min(smallCount, maxCount));
    if (maxCount <= smallCount || !truncated.test(page)) {
      return page;
    }
    memory = budget.reserveBytes(requester, maxCount * entryBytes, false);
    return query.apply(maxCount);
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}
