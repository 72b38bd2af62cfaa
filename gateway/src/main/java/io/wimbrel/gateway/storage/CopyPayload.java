package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.checksum.ContentDigest;
import io.wimbrel.gateway.checksum.Payload;
import io.wimbrel.gateway.http.S3Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Presents a read pipeline as the payload of a write, keeping the client's connection active. */
final class CopyPayload implements Payload, AutoCloseable {
  private final CopySource source;
  private final ReadPipeline pipeline;
  private final S3Response response;

  private final Supplier<MemoryBudget.Reservation> memoryReserver;
  private MemoryBudget.Reservation memory;

  /** Takes over memory, which covers both directions; memoryReserver renews it after a yield. */
  CopyPayload(
      CopySource source,
      ReadPipeline pipeline,
      S3Response response,
      MemoryBudget.Reservation memory,
      Supplier<MemoryBudget.Reservation> memoryReserver) {
    this.memory = memory;
    this.memoryReserver = memoryReserver;
    this.source = source;
    this.pipeline = pipeline;
    this.response = response;
  }

  @Override
  public long getLength() {
    return source.range().length();
  }

  @Override
  public @Nullable ChecksumAlgorithm getChecksumAlgorithm() {
    return source.checksumAlgorithm();
  }

  @Override
  public int readBytes(byte[] buffer, int offset, int length) throws IOException {
    response.sendKeepAliveIfDue();
    int count = Math.min(length, pipeline.awaitBytes());
    pipeline.copyBytes(ByteBuffer.wrap(buffer, offset, length), count);
    return count;
  }

  @Override
  public void verifyPayload(ContentDigest.Result digest) {
    // The chunk reader has authenticated every byte, and a copy request declares no digest.
  }

  @Override
  public void yieldMemoryIfNeeded(Runnable awaitWrites) {
    if (memory.exceedsWaiter()) {
      awaitWrites.run();
      releaseMemory();
      memory = memoryReserver.get();
    }
  }

  @Override
  public void close() {
    releaseMemory();
  }

  @Override
  public void releaseMemory() {
    pipeline.releaseMemory();
    memory.close();
  }
}
