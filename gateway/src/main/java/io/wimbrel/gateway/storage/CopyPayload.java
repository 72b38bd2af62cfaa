package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.checksum.ContentDigest;
import io.wimbrel.gateway.checksum.Payload;
import io.wimbrel.gateway.http.S3Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Presents a read pipeline as the payload of a write, keeping the client's connection active. */
final class CopyPayload implements Payload {
  private final CopySource source;
  private final ReadPipeline pipeline;
  private final S3Response response;
  private ByteBuffer block = ByteBuffer.allocate(0);

  CopyPayload(CopySource source, ReadPipeline pipeline, S3Response response) {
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
    if (!block.hasRemaining()) {
      response.sendKeepAliveIfDue();
      block = pipeline.readBlock();
    }
    int count = Math.min(length, block.remaining());
    block.get(buffer, offset, count);
    return count;
  }

  @Override
  public void verifyPayload(ContentDigest.Result digest) {
    // The chunk reader has authenticated every byte, and a copy request declares no digest.
  }
}
