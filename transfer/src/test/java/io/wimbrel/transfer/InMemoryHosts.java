package io.wimbrel.transfer;

import io.wimbrel.codec.ContributionEncoder;
import io.wimbrel.protocol.link.LinkLoad;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Hosts in memory, with injectable faults. Timeouts are a twentieth of the requested ones. */
public final class InMemoryHosts implements HostClient {
  enum Fault {
    SILENT,
    UNREACHABLE,
    FULL,
    DEFERS_ROUTINE_REPAIR,
    READ_ONLY,
    /** Confirms writes with a boot id that its probes do not show. */
    WRONG_BOOT_ID,
    CORRUPT,
    MISSING,
    TRUNCATED,
    /** Serves stored bytes correctly, and forges contributions. */
    FORGES_CONTRIBUTIONS,
    /** Speaks version 4 of the protocol, which the client already knows. */
    VERSION_4,
    /** The same, but the client learns that from its first request. */
    UNCONNECTED_VERSION_4,
    /** Answers probes, but no read or write. */
    STALLED
  }

  static final long BOOT_ID = 77;

  private record Location(int hostId, PieceKey key) {}

  final Map<Integer, Fault> faults = new ConcurrentHashMap<>();
  final Map<Integer, Integer> delaysMs = new ConcurrentHashMap<>();
  public final AtomicInteger probeCount = new AtomicInteger();
  final AtomicInteger readCount = new AtomicInteger();
  final Set<Integer> readPieceIndexes = ConcurrentHashMap.newKeySet();
  final AtomicInteger writeCount = new AtomicInteger();
  final AtomicLong requestedBytes = new AtomicLong();
  final Set<CompletableFuture<?>> pendingTransfers = ConcurrentHashMap.newKeySet();

  /** Successful probes are answered once this future completes. */
  public volatile CompletableFuture<Boolean> probeGate = CompletableFuture.completedFuture(true);

  /** Reads and writes of responsive hosts are answered once this future completes. */
  volatile CompletableFuture<Boolean> responseGate = CompletableFuture.completedFuture(true);

  /** When false, a silent or stalled request ends only by cancellation. */
  volatile boolean timeoutsEnabled = true;

  /** When false, a cancelled request still delivers its response. */
  volatile boolean cancellationEnabled = true;

  /** The progress of every pending transfer. */
  volatile int transferredBytes;

  final Map<Integer, LinkLoad> loadsByHostId = new ConcurrentHashMap<>();

  /** The answer of every other host to a load query. */
  volatile LinkLoad load = LinkLoad.UNKNOWN;

  private final Map<Location, byte[]> pieces = new ConcurrentHashMap<>();

  byte[] getPiece(int hostId, PieceKey key) {
    return pieces.get(new Location(hostId, key));
  }

  @Override
  public CompletableFuture<ProbeResult> probeHost(HostRecord host, Duration timeout) {
    probeCount.incrementAndGet();
    Fault fault = getFault(host);
    return fault == Fault.SILENT || fault == Fault.UNREACHABLE
        ? CompletableFuture.failedFuture(new HostException(HostException.Code.TIMEOUT, "probe"))
        : probeGate.thenApply(_ -> new ProbeResult(BOOT_ID, 1, fault == Fault.FULL));
  }

  @Override
  public CompletableFuture<LinkLoad> queryLoad(
      HostRecord host, Direction direction, int byteCount, Priority priority, Duration timeout) {
    return probeHost(host, timeout)
        .thenApply(_ -> loadsByHostId.getOrDefault(host.getStatus().getHostId(), load));
  }

  @Override
  public CompletableFuture<byte[]> readPiece(
      HostRecord host, PieceKey key, int offset, int length, Priority priority, Duration timeout) {
    return serveRead(
        host, key, length, timeout, piece -> Arrays.copyOfRange(piece, offset, offset + length));
  }

  @Override
  public boolean computesContributions(HostRecord host) {
    return getFault(host) != Fault.VERSION_4;
  }

  @Override
  public CompletableFuture<byte[]> readContributions(
      HostRecord host, PieceKey key, long targetMask, int length, Priority priority) {
    if (getFault(host) == Fault.VERSION_4 || getFault(host) == Fault.UNCONNECTED_VERSION_4) {
      return HostClient.super.readContributions(host, key, targetMask, length, priority);
    }
    return serveRead(
        host,
        key,
        length,
        NO_DEADLINE,
        piece -> {
          byte[] source = piece.clone();
          if (getFault(host) == Fault.FORGES_CONTRIBUTIONS) {
            // Equal changes keep the contributions of all such hosts consistent with each other.
            source[source.length - 100] ^= 1;
          }
          return ContributionEncoder.computeResponse(source, targetMask);
        });
  }

  private CompletableFuture<byte[]> serveRead(
      HostRecord host,
      PieceKey key,
      int length,
      Duration timeout,
      UnaryOperator<byte[]> responder) {
    readCount.incrementAndGet();
    readPieceIndexes.add(key.pieceIndex());
    requestedBytes.addAndGet(length);
    return serveRequest(
        host,
        timeout,
        () -> {
          byte[] piece = getPiece(host.getStatus().getHostId(), key);
          if (piece == null || getFault(host) == Fault.MISSING) {
            throw new HostException(HostException.Code.NOT_FOUND, key.toString());
          }
          byte[] bytes =
              Arrays.copyOf(
                  responder.apply(piece), length - (getFault(host) == Fault.TRUNCATED ? 1 : 0));
          if (getFault(host) == Fault.CORRUPT) {
            bytes[bytes.length / 2] ^= 1;
          }
          return bytes;
        });
  }

  @Override
  public CompletableFuture<Long> writePiece(
      HostRecord host,
      PieceKey key,
      long epoch,
      byte[] sealedPiece,
      Priority priority,
      WriteMode mode,
      Duration timeout) {
    writeCount.incrementAndGet();
    return serveRequest(
        host,
        timeout,
        () -> {
          if (getFault(host) == Fault.FULL
              || (getFault(host) == Fault.DEFERS_ROUTINE_REPAIR && mode == WriteMode.ROUTINE)) {
            throw new HostException(HostException.Code.FULL, key.toString());
          }
          if (getFault(host) == Fault.READ_ONLY) {
            throw new HostException(HostException.Code.STORAGE_ERROR, key.toString());
          }
          pieces.put(new Location(host.getStatus().getHostId(), key), sealedPiece.clone());
          return getFault(host) == Fault.WRONG_BOOT_ID ? BOOT_ID + 1 : BOOT_ID;
        });
  }

  @Override
  public int getTransferredBytes(CompletableFuture<?> response) {
    return transferredBytes;
  }

  @Override
  public void close() {}

  private @Nullable Fault getFault(HostRecord host) {
    return faults.get(host.getStatus().getHostId());
  }

  private <T> CompletableFuture<T> serveRequest(
      HostRecord host, Duration timeout, Supplier<T> handler) {
    CompletableFuture<T> response =
        new CompletableFuture<>() {
          @Override
          public boolean cancel(boolean interrupt) {
            return cancellationEnabled && super.cancel(interrupt);
          }
        };
    pendingTransfers.add(response);
    response.whenComplete((_, _) -> pendingTransfers.remove(response));
    Fault fault = getFault(host);
    int delayMs = delaysMs.getOrDefault(host.getStatus().getHostId(), 0);
    if (fault == Fault.UNREACHABLE) {
      response.completeExceptionally(new HostException(HostException.Code.UNREACHABLE, "refused"));
    } else if (fault != Fault.SILENT && fault != Fault.STALLED) {
      var _ =
          responseGate.thenRun(() ->
              response.completeAsync(
                  handler, delayMs == 0 ? Runnable::run : createDelayedExecutor(delayMs)));
    } else if (timeoutsEnabled) {
      createDelayedExecutor(Math.min(timeout.toMillis(), PROGRESS_TIMEOUT.toMillis()) / 20)
          .execute(() ->
              response.completeExceptionally(
                  new HostException(HostException.Code.TIMEOUT, timeout.toString())));
    }
    return response;
  }

  private static Executor createDelayedExecutor(long delayMs) {
    return CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run);
  }
}
