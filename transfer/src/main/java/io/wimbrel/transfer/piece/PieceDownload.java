package io.wimbrel.transfer.piece;

import static io.wimbrel.codec.PieceMasks.containsIndex;

import io.wimbrel.codec.PieceCipher;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.codec.PieceOpener;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.fleet.TrackedHost;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The read path. It fetches a range directly from the pieces that hold it while their hosts are
 * responsive, and otherwise any data_pieces whole pieces, from the hosts predicted to be fastest.
 */
public final class PieceDownload extends PieceOperation<PieceDownload.Result> {
  /**
   * What a download obtained. Every buffer is authenticated.
   *
   * @param pieces open pieces by index, for the bits of wholeMask
   * @param fragments by index, for the bits of fragmentMask, buffers that start with the piece's
   *     part of the range
   * @param badMask pieces that are missing or failed authentication
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Result(
      boolean sufficient,
      byte[][] pieces,
      long wholeMask,
      byte[][] fragments,
      long fragmentMask,
      long badMask,
      long transportErrorMask,
      List<PieceReport> reports,
      TransferStatistics statistics) {}

  /** A direct read may take this much longer than the fastest degraded read. */
  private static final long DIRECT_READ_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The cost assigned to each byte that a reconstruction transfers beyond the range. */
  private static final long EXTRA_BYTE_COST_NANOS = 16;

  /** A request has not started until this fraction has arrived; keepalive bytes are far fewer. */
  private static final int STARTED_DIVISOR = 16;

  /** A prediction may be wrong by this factor. */
  private static final int PREDICTION_TOLERANCE = 2;

  /** Exceeds the progress timeout, so only a request that receives bytes reaches this age. */
  private static final long REPEAT_INTERVAL_NANOS =
      HostClient.PROGRESS_TIMEOUT.multipliedBy(2).toNanos();

  private final StoredChunk chunk;
  private final PieceFormat format;
  private final @Nullable ChunkRange range;
  private final long directMask;

  private final TrackedHost[] hosts;
  private final byte[][] pieces;
  private final byte[][] fragments;
  private final List<PieceReport> reports = new ArrayList<>();

  /** Recorded pieces that were not yet requested whole. */
  private long candidateMask;

  private long wholeMask;
  private long fragmentMask;
  private long badMask;
  private long transportErrorMask;
  private long retriedMask;
  private long repeatedMask;
  private long repeatTimeNanos;
  private boolean started;
  private boolean hedging;
  private boolean repeatingSurvey;
  private long surveyTimeNanos;
  private @Nullable Supplier<CompletableFuture<?>> reconstructionMemory;
  private boolean awaitingMemory;

  /** Creates the download of a range of the chunk's plaintext. */
  public static PieceDownload forRange(
      TransferContext context, TransferPolicy policy, StoredChunk chunk, ChunkRange range) {
    return new PieceDownload(context, policy, chunk, range, range.getPieceMask());
  }

  /** Creates a download of the whole pieces in copiedMask or, if it is 0, of any data_pieces. */
  public static PieceDownload forRepair(
      TransferContext context, TransferPolicy policy, StoredChunk chunk, long copiedMask) {
    return new PieceDownload(context, policy, chunk, null, copiedMask);
  }

  private PieceDownload(
      TransferContext context,
      TransferPolicy policy,
      StoredChunk chunk,
      @Nullable ChunkRange range,
      long directMask) {
    super(context, policy, Direction.READ);
    this.chunk = chunk;
    this.range = range;
    this.directMask = directMask;
    format = chunk.codec().getFormat();
    var locations = new ChunkLocations(chunk.record());
    hosts = new TrackedHost[locations.getIndexCount()];
    pieces = new byte[context.scheme().getMaxPieces()][];
    fragments = new byte[context.scheme().dataPieces()][];
    for (int index = 0; index < hosts.length; index++) {
      TrackedHost host = context.hosts().findHost(locations.getHostId(index));
      if (host != null) {
        hosts[index] = host;
        candidateMask |= 1L << index;
      }
    }
  }

  /** Makes the download wait for memory before it fetches pieces outside its range. */
  public PieceDownload requireMemory(Supplier<CompletableFuture<?>> memory) {
    reconstructionMemory = memory;
    return this;
  }

  @Override
  void prepareOperation(long nowNanos) {
    int dataPieces = context.scheme().dataPieces();
    if ((directMask == 0 || Long.bitCount(directMask) == dataPieces)
        && isSurveyUseful(format.getSealedBytes())) {
      startSurvey(listReliableHosts(candidateMask), dataPieces, format.getSealedBytes(), nowNanos);
      surveyTimeNanos = nowNanos;
    }
  }

  @Override
  @Nullable Result advanceOperation(long nowNanos) {
    if (!started && directMask != 0 && !expectsSilentHosts() && prefersDirectRead(nowNanos)) {
      for (int index : PieceMasks.toIndexes(directMask)) {
        if (range == null) {
          requestPiece(index, true, nowNanos);
        } else {
          requestRange(index, range, nowNanos);
        }
      }
    }
    started = true;
    int missingCount = context.scheme().dataPieces() - Long.bitCount(wholeMask);
    long expectedMask = wholeMask | fragmentMask;
    if (missingCount == 0 || coversRange(expectedMask)) {
      return createResult(true);
    }
    if (survey.hasAnswers() && survey.getRemainingNanos(nowNanos) == 0) {
      reviewQueuedRequests(nowNanos);
    }
    for (PieceRequest request : pendingRequests) {
      if (!request.overdue) {
        expectedMask |= 1L << request.pieceIndex;
        missingCount -= request.byteCount == format.getSealedBytes() ? 1 : 0;
      }
    }
    if (missingCount > 0 && !coversRange(expectedMask)) {
      if (!acquireMemory()) {
        return null;
      }
      reopenFailedPieces(nowNanos);
      requestFastestPieces(
          missingCount, hedging || expectsSilentHosts() ? policy.sparePieceCount() : 0, nowNanos);
    }
    hedging = true;
    return pendingRequests.isEmpty() || hasTooManyOfflineSources() ? createResult(false) : null;
  }

  /**
   * Returns whether offline hosts whose requests have failed leave fewer than data_pieces sources.
   * The remaining requests would occupy the links ahead of every chunk that can still be rebuilt.
   */
  private boolean hasTooManyOfflineSources() {
    if (policy.awaitsOfflineHosts() || directMask != 0 || transportErrorMask == 0) {
      return false;
    }
    long failedMask = transportErrorMask & ~(wholeMask | candidateMask);
    for (PieceRequest request : pendingRequests) {
      failedMask &= ~(1L << request.pieceIndex);
    }
    int sourceCount = 0;
    for (int index = 0; index < hosts.length; index++) {
      if (hosts[index] != null && (hosts[index].isOnline() || !containsIndex(failedMask, index))) {
        sourceCount++;
      }
    }
    return sourceCount < context.scheme().dataPieces();
  }

  /**
   * While a slow host holds the download, others may return. Repeated requests cause no further
   * ones, so the download still ends.
   */
  private void reopenFailedPieces(long nowNanos) {
    if (repeatedMask != 0 && nowNanos - repeatTimeNanos < REPEAT_INTERVAL_NANOS) {
      return;
    }
    long failedMask = transportErrorMask & ~(wholeMask | badMask);
    boolean delayed = false;
    for (PieceRequest request : pendingRequests) {
      failedMask &= ~(1L << request.pieceIndex);
      delayed |=
          !containsIndex(repeatedMask, request.pieceIndex)
              && nowNanos - request.startNanos >= REPEAT_INTERVAL_NANOS;
    }
    if (delayed) {
      repeatTimeNanos = nowNanos;
      repeatedMask |= failedMask;
      candidateMask |= failedMask;
    }
  }

  @Override
  void handleFailure(PieceRequest request, HostException.Code code, long nowNanos) {
    long pieceBit = 1L << request.pieceIndex;
    if (code == HostException.Code.NOT_FOUND) {
      rejectPiece(request.pieceIndex);
      return;
    }
    transportErrorMask |= pieceBit;
    // The first request after a host restarts can fail on the connection to its old process.
    if (code == HostException.Code.UNREACHABLE && (retriedMask & pieceBit) == 0) {
      retriedMask |= pieceBit;
      candidateMask |= pieceBit & ~(wholeMask | badMask);
    }
  }

  @Override
  long getHedgeDelayNanos(PieceRequest request, long nowNanos) {
    return super.getHedgeDelayNanos(request, nowNanos)
        + (request.byteCount < format.getSealedBytes() ? getReconstructionCostNanos() : 0);
  }

  /** Reconstructing short ranges overloads the process, which makes more direct reads seem slow. */
  private long getReconstructionCostNanos() {
    return range == null
        ? 0
        : EXTRA_BYTE_COST_NANOS * (chunk.record().getLength() - (range.end() - range.start()));
  }

  /**
   * Operations that start together choose from the same reports, so some queues become long. A late
   * request that has not started costs nothing to move, and a further survey shows whether it
   * should.
   */
  private void reviewQueuedRequests(long nowNanos) {
    long queuedMask = 0;
    boolean surveyDue = false;
    for (PieceRequest request : pendingRequests) {
      long ageNanos = nowNanos - request.startNanos;
      if (!request.overdue
          && ageNanos > PREDICTION_TOLERANCE * request.prediction.nanos()
          && getTransferredBytes(request) < request.byteCount / STARTED_DIVISOR) {
        queuedMask |= 1L << request.pieceIndex;
        surveyDue |= nowNanos - surveyTimeNanos > ageNanos / 4;
      }
    }
    if (repeatingSurvey) {
      repeatingSurvey = false;
      moveRequests(queuedMask, nowNanos);
    } else if (surveyDue && !listReliableHosts(candidateMask).isEmpty()) {
      List<TrackedHost> surveyed = listReliableHosts(candidateMask | queuedMask);
      startSurvey(surveyed, surveyed.size(), format.getSealedBytes(), nowNanos);
      surveyTimeNanos = nowNanos;
      repeatingSurvey = true;
    }
  }

  private void moveRequests(long queuedMask, long nowNanos) {
    List<Integer> slowestFirst =
        Arrays.stream(PieceMasks.toIndexes(queuedMask))
            .boxed()
            .sorted(Comparator.comparingLong(index -> -predictNanos(index, nowNanos)))
            .toList();
    for (int index : slowestFirst) {
      long maxNanos = predictNanos(index, nowNanos) / PREDICTION_TOLERANCE;
      if (Arrays.stream(PieceMasks.toIndexes(candidateMask))
          .anyMatch(other -> isReliable(other) && predictNanos(other, nowNanos) < maxNanos)) {
        withdrawRequests(request -> request.pieceIndex == index);
        requestFastestPieces(1, 0, nowNanos);
        candidateMask |= 1L << index;
      }
    }
  }

  private List<TrackedHost> listReliableHosts(long pieceMask) {
    return Arrays.stream(PieceMasks.toIndexes(pieceMask))
        .filter(this::isReliable)
        .mapToObj(index -> hosts[index])
        .toList();
  }

  private boolean acquireMemory() {
    if (reconstructionMemory != null) {
      awaitingMemory = true;
      resumeAfter(reconstructionMemory.get(), () -> awaitingMemory = false);
      reconstructionMemory = null;
    }
    return !awaitingMemory;
  }

  private boolean expectsSilentHosts() {
    return policy.sparePieceCount() > 0 && context.suspects().isOutageSuspected();
  }

  private boolean coversRange(long pieceMask) {
    return directMask != 0 && (directMask & ~pieceMask) == 0;
  }

  private boolean isReliable(int index) {
    return chunk.isLive(index)
        && !containsIndex(transportErrorMask, index)
        && !hosts[index].isSuspect();
  }

  private boolean prefersDirectRead(long nowNanos) {
    long slowestNanos = 0;
    for (int index : PieceMasks.toIndexes(directMask)) {
      if (!containsIndex(candidateMask, index) || !isReliable(index)) {
        return false;
      }
      slowestNanos = Math.max(slowestNanos, predictNanos(index, nowNanos));
    }
    slowestNanos -= getReconstructionCostNanos();
    if (range == null || slowestNanos <= DIRECT_READ_ALLOWANCE_NANOS) {
      return true;
    }
    int fasterCount = 0;
    for (int index : PieceMasks.toIndexes(candidateMask)) {
      if (isReliable(index) && predictNanos(index, nowNanos) < discountDirectRead(slowestNanos)) {
        fasterCount++;
      }
    }
    return fasterCount < context.scheme().dataPieces();
  }

  /** A host that has not answered a survey counts as the slowest. */
  private long predictNanos(int index, long nowNanos) {
    long nanos = survey.predictRequest(hosts[index], format.getSealedBytes(), nowNanos).nanos();
    return survey.hasAnswers() && !survey.hasAnswered(hosts[index])
        ? nanos + TimeUnit.HOURS.toNanos(1)
        : nanos;
  }

  /**
   * A piece of the range needs no decoding, and a prediction without a survey may be wrong by half.
   */
  private long discountDirectRead(long predictedNanos) {
    return Math.max(0, predictedNanos - DIRECT_READ_ALLOWANCE_NANOS)
        / (survey.hasAnswers() ? 1 : 2);
  }

  /** Requests pieceCount reliable pieces or, when too few remain, every remaining piece. */
  private void requestFastestPieces(int pieceCount, int extraCount, long nowNanos) {
    // Each key holds a rank above a piece index of 8 bits.
    long[] keys = new long[Long.bitCount(candidateMask)];
    int reliableCount = 0;

    for (int index : PieceMasks.toIndexes(candidateMask)) {
      if (isReliable(index)) {
        long predictedNanos = predictNanos(index, nowNanos);
        long rank =
            containsIndex(directMask, index) ? discountDirectRead(predictedNanos) : predictedNanos;
        // The jitter spreads load among equal hosts.
        keys[reliableCount++] = ((rank + context.random().get().nextInt(1024)) << 8) | index;
      }
    }
    Arrays.sort(keys, 0, reliableCount);
    for (int position = 0;
        position < Math.min(pieceCount + extraCount, reliableCount);
        position++) {
      requestPiece((int) (keys[position] & 0xff), true, nowNanos);
    }
    if (reliableCount < pieceCount) {
      for (int index : PieceMasks.toIndexes(candidateMask)) {
        requestPiece(index, false, nowNanos);
      }
    }
  }

  private void requestPiece(int index, boolean reliable, long nowNanos) {
    candidateMask &= ~(1L << index);
    PieceRequest request =
        beginRequest(index, hosts[index], format.getSealedBytes(), reliable, nowNanos);

    PieceCipher cipher = chunk.codec().getCipher();
    if (format.getFrameCount() == 1) {
      trackResponse(
          request,
          sendRead(request, 0),
          piece -> createPieceEvent(index, cipher.openPiece(index, piece)));
      return;
    }
    PieceOpener opener = cipher.createOpener(index);
    trackResponse(
        request,
        context
            .client()
            .streamPiece(
                request.host.getRecord(),
                chunk.createKey(index),
                opener,
                priority,
                HostClient.NO_DEADLINE),
        remainingBytes -> createPieceEvent(index, opener.finishPiece(remainingBytes)));
  }

  private Runnable createPieceEvent(int index, byte @Nullable [] openPiece) {
    return openPiece != null ? () -> acceptPiece(index, openPiece) : () -> rejectPiece(index);
  }

  private void requestRange(int index, ChunkRange directRange, long nowNanos) {
    int payloadStart = directRange.getPayloadStart(index);
    int payloadEnd = directRange.getPayloadEnd(index);
    int firstFrame = format.getFrameIndex(payloadStart);
    int lastFrame = format.getFrameIndex(payloadEnd - 1);
    if (lastFrame - firstFrame + 1 == format.getFrameCount()) {
      requestPiece(index, true, nowNanos);
      return;
    }
    int offset = format.getFrameStart(firstFrame);
    PieceRequest request =
        beginRequest(index, hosts[index], format.getFrameEnd(lastFrame) - offset, true, nowNanos);
    trackResponse(
        request,
        sendRead(request, offset),
        frames ->
            chunk.codec().getCipher().openFrames(index, frames, payloadStart, payloadEnd)
                ? () -> acceptFragment(index, frames)
                : () -> rejectPiece(index));
  }

  private CompletableFuture<byte[]> sendRead(PieceRequest request, int offset) {
    return context
        .client()
        .readPiece(
            request.host.getRecord(),
            chunk.createKey(request.pieceIndex),
            offset,
            request.byteCount,
            priority,
            HostClient.NO_DEADLINE);
  }

  private void acceptPiece(int index, byte[] piece) {
    pieces[index] = piece;
    wholeMask |= 1L << index;
    HostStatus status = hosts[index].getRecord().getStatus();
    if (!chunk.isLive(index) && (isMarkedUnreadable(index) || status.getQuarantined())) {
      reports.add(chunk.createReport(index, true));
    }
  }

  private void acceptFragment(int index, byte[] fragment) {
    fragments[index] = fragment;
    fragmentMask |= 1L << index;
  }

  private void rejectPiece(int index) {
    if (!isMarkedUnreadable(index) && !containsIndex(badMask, index)) {
      reports.add(chunk.createReport(index, false));
    }
    badMask |= 1L << index;
    candidateMask &= ~badMask;
  }

  private boolean isMarkedUnreadable(int index) {
    return containsIndex(chunk.record().getUnreadableMask(), index);
  }

  private Result createResult(boolean sufficient) {
    long unresolvedMask = transportErrorMask & chunk.liveMask() & ~(wholeMask | badMask);

    return new Result(
        sufficient,
        pieces,
        wholeMask,
        fragments,
        fragmentMask,
        badMask,
        unresolvedMask,
        reports,
        getStatistics());
  }
}
