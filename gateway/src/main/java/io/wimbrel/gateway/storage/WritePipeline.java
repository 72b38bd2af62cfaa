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

/** Splits one payload into chunks, and stores earlier chunks while later ones are received. */
final class WritePipeline {
  private static final int MAX_UNCOMMITTED_CHUNKS = 256;

  /** Stored chunks are neither repaired nor safe from collection until the shard records them. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(5);

  /** The verified payload's digest, and the chunks that follow those already appended. */
  record Result(ContentDigest.Result digest, List<NewChunk> finalChunks) {}

  private final ChunkTransfers transfers;
  private final MemoryBudget buffers;
  private final Bucket bucket;
  private final Payload payload;
  private final Consumer<List<NewChunk>> chunkAppender;
  private final ContentDigest digest;
  private final Deque<CompletableFuture<NewChunk>> writes = new ArrayDeque<>();
  private final List<NewChunk> uncommittedChunks = new ArrayList<>();
  private long lastCommitNanos = System.nanoTime();

  /** The chunkAppender records the chunks of a long payload, in order, in a hidden file. */
  WritePipeline(
      ChunkTransfers transfers,
      MemoryBudget buffers,
      Bucket bucket,
      Payload payload,
      Consumer<List<NewChunk>> chunkAppender) {
    this.transfers = transfers;
    this.buffers = buffers;
    this.bucket = bucket;
    this.payload = payload;
    this.chunkAppender = chunkAppender;
    digest = new ContentDigest(payload.getChecksumAlgorithm());
  }

  /** After a failure, writes in flight finish by themselves and their pieces are collected. */
  Result storePayload() throws IOException {
    for (long remaining = payload.getLength();
        remaining > 0;
        remaining -= transfers.getChunkBytes()) {
      collectWrites(transfers.getPipelineDepth() - 1);
      writes.add(startWrite((int) Math.min(remaining, transfers.getChunkBytes())));
    }
    ContentDigest.Result result = digest.finishDigest();
    payload.verifyPayload(result);
    collectWrites(0);
    return new Result(result, uncommittedChunks);
  }

  private CompletableFuture<NewChunk> startWrite(int length) throws IOException {
    MemoryBudget.Reservation reservation = buffers.reserveBytes(length);
    try {
      byte[] plaintext = new byte[length];
      int offset = 0;
      while (offset < length) {
        commitChunksIfDue();
        int count = payload.readBytes(plaintext, offset, length - offset);
        digest.addBytes(plaintext, offset, count);
        offset += count;
      }
      return transfers.startWrite(bucket, plaintext).whenComplete((_, _) -> reservation.close());
    } catch (IOException | RuntimeException e) {
      reservation.close();
      throw e;
    }
  }

  /** Collects finished writes in order, and waits until at most maxInFlight remain. */
  private void collectWrites(int maxInFlight) {
    while (!writes.isEmpty() && (writes.size() > maxInFlight || writes.getFirst().isDone())) {
      uncommittedChunks.add(Rpcs.await(writes.removeFirst()));
    }
  }

  private void commitChunksIfDue() {
    collectWrites(Integer.MAX_VALUE);
    if (uncommittedChunks.size() >= MAX_UNCOMMITTED_CHUNKS
        || (!uncommittedChunks.isEmpty()
            && System.nanoTime() - lastCommitNanos > MAX_COMMIT_DELAY.toNanos())) {
      chunkAppender.accept(List.copyOf(uncommittedChunks));
      uncommittedChunks.clear();
      lastCommitNanos = System.nanoTime();
    }
  }
}
