package io.wimbrel.gateway.storage;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.gateway.checksum.ContentDigest;
import io.wimbrel.gateway.checksum.Payload;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.NewChunk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits one payload into chunks, and hashes and stores them while later ones are received. A
 * second thread commits stored chunks while the request's thread waits, as for a client that
 * pauses.
 */
final class WritePipeline implements AutoCloseable {
  private static final int MAX_UNCOMMITTED_CHUNKS = 256;

  /**
   * Memory alone would admit hundreds of such payloads, each with a commit and 30 host requests.
   */
  private static final int MAX_SMALL_PAYLOAD_BYTES = 1 << 20;

  /** Hashing this many bytes costs about as much as a thread handoff. */
  private static final int MAX_INLINE_DIGEST_BYTES = 64 << 10;

  private static final Duration COMMIT_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Until the shard records them, stored chunks are not repaired, and postpone collection. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(5);

  /** The verified payload's digest, and the chunks that follow those already appended. */
  record Result(ContentDigest.Result digest, List<NewChunk> finalChunks) {}

  private final ChunkUploads uploads;
  private final MemoryBudget budget;
  private final Requester requester;
  private final Payload payload;
  private final Consumer<List<NewChunk>> chunkAppender;
  private final ContentDigest digest;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private CompletableFuture<?> digestUpdated = CompletableFuture.completedFuture(null);
  private ContentDigest.@Nullable Result verifiedDigest;

  // The following are guarded by this.
  private final StreamWindow window;
  private final Deque<CompletableFuture<NewChunk>> writes = new ArrayDeque<>();
  private final List<NewChunk> uncommittedChunks = new ArrayList<>();

  /** One for each of uncommittedChunks, and then of writes. */
  private final Deque<EpochHolds.Hold> epochHolds = new ArrayDeque<>();

  private Runnable slotRelease = () -> {};
  private long lastCommitNanos = System.nanoTime();

  /** A failed write or commit. Nothing may be committed after it. */
  private @Nullable RuntimeException failure;

  /** The chunkAppender records the chunks of a long payload, in order, in a hidden file. */
  WritePipeline(
      ChunkUploads uploads,
      MemoryBudget budget,
      Requester requester,
      Payload payload,
      Consumer<List<NewChunk>> chunkAppender) {
    this.uploads = uploads;
    this.budget = budget;
    this.requester = requester;
    this.payload = payload;
    this.chunkAppender = chunkAppender;
    digest = new ContentDigest(payload.getChecksumAlgorithm());
    window =
        new StreamWindow(uploads.getChunkBytes(), /* openEnded= */ false, Ticker.systemTicker());
  }

  /**
   * Close this pipeline once the result is committed. After a failure, writes in flight finish by
   * themselves and their pieces are collected.
   */
  Result storePayload() throws IOException {
    // If the shard does not answer, the request waits here, before it holds memory.
    requester.bucket().getWriteEpoch();
    Thread.startVirtualThread(this::commitPeriodically);
    long length = payload.getLength();
    long offset = 0;
    if (length == 0) {
      acquireWriteSlot();
    }
    while (offset < length) {
      collectWrites(getWindowChunkCount() - 1);
      if (offset > 0) {
        payload.yieldMemoryIfNeeded(() -> collectWrites(0));
      }
      offset += startWrite((int) Math.min(length - offset, uploads.getChunkBytes()), offset > 0);
    }
    ContentDigest.Result result = verifyPayload();
    collectWrites(0);
    synchronized (this) {
      stopped.countDown();
      checkFailure();
      return new Result(result, List.copyOf(uncommittedChunks));
    }
  }

  /** Returns the chunk's length, which is below maxLength if a slow client yields its buffer. */
  private int startWrite(int maxLength, boolean started) throws IOException {
    MemoryBudget.Reservation memory =
        budget.reserveBytes(requester, uploads.getBuffers().getCapacity(maxLength), started);
    try {
      byte[] buffer = uploads.getBuffers().acquireBuffer(maxLength);
      int length = fillBuffer(buffer, maxLength, memory);
      Runnable update = () -> digest.addBytes(buffer, 0, length);
      digestUpdated =
          length > MAX_INLINE_DIGEST_BYTES
              ? digestUpdated.thenRunAsync(update)
              : digestUpdated.thenRun(update);
      if (length == payload.getLength() && length <= MAX_SMALL_PAYLOAD_BYTES) {
        acquireWriteSlot();
      }
      CompletableFuture<NewChunk> write =
          uploads
              .startWrite(requester, buffer, length, this::addEpochHold)
              .thenCombine(digestUpdated, (chunk, _) -> chunk)
              .whenComplete((_, _) -> {
                uploads.getBuffers().recycleBuffer(buffer);
                memory.close();
              });
      synchronized (this) {
        writes.add(write);
      }
      return length;
    } catch (IOException | RuntimeException e) {
      memory.close();
      throw e;
    }
  }

  private int fillBuffer(byte[] buffer, int maxLength, MemoryBudget.Reservation memory)
      throws IOException {
    int length = 0;
    // The first check of a reservation never yields, so the chunk is not empty.
    while (length < maxLength && !memory.shouldYield()) {
      commitChunksIfDue();
      length += payload.readBytes(buffer, length, maxLength - length);
    }
    return length;
  }

  private ContentDigest.Result verifyPayload() throws IOException {
    if (verifiedDigest == null) {
      Rpcs.await(digestUpdated);
      verifiedDigest = digest.finishDigest();
      payload.verifyPayload(verifiedDigest);
    }
    return verifiedDigest;
  }

  /** Verification comes first, because it may wait for the client's trailer. */
  private void acquireWriteSlot() throws IOException {
    verifyPayload();
    Runnable release =
        uploads.getAdmission().acquireSlot(requester.getSubscriberName(), requester.connection());
    synchronized (this) {
      slotRelease = release;
    }
  }

  private synchronized int getWindowChunkCount() {
    return window.getChunkCount();
  }

  private synchronized void addEpochHold(EpochHolds.Hold hold) {
    epochHolds.add(hold);
  }

  /** Collects finished writes in order, and waits until at most maxInFlight remain. */
  private void collectWrites(int maxInFlight) {
    for (var write = findExcessWrite(maxInFlight);
        write != null;
        write = findExcessWrite(maxInFlight)) {
      requester.connection().awaitResult(write);
    }
  }

  private synchronized @Nullable CompletableFuture<NewChunk> findExcessWrite(int maxInFlight) {
    checkFailure();
    collectFinishedWrites();
    return writes.size() > maxInFlight ? writes.getFirst() : null;
  }

  /** A failed write stays first, so that no later chunk takes its position. */
  private void collectFinishedWrites() {
    while (!writes.isEmpty() && writes.getFirst().isDone()) {
      uncommittedChunks.add(Rpcs.await(writes.getFirst()));
      writes.removeFirst();
      window.recordMovedBytes(uncommittedChunks.getLast().getLength());
    }
  }

  private void commitPeriodically() {
    try {
      while (!Uninterruptibles.awaitUninterruptibly(stopped, COMMIT_CHECK_INTERVAL)) {
        commitChunksIfDue();
      }
    } catch (RuntimeException _) {
      // The request's thread reports the failure, possibly after a long pause of its client.
      close();
    }
  }

  private synchronized void commitChunksIfDue() {
    checkFailure();
    try {
      collectFinishedWrites();
      if (stopped.getCount() > 0
          && (uncommittedChunks.size() >= MAX_UNCOMMITTED_CHUNKS
              || (!uncommittedChunks.isEmpty()
                  && System.nanoTime() - lastCommitNanos > MAX_COMMIT_DELAY.toNanos()))) {
        chunkAppender.accept(List.copyOf(uncommittedChunks));
        uncommittedChunks.forEach(_ -> epochHolds.removeFirst().close());
        uncommittedChunks.clear();
        lastCommitNanos = System.nanoTime();
      }
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  private void checkFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Waits for a commit in progress. No other follows. */
  @Override
  public synchronized void close() {
    stopped.countDown();
    epochHolds.forEach(EpochHolds.Hold::close);
    epochHolds.clear();
    slotRelease.run();
    slotRelease = () -> {};
  }
}
