package io.wimbrel.transfer.host;

import io.wimbrel.codec.PieceOpener;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Authenticated, multiplexed requests to hosts. Thread-safe and non-blocking. Futures complete on
 * an I/O thread, fail with {@link HostException}, and withdraw the request when cancelled.
 */
public interface HostClient extends AutoCloseable {
  /** Hosts serve CLIENT requests before BACKGROUND requests. */
  enum Priority {
    CLIENT,
    /** As BACKGROUND, but it does not wait for a large batch. */
    URGENT_BACKGROUND,
    BACKGROUND
  }

  /** Whether a host should keep a written piece in its page cache, for reads that may follow. */
  enum Caching {
    CACHED,
    UNCACHED
  }

  /** A host's answer to a probe. */
  record ProbeResult(long bootId, HostSpace space, boolean full) {
    /** Creates the answer of a host that reports only its free bytes. */
    public ProbeResult(long bootId, long freeBytes, boolean full) {
      this(bootId, new HostSpace(0, 0, freeBytes), full);
    }

    public long freeBytes() {
      return space.freeBytes();
    }
  }

  CompletableFuture<ProbeResult> probeHost(HostRecord host, Duration timeout);

  /** Reads up to length bytes of a sealed piece, from offset. */
  CompletableFuture<byte[]> readPiece(
      HostRecord host, PieceKey key, int offset, int length, Priority priority, Duration timeout);

  /**
   * Reads a whole sealed piece. It may pass leading bytes to opener as they arrive, on an I/O
   * thread, and returns the rest.
   */
  default CompletableFuture<byte[]> streamPiece(
      HostRecord host, PieceKey key, PieceOpener opener, Priority priority, Duration timeout) {
    return readPiece(host, key, 0, opener.getSealedBytes(), priority, timeout);
  }

  /**
   * Stores a sealed piece, and returns the host's boot id once the piece is synced. The caller may
   * reuse sealedPiece once the future is complete or cancelled.
   */
  CompletableFuture<Long> writePiece(
      HostRecord host,
      PieceKey key,
      long epoch,
      byte[] sealedPiece,
      Priority priority,
      Caching caching,
      Duration timeout);

  /** Returns how long a request may currently wait to be sent together with later ones. */
  default long getBatchDelayNanos() {
    return 0;
  }

  /** Makes background requests wait longer for their batches, which saves CPU time at both ends. */
  default void setLongBatching(boolean enabled) {}

  @Override
  void close();
}
