package io.wimbrel.transfer.host;

import io.wimbrel.codec.PieceOpener;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficBytes;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Authenticated, multiplexed requests to hosts. Thread-safe and non-blocking. Futures complete on
 * an I/O thread, fail with {@link HostException}, and withdraw the request when cancelled. Each
 * timeout limits the whole request. A read or write also fails after {@link #PROGRESS_TIMEOUT}.
 */
public interface HostClient extends AutoCloseable {
  /** The time without a transferred byte after which a read or write fails. */
  Duration PROGRESS_TIMEOUT = LinkScheduler.PROGRESS_TIMEOUT;

  /** The timeout of a transfer that may take any time while it makes progress. */
  Duration NO_DEADLINE = Duration.ofNanos(Long.MAX_VALUE);

  /** How a host treats a written piece. */
  enum WriteMode {
    /** It stays in the page cache, for reads that may follow. */
    CACHED,
    UNCACHED,
    /**
     * Uncached, and refused if {@link HostSpace#defersRoutineRepair}: its chunk is safe without it.
     */
    ROUTINE
  }

  /** A host's answer to a probe. */
  record ProbeResult(
      long bootId,
      HostSpace space,
      boolean full,
      boolean defersRoutineRepair,
      List<TrafficBytes> traffic) {
    /** Creates the answer of a host that does not defer routine repair. */
    public ProbeResult(long bootId, HostSpace space, boolean full, List<TrafficBytes> traffic) {
      this(bootId, space, full, false, traffic);
    }

    /** Creates the answer of a host that reports no traffic. */
    public ProbeResult(long bootId, HostSpace space, boolean full) {
      this(bootId, space, full, List.of());
    }

    /** Creates the answer of a host that reports only its free bytes. */
    public ProbeResult(long bootId, long freeBytes, boolean full) {
      this(bootId, new HostSpace(0, 0, freeBytes), full);
    }

    public long freeBytes() {
      return space.freeBytes();
    }
  }

  CompletableFuture<ProbeResult> probeHost(HostRecord host, Duration timeout);

  /**
   * Asks what a transfer of byteCount bytes would meet on the host's link. The answer is a hint.
   */
  default CompletableFuture<LinkLoad> queryLoad(
      HostRecord host, Direction direction, int byteCount, Priority priority, Duration timeout) {
    return probeHost(host, timeout).thenApply(_ -> LinkLoad.UNKNOWN);
  }

  /** Returns how many bytes of the read or write with this future have arrived so far. */
  default int getTransferredBytes(CompletableFuture<?> response) {
    return 0;
  }

  /** Changes the priority of the read or write with this future, if its payload is in transit. */
  default void changePriority(CompletableFuture<?> response, Priority priority) {}

  /** Returns whether small repair requests now wait for flushes, because they go to many hosts. */
  default boolean isFlushLimited() {
    return false;
  }

  /** Returns whether a transfer now waits for this process's own link. */
  default boolean isLinkLimited() {
    return false;
  }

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

  /** Returns false if host is known to lack {@link #readContributions}. */
  default boolean computesContributions(HostRecord host) {
    return false;
  }

  /** Reads up to length bytes of a piece's header and its contributions to targetMask. */
  default CompletableFuture<byte[]> readContributions(
      HostRecord host, PieceKey key, long targetMask, int length, Priority priority) {
    return CompletableFuture.failedFuture(
        new HostException(HostException.Code.UNSUPPORTED, "this client reads no contributions"));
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
      WriteMode mode,
      Duration timeout);

  @Override
  void close();
}
