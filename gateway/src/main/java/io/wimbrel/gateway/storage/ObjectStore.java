package io.wimbrel.gateway.storage;

import com.google.common.base.Ticker;
import io.wimbrel.gateway.checksum.Payload;
import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.protocol.v1.GetFileResponse;
import io.wimbrel.transfer.ChunkReader;
import io.wimbrel.transfer.ChunkWriter;
import java.io.IOException;
import java.time.Duration;

/**
 * Streams payloads to and from chunks. Half of the memory budget holds plaintext on its way from or
 * to clients; the other half is the working memory of chunk transfers. Listings that are being sent
 * may hold a further 12th, pages of metadata that are being fetched a 20th, and cached chunks a
 * 32nd. The chunk records of reads take as much temporary disk space as the budget at most.
 */
public final class ObjectStore {
  /** The limit of one PUT, part or copy, as in S3. */
  private static final long MAX_PAYLOAD_BYTES = 5L << 30;

  private static final long COPY_BUFFER_CHUNKS = 2;

  /** The working memory of two initial read windows, which an idle gateway starts at once. */
  private static final long MIN_BACKLOG_CHUNKS = 32;

  private static final long MIN_BACKLOG_BYTES = 64 << 20;

  /** Links are full duplex, so uploads and downloads are overloaded independently. */
  private static final int DIRECTION_SHARE_FACTOR = 3;

  private static final int SHARD_SHARE_FACTOR = 1;

  private final MemoryBudget clientMemory;
  private final PlaintextBuffers buffers;
  private final Duration memoryTimeout;
  private final MemoryBudget workingMemory;
  private final MemoryBudget metadataMemory;
  private final MemoryBudget pageMemory;
  private final MemoryBudget spoolSpace;
  private final EpochHolds epochHolds;
  private final ChunkUploads uploads;
  private final QuotaReservations quotas = new QuotaReservations();
  private final ReadPipeline.Context readContext;
  private final int chunkBytes;

  public ObjectStore(
      ChunkReader reader,
      ChunkWriter writer,
      EpochHolds epochHolds,
      int chunkBytes,
      long memoryBytes,
      Duration memoryTimeout,
      ReadRetryPolicy retryPolicy) {
    this.chunkBytes = chunkBytes;
    this.epochHolds = epochHolds;
    this.memoryTimeout = memoryTimeout;
    clientMemory =
        new MemoryBudget(
            memoryBytes / 2,
            MemoryBudget.Holder.CLIENT,
            memoryTimeout,
            new MemoryBudget.Grouping(Requester::download, DIRECTION_SHARE_FACTOR));
    buffers = new PlaintextBuffers(clientMemory, chunkBytes);
    long minBacklogBytes = Math.max(MIN_BACKLOG_BYTES, MIN_BACKLOG_CHUNKS * chunkBytes);
    workingMemory =
        new MemoryBudget(
            memoryBytes / 2,
            MemoryBudget.Holder.CLUSTER,
            memoryTimeout,
            new MemoryBudget.Grouping(
                Requester::download,
                DIRECTION_SHARE_FACTOR,
                () -> new BacklogLimit(minBacklogBytes, Ticker.systemTicker())));
    metadataMemory = new MemoryBudget(memoryBytes / 12, MemoryBudget.Holder.CLIENT, memoryTimeout);
    pageMemory =
        new MemoryBudget(
            memoryBytes / 20,
            MemoryBudget.Holder.CLUSTER,
            memoryTimeout,
            new MemoryBudget.Grouping(
                requester -> requester.bucket().getShardId(), SHARD_SHARE_FACTOR));
    spoolSpace = new MemoryBudget(memoryBytes, MemoryBudget.Holder.CLIENT, memoryTimeout);
    uploads = new ChunkUploads(writer, workingMemory, buffers, epochHolds, chunkBytes);
    var cache = new ChunkCache(memoryBytes / 32, Ticker.systemTicker());
    readContext =
        new ReadPipeline.Context(
            new ChunkDownloads(reader, workingMemory, buffers, cache), chunkBytes, retryPolicy);
  }

  /** Returns the total length of the chunk reads that needed no transfer of their own. */
  public long getSharedBytes() {
    return readContext.downloads().getSharedBytes();
  }

  public long getReservedBytes() {
    return clientMemory.getReservedBytes()
        + workingMemory.getReservedBytes()
        + metadataMemory.getReservedBytes()
        + pageMemory.getReservedBytes();
  }

  /** Tells the limit on small writes which subscribers are active. */
  public void recordRequest(Requester requester) {
    uploads.getAdmission().recordRequest(requester.getSubscriberName());
  }

  /** Reserves memory for buffers that the caller allocates. */
  public MemoryBudget.Reservation reserveBuffer(Requester requester, long bytes) {
    return reserveBuffer(requester, bytes, false);
  }

  private MemoryBudget.Reservation reserveBuffer(Requester requester, long bytes, boolean started) {
    MemoryBudget.Reservation reservation = clientMemory.reserveBytes(requester, bytes, started);
    buffers.discardExcessArrays();
    return reservation;
  }

  /** Reserves memory for a computation that waits for neither a client nor a shard. */
  public MemoryBudget.Reservation reserveWorkingMemory(Requester requester, long bytes) {
    return workingMemory.reserveBytes(requester, bytes, true);
  }

  public PageReader openPageReader(Requester requester) {
    return new PageReader(pageMemory, requester);
  }

  /** Throws SlowDown instead of waiting, because the listing already occupies its memory. */
  public MemoryBudget.Reservation reserveListingMemory(Requester requester, int bytes) {
    return metadataMemory.reserveBytesOrFail(requester, bytes);
  }

  /** Keeps the pieces of every version that is located afterwards, until the result is closed. */
  public EpochHolds.Hold holdPieces(Bucket bucket) {
    return epochHolds.holdDownload(bucket.getShardId());
  }

  /** Returns a version of key with its first chunk records in expectedRange. */
  public GetFileResponse locateObject(
      Bucket bucket, String key, String versionId, ByteRange expectedRange) {
    return bucket.getFile(
        key,
        versionId,
        expectedRange.offset(),
        ChunkLocator.estimateFirstPageChunks(expectedRange.length(), chunkBytes));
  }

  /** openEnded tells that the client has asked for a range without naming its end. */
  public ReadPipeline openRange(
      Requester requester, GetFileResponse file, ByteRange range, boolean openEnded) {
    return openPipeline(requester, file, range, openEnded, clientMemory);
  }

  /** Returns once payload is verified, stored and committed to target. */
  public StoredPayload writePayload(Requester requester, Payload payload, WriteTarget target)
      throws IOException {
    return storePayload(requester, payload, target, clientMemory);
  }

  /** Writes source as new chunks, and sends keep-alives on response meanwhile. */
  public StoredPayload copyPayload(
      Requester requester, CopySource source, WriteTarget target, S3Response response)
      throws IOException {
    // One reservation covers both directions. Copies that held read buffers while they waited for
    // write buffers could deadlock each other.
    long bytesPerDirection =
        source.range().length() > chunkBytes
            ? COPY_BUFFER_CHUNKS * chunkBytes
            : buffers.getCapacity((int) source.range().length());
    long bytes = 2 * bytesPerDirection;
    try (var pipeline =
            openPipeline(
                new Requester(source.bucket(), requester.connection(), false),
                source.file(),
                source.range(),
                /* openEnded= */ false,
                createCopyBudget(bytesPerDirection));
        var payload =
            new CopyPayload(
                source,
                pipeline,
                response,
                reserveBuffer(requester, bytes),
                () -> reserveBuffer(requester, bytes, true))) {
      return storePayload(requester, payload, target, createCopyBudget(bytesPerDirection));
    }
  }

  private ReadPipeline openPipeline(
      Requester requester,
      GetFileResponse file,
      ByteRange range,
      boolean openEnded,
      MemoryBudget budget) {
    var locator = new ChunkLocator(pageMemory, spoolSpace, chunkBytes, requester, file, range);
    return new ReadPipeline(readContext, budget, requester, locator, range, openEnded);
  }

  private MemoryBudget createCopyBudget(long bytes) {
    return new MemoryBudget(bytes, MemoryBudget.Holder.CLUSTER, memoryTimeout);
  }

  private StoredPayload storePayload(
      Requester requester, Payload payload, WriteTarget destination, MemoryBudget budget)
      throws IOException {
    long length = payload.getLength();
    if (length > MAX_PAYLOAD_BYTES) {
      throw S3Error.ENTITY_TOO_LARGE.createException(
          "one request may store at most %d bytes, but had %d; use a multipart upload"
              .formatted(MAX_PAYLOAD_BYTES, length));
    }
    WriteTarget target = quotas.reserveBytes(requester.bucket(), length, destination);
    try (var pipeline =
        new WritePipeline(uploads, budget, requester, payload, target::appendChunks)) {
      WritePipeline.Result result = pipeline.storePayload();
      payload.releaseMemory();
      var stored =
          new StoredPayload(
              length,
              result.digest().etag(),
              result.digest().checksums(),
              System.currentTimeMillis());
      long modifiedAtMs = target.commitPayload(result.finalChunks(), stored);
      return new StoredPayload(length, stored.etag(), stored.checksums(), modifiedAtMs);
    } catch (IOException | RuntimeException e) {
      target.abortWrite();
      throw e;
    }
  }
}
