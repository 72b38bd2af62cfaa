package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.admission.WriteAdmission;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.ChunkWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Starts chunk writes once their working memory is reserved. That memory is released when the hosts
 * have answered, so it never waits for an S3 client or a shard.
 */
final class ChunkUploads {
  private final WriteAdmission admission = new WriteAdmission();
  private final ChunkWriter writer;
  private final MemoryBudget workingMemory;
  private final PlaintextBuffers buffers;
  private final EpochHolds epochHolds;
  private final int chunkBytes;

  ChunkUploads(
      ChunkWriter writer,
      MemoryBudget workingMemory,
      PlaintextBuffers buffers,
      EpochHolds epochHolds,
      int chunkBytes) {
    this.epochHolds = epochHolds;
    this.buffers = buffers;
    this.writer = writer;
    this.workingMemory = workingMemory;
    this.chunkBytes = chunkBytes;
  }

  PlaintextBuffers getBuffers() {
    return buffers;
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  WriteAdmission getAdmission() {
    return admission;
  }

  /** Passes holdOwner the hold on the write's epoch, to close once the chunk is committed. */
  CompletableFuture<NewChunk> startWrite(
      Requester requester, byte[] plaintext, int length, Consumer<EpochHolds.Hold> holdOwner) {
    Bucket bucket = requester.bucket();
    // Both steps may wait for the shard.
    long epoch = bucket.getWriteEpoch().getEpoch();
    holdOwner.accept(epochHolds.holdEpoch(bucket.getShardId(), epoch));
    MemoryBudget.Reservation reservation =
        workingMemory.reserveBytes(requester, writer.estimateWriteMemoryBytes(length), false);
    try {
      CompletableFuture<NewChunk> transfer =
          writer.writeChunk(bucket.getShardId(), epoch, plaintext, length);
      var _ = transfer.whenComplete((_, _) -> reservation.close());
      return transfer;
    } catch (RuntimeException e) {
      reservation.close();
      throw e;
    }
  }
}
