package io.wimbrel.transfer.piece;

import static io.wimbrel.codec.PieceMasks.containsIndex;

import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.FrameRun;
import io.wimbrel.codec.FrameSets;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.codec.PieceOpener;
import io.wimbrel.codec.ReceivedFrames;
import io.wimbrel.codec.SourceCosts;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.fleet.TrackedHost;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The read path. It requests the cheapest plan for its goal, and plans again whenever a request
 * fails or becomes overdue. If the reliable sources allow no plan, it requests every recorded
 * piece. It ends as soon as the received frames contain any plan.
 */
public final class PieceDownload extends PieceOperation<PieceDownload.Result> {
  /**
   * What a download obtained.
   *
   * @param plan a plan whose runs are all in frames; null if there is none
   * @param wholeMask pieces that arrived completely
   * @param badMask pieces that are missing or failed authentication
   */
  public record Result(
      @Nullable DownloadPlan plan,
      ReceivedFrames frames,
      long wholeMask,
      long badMask,
      long transportErrorMask,
      List<PieceReport> reports,
      TransferStatistics statistics) {
    public boolean sufficient() {
      return plan != null;
    }
  }

  /** Exceeds the progress timeout, so only a request that receives bytes reaches this age. */
  private static final long REPEAT_INTERVAL_NANOS =
      HostClient.PROGRESS_TIMEOUT.multipliedBy(2).toNanos();

  private final StoredChunk chunk;
  private final PieceLayout layout;
  private final DownloadGoal goal;
  private final long directMask;
  private final TrackedHost[] hosts;
  private final ReceivedFrames buffers = new ReceivedFrames();
  private final FrameSets receivedFrames;
  private final List<PieceReport> reports = new ArrayList<>();

  /** Recorded pieces that were not yet requested whole. */
  private long candidateMask;

  private long wholeMask;
  private long badMask;
  private long transportErrorMask;
  private long unsupportedMask;
  private long retriedMask;
  private long repeatedMask;
  private long repeatTimeNanos;

  /** The plan that the pending requests will complete; null while a new one is needed. */
  private @Nullable DownloadPlan plan;

  private boolean started;

  /** Requests outside the first plan were sent, so any response may complete the download. */
  private boolean redundant;

  private @Nullable Supplier<CompletableFuture<?>> reconstructionMemory;
  private boolean awaitingMemory;

  public PieceDownload(
      TransferContext context, TransferPolicy policy, StoredChunk chunk, DownloadGoal goal) {
    super(context, policy, Direction.READ);
    this.chunk = chunk;
    this.goal = goal;
    layout = chunk.codec().getLayout();
    directMask = goal.getDirectMask(chunk);
    var locations = new ChunkLocations(chunk.record());
    hosts = new TrackedHost[locations.getIndexCount()];
    receivedFrames = new FrameSets(hosts.length);
    for (int index = 0; index < hosts.length; index++) {
      TrackedHost host = context.hosts().findHost(locations.getHostId(index));
      if (host != null) {
        hosts[index] = host;
        candidateMask |= 1L << index;
      }
    }
  }

  /** Makes the download wait for memory before it fetches frames outside its range. */
  public PieceDownload requireMemory(Supplier<CompletableFuture<?>> memory) {
    reconstructionMemory = memory;
    return this;
  }

  @Override
  void prepareOperation(long nowNanos) {
    int dataPieces = context.scheme().dataPieces();
    if ((directMask == 0 || Long.bitCount(directMask) >= dataPieces)
        && isSurveyUseful(layout.getSealedBytes())) {
      List<TrackedHost> candidates =
          Arrays.stream(PieceMasks.toIndexes(getReliableMask()))
              .mapToObj(index -> hosts[index])
              .toList();
      startSurvey(candidates, dataPieces, layout.getSealedBytes(), nowNanos);
    }
  }

  @Override
  @Nullable Result advanceOperation(long nowNanos) {
    if (receivedFrames.getPieceMask() != 0 && (redundant || pendingRequests.isEmpty())) {
      DownloadPlan receivedPlan = findReceivedPlan();
      if (receivedPlan != null) {
        return createResult(receivedPlan);
      }
    }
    if ((plan != null && !pendingRequests.isEmpty()) || awaitingMemory) {
      return null;
    }
    return replacePlan(nowNanos);
  }

  private @Nullable DownloadPlan findReceivedPlan() {
    if (plan != null && hasReceived(plan) && goal.isMetBy(plan, badMask)) {
      return plan;
    }
    return goal.createPlan(
        chunk.codec(),
        receivedFrames.getPieceMask(),
        badMask,
        (index, frames) ->
            receivedFrames.getMissingFrames(index, frames).isEmpty()
                ? 0
                : Double.POSITIVE_INFINITY);
  }

  private boolean hasReceived(DownloadPlan candidate) {
    return candidate.runs().stream().allMatch(receivedFrames::containsRun);
  }

  private @Nullable Result replacePlan(long nowNanos) {
    FrameSets expectedFrames = addPendingFrames(request -> !request.overdue);
    long reliableMask = getReliableMask();
    SourceCosts costs = createCosts(expectedFrames, reliableMask, nowNanos);
    DownloadPlan newPlan =
        goal.createPlan(
            chunk.codec(), reliableMask | expectedFrames.getPieceMask(), badMask, costs);
    if (newPlan != null && hasReceived(newPlan)) {
      return createResult(newPlan);
    }
    boolean addsExtraRequests =
        policy.extraRequestCount() > 0 && (started || context.suspects().isOutageSuspected());
    if ((newPlan == null || newPlan.sourceMask() != 0 || addsExtraRequests) && !acquireMemory()) {
      return null;
    }
    plan = newPlan;
    redundant = started || addsExtraRequests || newPlan == null;
    started = true;
    if (newPlan == null) {
      reopenFailedPieces(nowNanos);
      requestRuns(listWholeRuns(candidateMask), reliableMask, nowNanos);
      candidateMask = 0;
      return pendingRequests.isEmpty() || hasTooManyOfflineSources() ? createResult(null) : null;
    }
    withdrawQueuedRequests();
    requestRuns(newPlan.runs(), reliableMask, nowNanos);
    if (addsExtraRequests) {
      long expectedMask = expectedFrames.getPieceMask() | FrameRun.getPieceMask(newPlan.runs());
      requestRuns(selectExtraRuns(costs, reliableMask, expectedMask), reliableMask, nowNanos);
    }
    return null;
  }

  /** Frees the links on which replaced requests still wait. Their pieces remain candidates. */
  private void withdrawQueuedRequests() {
    for (PieceRequest request : pendingRequests) {
      candidateMask |=
          request.overdue && request.queued ? (1L << request.pieceIndex) & ~badMask : 0;
    }
    withdrawRequests(request -> request.overdue && request.queued);
  }

  private SourceCosts createCosts(FrameSets expectedFrames, long reliableMask, long nowNanos) {
    long unansweredMask = survey.hasAnswers() ? selectPieces(host -> !survey.hasAnswered(host)) : 0;
    return new DownloadCosts(
        layout,
        expectedFrames,
        new DownloadCosts.Sources(
            reliableMask,
            reliableMask & getComputingMask(),
            survey.hasAnswers(),
            unansweredMask,
            goal instanceof DownloadGoal.Read ? directMask : 0),
        (index, byteCount) -> survey.predictRequest(hosts[index], byteCount, nowNanos),
        priority.trafficClass(),
        context.random().get());
  }

  /**
   * Returns the cheapest further pieces that bring expectedMask to data_pieces plus the extra
   * requests.
   */
  private List<FrameRun> selectExtraRuns(SourceCosts costs, long reliableMask, long expectedMask) {
    int count =
        context.scheme().dataPieces() + policy.extraRequestCount() - Long.bitCount(expectedMask);
    return listWholeRuns(reliableMask & ~expectedMask).stream()
        .map(run -> Map.entry(run, costs.getSourceCost(run.pieceIndex(), run.toFrames())))
        .sorted(Map.Entry.comparingByValue())
        .limit(Math.max(0, count))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the received frames, and those of the pending requests that match filter. */
  private FrameSets addPendingFrames(Predicate<PieceRequest> filter) {
    var frames = new FrameSets(receivedFrames);
    for (PieceRequest request : pendingRequests) {
      if (filter.test(request)) {
        request.runs.forEach(frames::addRun);
      }
    }
    return frames;
  }

  private long getReliableMask() {
    long reliableMask =
        chunk.liveMask()
            & selectPieces(host -> !host.isSuspect())
            & ~(transportErrorMask | badMask);
    for (PieceRequest request : pendingRequests) {
      reliableMask &= ~(request.overdue ? 1L << request.pieceIndex : 0);
    }
    return reliableMask;
  }

  /** Returns the pieces whose hosts may be asked for contributions. */
  private long getComputingMask() {
    return goal instanceof DownloadGoal.Read || chunk.codec().getCode().getSpareMask() == 0
        ? 0
        : selectPieces(host -> context.client().computesContributions(host.getRecord()))
            & ~unsupportedMask;
  }

  private long selectPieces(Predicate<TrackedHost> filter) {
    long pieceMask = 0;
    for (int index = 0; index < hosts.length; index++) {
      pieceMask |= hosts[index] != null && filter.test(hosts[index]) ? 1L << index : 0;
    }
    return pieceMask;
  }

  private List<FrameRun> listWholeRuns(long pieceMask) {
    return Arrays.stream(PieceMasks.toIndexes(pieceMask)).mapToObj(layout::getWholeRun).toList();
  }

  /**
   * Returns whether offline hosts whose requests have failed leave fewer than data_pieces sources.
   * The remaining requests would occupy the links ahead of every chunk that can still be rebuilt.
   */
  private boolean hasTooManyOfflineSources() {
    if (policy.awaitsOfflineHosts() || directMask != 0) {
      return false;
    }
    long sourceMask =
        selectPieces(TrackedHost::isOnline) | (selectPieces(_ -> true) & ~getFailedMask());
    return transportErrorMask != 0 && Long.bitCount(sourceMask) < context.scheme().dataPieces();
  }

  /** Returns the pieces that a transport error has left incomplete, with no request pending. */
  private long getFailedMask() {
    long failedMask = transportErrorMask & ~wholeMask;
    for (PieceRequest request : pendingRequests) {
      failedMask &= ~(1L << request.pieceIndex);
    }
    return failedMask;
  }

  /**
   * While a slow host holds the download, others may return. Repeated requests cause no further
   * ones, so the download still ends.
   */
  private void reopenFailedPieces(long nowNanos) {
    if ((repeatedMask == 0 || nowNanos - repeatTimeNanos >= REPEAT_INTERVAL_NANOS)
        && pendingRequests.stream()
            .anyMatch(request ->
                !containsIndex(repeatedMask, request.pieceIndex)
                    && nowNanos - request.startNanos >= REPEAT_INTERVAL_NANOS)) {
      repeatTimeNanos = nowNanos;
      repeatedMask |= getFailedMask() & ~badMask;
      candidateMask |= getFailedMask() & ~badMask;
    }
  }

  @Override
  void handleOverdue(PieceRequest request) {
    plan = null;
  }

  @Override
  void handleFailure(PieceRequest request, HostException.Code code, long nowNanos) {
    if (code == HostException.Code.NOT_FOUND) {
      rejectPiece(request.pieceIndex, false);
      return;
    }
    plan = null;
    long pieceBit = 1L << request.pieceIndex;
    if (code == HostException.Code.UNSUPPORTED && (unsupportedMask & pieceBit) == 0) {
      unsupportedMask |= pieceBit;
      return;
    }
    transportErrorMask |= pieceBit;
    // The first request after a host restarts can fail on the connection to its old process.
    if (code == HostException.Code.UNREACHABLE && (retriedMask & pieceBit) == 0) {
      retriedMask |= pieceBit;
      candidateMask |= pieceBit & ~badMask;
    }
  }

  /** Decoding short ranges overloads the process, which makes more direct reads seem slow. */
  @Override
  long getHedgeDelayNanos(PieceRequest request, long nowNanos) {
    long delayNanos = super.getHedgeDelayNanos(request, nowNanos);
    if (goal instanceof DownloadGoal.Read(int start, int end)
        && request.byteCount < layout.getSealedBytes()) {
      delayNanos += DownloadCosts.BYTE_COST_NANOS * (chunk.record().getLength() - (end - start));
    }
    return delayNanos;
  }

  private boolean acquireMemory() {
    if (reconstructionMemory != null) {
      awaitingMemory = true;
      resumeAfter(reconstructionMemory.get(), () -> awaitingMemory = false);
      reconstructionMemory = null;
    }
    return !awaitingMemory;
  }

  /** Requests the frames of runs that have neither arrived nor been requested. */
  private void requestRuns(List<FrameRun> runs, long reliableMask, long nowNanos) {
    var frames = new FrameSets(hosts.length);
    runs.forEach(frames::addRun);
    frames.removeFrames(addPendingFrames(_ -> true));
    frames.splitIntoRequests(
        layout,
        run -> requestRun(run, containsIndex(reliableMask, run.pieceIndex()), nowNanos),
        (index, targetMask) ->
            requestContributions(index, targetMask, containsIndex(reliableMask, index), nowNanos));
  }

  private PieceRequest beginRead(
      List<FrameRun> runs, int byteCount, boolean reliable, long nowNanos) {
    int index = runs.getFirst().pieceIndex();
    PieceRequest request = beginRequest(index, hosts[index], byteCount, reliable, nowNanos);
    request.runs = runs;
    if (request.hasReport()) {
      long pieceNanos =
          survey.predictRequest(request.host, layout.getSealedBytes(), nowNanos).idleNanos();
      request.host.getLink(Direction.READ).recordReportedNanos(pieceNanos);
    }
    return request;
  }

  private void requestContributions(int index, long targetMask, boolean reliable, long nowNanos) {
    List<FrameRun> runs = layout.listComputedRuns(index, targetMask);
    // The header is not among the runs, so that a read of the whole piece does not depend on it.
    int byteCount = layout.countResponseBytes(targetMask);
    PieceRequest request = beginRead(runs, byteCount, reliable, nowNanos);
    trackResponse(
        request,
        context
            .client()
            .readContributions(
                request.host.getRecord(), chunk.createKey(index), targetMask, byteCount, priority),
        response ->
            chunk.codec().verifyContributions(index, targetMask, response)
                ? () -> acceptContributions(request, targetMask, response)
                // The stored piece may be intact, so it remains a source of last resort.
                : () -> reportBadPiece(index, true));
  }

  private void acceptContributions(PieceRequest request, long targetMask, byte[] response) {
    buffers.addResponse(layout, request.pieceIndex, targetMask, response);
    request.runs.forEach(receivedFrames::addRun);
  }

  private void requestRun(FrameRun run, boolean reliable, long nowNanos) {
    int index = run.pieceIndex();
    int byteCount = layout.getRunBytes(run);
    PieceRequest request = beginRead(List.of(run), byteCount, reliable, nowNanos);
    HostRecord host = request.host.getRecord();
    PieceKey key = chunk.createKey(index);
    boolean whole = byteCount == layout.getSealedBytes();
    candidateMask &= ~(whole ? 1L << index : 0);
    PieceOpener opener = whole ? chunk.codec().createOpener(index) : null;
    if (opener != null) {
      trackResponse(
          request,
          context.client().streamPiece(host, key, opener, priority, HostClient.NO_DEADLINE),
          remainingBytes -> createRunEvent(run, opener.finishPiece(remainingBytes)));
      return;
    }
    int offset = layout.getFrameOffset(run.firstFrame());
    trackResponse(
        request,
        context.client().readPiece(host, key, offset, byteCount, priority, HostClient.NO_DEADLINE),
        sealedBytes -> createRunEvent(run, chunk.codec().openFrames(run, sealedBytes)));
  }

  private Runnable createRunEvent(FrameRun run, byte @Nullable [] buffer) {
    return buffer != null
        ? () -> acceptRun(run, buffer)
        : () -> rejectPiece(run.pieceIndex(), true);
  }

  private void acceptRun(FrameRun run, byte[] buffer) {
    int index = run.pieceIndex();
    buffers.addRun(run, buffer);
    receivedFrames.addRun(run);
    if (receivedFrames.containsRun(layout.getWholeRun(index))) {
      wholeMask |= 1L << index;
      if (!chunk.isLive(index)
          && (isMarkedUnreadable(index) || hosts[index].getRecord().getStatus().getQuarantined())) {
        reports.add(chunk.createReport(index, true));
      }
    }
  }

  private void rejectPiece(int index, boolean corrupt) {
    reportBadPiece(index, corrupt);
    candidateMask &= ~(1L << index);
  }

  private void reportBadPiece(int index, boolean corrupt) {
    if (!isMarkedUnreadable(index) && !containsIndex(badMask, index)) {
      reports.add(chunk.createReport(index, false).toBuilder().setCorrupt(corrupt).build());
    }
    plan = null;
    badMask |= 1L << index;
  }

  private boolean isMarkedUnreadable(int index) {
    return containsIndex(chunk.record().getUnreadableMask(), index);
  }

  private Result createResult(@Nullable DownloadPlan receivedPlan) {
    long unresolvedMask = transportErrorMask & chunk.liveMask() & ~(wholeMask | badMask);
    return new Result(
        receivedPlan, buffers, wholeMask, badMask, unresolvedMask, reports, getStatistics());
  }
}
