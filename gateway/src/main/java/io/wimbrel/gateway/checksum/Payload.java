package io.wimbrel.gateway.checksum;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Bytes to store, which are trustworthy only after {@link #verifyPayload} returns. */
public interface Payload {
  long getLength();

  /** Returns the algorithm of the checksum to store with the bytes. */
  @Nullable ChecksumAlgorithm getChecksumAlgorithm();

  /** Reads from 1 to length bytes and returns their count; throws if the payload ends early. */
  int readBytes(byte[] buffer, int offset, int length) throws IOException;

  /**
   * Called between chunks. A payload that holds the memory of the chunk writes may pass it to other
   * requests here, after it has run awaitWrites.
   */
  default void yieldMemoryIfNeeded(Runnable awaitWrites) {}

  /** Called once after the last byte, with the digest of all of them. Throws on any mismatch. */
  void verifyPayload(ContentDigest.Result digest) throws IOException;

  /** Called once every chunk is on hosts, because the commit may wait for repair. */
  default void releaseMemory() {}
}
