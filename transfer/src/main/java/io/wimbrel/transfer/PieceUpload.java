package io.wimbrel.transfer;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The write path. It stores sealed pieces on distinct hosts, and sends a piece to another host when
 * its request fails or becomes overdue.
 */
final class PieceUpload extends PieceOperation<PieceUpload.Result> {
  /**
   * The pieces to store.
   *
   * @param sealedPieces by piece index, for the bits of pieceMask
   * @param cachedMask the pieces that hosts should keep in their page cache
   * @param requiredCount below this many stored pieces, an overdue request is awaited until it
   *     times out
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Plan(
      int shardId,
      long chunkId,
      long epoch,
      byte[][] sealedPieces,
      long pieceMask,
      long cachedMask,
      int requiredCount) {}

  /**
   * The confirmed pieces, at most one for each index.
   *
   * @param allHostsFull every eligible host was tried and answered FULL
   */
  record Result(List<StoredPiece> storedPieces, boolean allHostsFull, Statistics statistics) {}

  /** Refusals are immediate and do not count. */
  private static final int MAX_REQUESTS_PER_PIECE = 5;

  private static final int MAX_REFUSAL_COUNT = 256;
  private static final long MIN_ABANDON_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Plan plan;
  private final Placement placement;
  private final Runnable progressListener;
  private final int[] requestCounts;
  private final List<StoredPiece> storedPieces = new ArrayList<>();
  private long remainingMask;

  /** Pieces for which no host or request remains. */
  private long exhaustedMask;

  private int refusalCount;

  PieceUpload(
      TransferContext context,
      TransferPolicy policy,
      Plan plan,
      Placement placement,
      Runnable progressListener) {
    super(context, policy, Direction.WRITE);
    this.plan = plan;
    this.placement = placement;
    this.progressListener = progressListener;
    requestCounts = new int[plan.sealedPieces().length];
    remainingMask = plan.pieceMask();
  }

  @Override
  @Nullable Result advanceOperation(long nowNanos) {

    long unsentMask = remainingMask & ~exhaustedMask;
    for (PieceRequest request : pendingRequests) {
      if (!request.overdue) {
        unsentMask &= ~(1L << request.pieceIndex);
      }
    }
    while (unsentMask != 0) {
      // One request per piece and pass, so that a few pieces cannot take all remaining hosts.
      for (int index : placement.orderPieces(unsentMask)) {
        if (sendPiece(index, nowNanos)) {
          unsentMask &= ~(1L << index);
        }
      }
      unsentMask &= ~exhaustedMask;
    }
    for (PieceRequest request : pendingRequests) {
      if (isAwaited(request, nowNanos)) {
        return null;
      }
    }
    boolean allHostsFull =
        storedPieces.isEmpty()
            && refusalCount < MAX_REFUSAL_COUNT
            && Arrays.stream(requestCounts).allMatch(count -> count == 0);
    return new Result(storedPieces, allHostsFull, getStatistics());
  }

  @Override
  long getAbandonDelayNanos(PieceRequest request) {
    return Math.max(MIN_ABANDON_DELAY_NANOS, getHedgeDelayNanos(request));
  }

  @Override
  void handleFailure(PieceRequest request, HostException.Code code, long nowNanos) {
    placement.removeProviderPiece(request.host);
    if (code == HostException.Code.FULL || code == HostException.Code.STORAGE_ERROR) {
      request.host.recordWriteRefusal(nowNanos);
    }
    if (code == HostException.Code.FULL && refusalCount < MAX_REFUSAL_COUNT) {
      refusalCount++;
      requestCounts[request.pieceIndex]--;
    }
  }

  private boolean isAwaited(PieceRequest request, long nowNanos) {
    // A host that confirms a redundant copy can take a piece for which no other host remains.
    boolean useful =
        PieceMasks.containsIndex(remainingMask, request.pieceIndex)
            || (remainingMask & exhaustedMask) != 0;

    return useful
        && (!request.overdue
            || storedPieces.size() < plan.requiredCount()
            || nowNanos - request.startNanos < getAbandonDelayNanos(request));
  }

  /** Returns whether the piece was sent to a host that is expected to respond. */
  private boolean sendPiece(int index, long nowNanos) {
    TrackedHost host =
        requestCounts[index] < MAX_REQUESTS_PER_PIECE
            ? placement.chooseHost(index, nowNanos)
            : null;
    if (host == null) {
      exhaustedMask |= 1L << index;
      return false;
    }
    requestCounts[index]++;
    byte[] piece = plan.sealedPieces()[index];
    PieceRequest request =
        beginRequest(
            index, host, piece.length, placement.isResponseExpected(index, host), nowNanos);
    PieceKey key = new PieceKey(plan.shardId(), plan.chunkId(), index);
    trackResponse(
        request,
        context
            .client()
            .writePiece(
                host.getRecord(),
                key,
                plan.epoch(),
                piece,
                policy.priority(),
                PieceMasks.containsIndex(plan.cachedMask(), index)
                    ? HostClient.Caching.CACHED
                    : HostClient.Caching.UNCACHED,
                request.getTimeout()),
        bootId -> () -> confirmPiece(index, host, bootId));
    return !request.overdue;
  }

  private void confirmPiece(int index, TrackedHost host, long bootId) {
    if (!PieceMasks.containsIndex(remainingMask, index)) {
      // The copy stays unreferenced, and garbage collection removes it.
      placement.releaseHost(host);
      exhaustedMask = 0;
      return;
    }
    remainingMask &= ~(1L << index);
    if (requestCounts[index] > 1 && exhaustedMask == 0) {
      withdrawRequests(request -> request.pieceIndex == index);
    }
    storedPieces.add(
        StoredPiece.newBuilder()
            .setPieceIndex(index)
            .setHostId(host.getHostId())
            .setBootId(bootId)
            .build());
    progressListener.run();
  }
}
