package io.wimbrel.gateway.storage;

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
import java.util.function.Consumer;

/** Splits one payload into chunks, and hashes and stores them while later ones are received. */
final class WritePipeline {
  private static final int MAX_UNCOMMITTED_CHUNKS = 256;

  /** Hashing this many bytes costs about as much as a thread handoff. */
  private static final int MAX_INLINE_DIGEST_BYTES = 64 << 10;

  /** Stored chunks are neither repaired nor safe from collection until the shard records them. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(5);

  /** The verified payload's digest, and the chunks that follow those already appended. */
  record Result(ContentDigest.Result digest, List<NewChunk> finalChunks) {}

  private final ChunkUploads uploads;
  private final MemoryBudget budget;
  private final Requester requester;
  private final Payload payload;
  private final Consumer<List<NewChunk>> chunkAppender;
  private final ContentDigest digest;
  private final Deque<CompletableFuture<NewChunk>> writes = new ArrayDeque<>();
  private final List<NewChunk> uncommittedChunks = new ArrayList<>();
  private CompletableFuture<?> digestUpdated = CompletableFuture.completedFuture(null);
  private long lastCommitNanos = System.nanoTime();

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
  }

  /** After a failure, writes in flight finish by themselves and their pieces are collected. */
  Result storePayload() throws IOException {
    for (long remaining = payload.getLength();
        remaining > 0;
        remaining -= uploads.getChunkBytes()) {
      collectWrites(uploads.getPipelineDepth() - 1);
      writes.add(
          startWrite(
              (int) Math.min(remaining, uploads.getChunkBytes()), remaining < payload.getLength()));
    }
    Rpcs.await(digestUpdated);
    ContentDigest.Result result = digest.finishDigest();
    payload.verifyPayload(result);
    collectWrites(0);
    return new Result(result, uncommittedChunks);
  }

  private CompletableFuture<NewChunk> startWrite(int length, boolean started) throws IOException {
    MemoryBudget.Reservation memory =
        budget.reserveBytes(
            requester, uploads.getBuffers().getCapacity(length), started, this::commitChunksIfDue);
    try {
      byte[] buffer = uploads.getBuffers().acquireBuffer(length);
      int offset = 0;
      while (offset < length) {
        commitChunksIfDue();
        offset += payload.readBytes(buffer, offset, length - offset);
      }
      Runnable update = () -> digest.addBytes(buffer, 0, length);
      digestUpdated =
          length > MAX_INLINE_DIGEST_BYTES
              ? digestUpdated.thenRunAsync(update)
              : digestUpdated.thenRun(update);
      return uploads
          .startWrite(requester, buffer, length, this::commitChunksIfDue)
          .thenCombine(digestUpdated, (chunk, _) -> chunk)
          .whenComplete((_, _) -> {
            uploads.getBuffers().recycleBuffer(buffer);
            memory.close();
          });
    } catch (IOException | RuntimeException e) {
      memory.close();
      throw e;
    }
  }

  /** Collects finished writes in order, and waits until at most maxInFlight remain. */
  private void collectWrites(int maxInFlight) {
    while (writes.size() > maxInFlight) {
      requester.connection().awaitResult(writes.getFirst(), this::commitChunksIfDue);
      collectFinishedWrites();
    }
  }

  private void collectFinishedWrites() {
    while (!writes.isEmpty() && writes.getFirst().isDone()) {
      uncommittedChunks.add(Rpcs.await(writes.removeFirst()));
    }
  }

  private void commitChunksIfDue() {
    collectFinishedWrites();
    if (uncommittedChunks.size() >= MAX_UNCOMMITTED_CHUNKS
        || (!uncommittedChunks.isEmpty()
            && System.nanoTime() - lastCommitNanos > MAX_COMMIT_DELAY.toNanos())) {
      chunkAppender.accept(List.copyOf(uncommittedChunks));
      uncommittedChunks.clear();
      lastCommitNanos = System.nanoTime();
    }
  }
}
