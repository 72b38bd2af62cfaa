package io.wimbrel.transfer.piece;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.fleet.Placement;
import io.wimbrel.transfer.fleet.TrackedHost;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The write path. It stores sealed pieces on distinct hosts, and sends a piece to another host when
 * its request fails or becomes overdue.
 */
public final class PieceUpload extends PieceOperation<PieceUpload.Result> {
  /**
   * The pieces to store.
   *
   * @param sealedPieces by piece index, for the bits of pieceMask
   * @param cachedMask the pieces that hosts should keep in their page cache
   * @param requiredCount below this many stored pieces, an overdue request is awaited until it
   *     times out
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Plan(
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
   * @param spreadSufficient the pieces meet {@link Placement#requireSpread}
   */
  public record Result(
      List<StoredPiece> storedPieces,
      boolean allHostsFull,
      boolean spreadSufficient,
      TransferStatistics statistics) {}

  /** Refusals are immediate and do not count. */
  private static final int MAX_REQUESTS_PER_PIECE = 5;

  /** A piece's further requests go to other providers, even above the cap. */
  private static final int MAX_REQUESTS_WITHIN_CAP = 3;

  private static final int MAX_REFUSAL_COUNT = 256;
  private static final long FAILURE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MIN_ABANDON_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Confirmed pieces wait at most this long for slower ones before they are reported. */
  private static final long MAX_STAGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Unless the chunk is at risk, a host this many times slower than needed is as good as any. */
  private static final int ACCEPTED_SLOWDOWN = 4;

  /** So is a host that needs this long, however fast the others are or claim to be. */
  private static final long MIN_ACCEPTED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int EXTRA_CANDIDATE_COUNT = 6;
  private static final int EXTRA_STAGE_PIECE_COUNT = 2;

  private final Plan plan;
  private final Placement placement;

  private final int[] requestCounts;
  private final List<StoredPiece> storedPieces = new ArrayList<>();
  private final Map<Integer, TrackedHost> holdersByPiece = new HashMap<>();
  private long remainingMask;

  /** Pieces for which no host or request remains. */
  private long exhaustedMask;

  /** When exhaustedMask last became non-zero. */
  private long exhaustionNanos;

  /** A host has confirmed a piece so long after that, that the failures may have ended. */
  private boolean failuresOutdated;

  private final List<TrackedHost> unreachableHosts = new ArrayList<>();
  private int refusalCount;

  private List<TrackedHost> unrankedCandidates = List.of();
  private @Nullable Consumer<List<StoredPiece>> stageListener;
  private int stagePieceCount = Integer.MAX_VALUE;
  private boolean stageSentFirst;
  private int reportedPieceCount;

  /** The pieces that wait until the first stage is confirmed. */
  private long laterMask;

  private long stageDeadlineNanos;

  public PieceUpload(
      TransferContext context, TransferPolicy policy, Plan plan, Placement placement) {
    super(context, policy, Direction.WRITE);
    this.plan = plan;
    this.placement = placement;

    requestCounts = new int[plan.sealedPieces().length];
    remainingMask = plan.pieceMask();
  }

  /**
   * Passes the confirmed pieces to listener while others are pending: once there are pieceCount of
   * them, or the first has waited for MAX_STAGE_DELAY_NANOS, and again after each further one.
   *
   * @param sentFirst the other pieces wait for pieceCount, and then get a safe chunk's priority
   */
  public PieceUpload reportStage(
      int pieceCount, boolean sentFirst, Consumer<List<StoredPiece>> listener) {
    stagePieceCount = pieceCount;
    stageSentFirst = sentFirst;
    stageListener = listener;
    return this;
  }

  @Override
  void prepareOperation(long nowNanos) {
    if (remainingMask == 0 || policy.placementChoiceCount() == 1) {
      return;
    }
    int pieceBytes = plan.sealedPieces()[Long.numberOfTrailingZeros(remainingMask)].length;
    if (isSurveyUseful(pieceBytes)) {
      int pieceCount = Long.bitCount(remainingMask);
      unrankedCandidates =
          placement.sampleCandidates(2 * pieceCount + EXTRA_CANDIDATE_COUNT, nowNanos);
      startSurvey(unrankedCandidates, pieceCount, pieceBytes, nowNanos);
      int firstCount =
          (stageSentFirst ? Math.min(stagePieceCount, pieceCount) : pieceCount)
              + EXTRA_STAGE_PIECE_COUNT;
      laterMask =
          remainingMask
              & ~PieceMasks.addLowestIndexes(
                  0, remainingMask & ~placement.getMovedMask(), firstCount);
    } else {
      // All pieces together take less time than a commit.
      stagePieceCount = Integer.MAX_VALUE;
    }
  }

  /** Acceptable hosts keep their random order, so that the fastest ones do not get all pieces. */
  private void rankCandidates(long nowNanos) {
    int pieceBytes = plan.sealedPieces()[Long.numberOfTrailingZeros(plan.pieceMask())].length;
    long acceptedNanos =
        policy.priority().trafficClass() == TrafficClass.URGENT_REPAIR
            ? 0
            : Math.max(
                MIN_ACCEPTED_NANOS, ACCEPTED_SLOWDOWN * survey.getLastNeeded(nowNanos).idleNanos());
    Map<TrackedHost, Long> nanosByHost = new LinkedHashMap<>();
    for (TrackedHost host : unrankedCandidates) {
      if (survey.hasAnswered(host)) {
        nanosByHost.put(
            host,
            Math.max(acceptedNanos, survey.predictRequest(host, pieceBytes, nowNanos).nanos()));
      }
    }
    placement.rankHosts(
        nanosByHost.keySet().stream().sorted(Comparator.comparing(nanosByHost::get)).toList());
    unrankedCandidates = List.of();
  }

  private void reportDueStage(long nowNanos) {
    if (stageListener == null || storedPieces.size() <= reportedPieceCount) {
      return;
    }
    if (nowNanos - stageDeadlineNanos < 0) {
      requestCheck(nowNanos, stageDeadlineNanos - nowNanos);
    } else {
      reportedPieceCount = storedPieces.size();
      stageListener.accept(List.copyOf(storedPieces));
    }
  }

  @Override
  @Nullable Result advanceOperation(long nowNanos) {
    if (!unrankedCandidates.isEmpty() && survey.hasAnswers()) {
      rankCandidates(nowNanos);
    }

    reopenPiecesOfOfflineHosts();
    sendPieces(nowNanos);
    if (laterMask != 0
        && (storedPieces.size() >= stagePieceCount
            || exhaustedMask != 0
            || pendingRequests.isEmpty())) {
      if (storedPieces.size() >= stagePieceCount) {
        priority = new Priority(TrafficClass.REPAIR, priority.health() + storedPieces.size());
      }
      laterMask = 0;
      sendPieces(nowNanos);
    }
    for (PieceRequest request : pendingRequests) {
      if (isAwaited(request, nowNanos)) {
        reportDueStage(nowNanos);
        return null;
      }
    }
    if (reopenPiecesOfRestartedHosts() || reopenExhaustedPieces()) {
      return advanceOperation(nowNanos);
    }
    boolean allHostsFull =
        plan.pieceMask() != 0
            && storedPieces.isEmpty()
            && refusalCount < MAX_REFUSAL_COUNT
            && Arrays.stream(requestCounts).allMatch(count -> count == 0);
    return new Result(storedPieces, allHostsFull, isSpreadSufficient(), getStatistics());
  }

  private boolean isSpreadSufficient() {
    return placement.isSpreadSufficient(holdersByPiece.values());
  }

  /**
   * A piece on a host that has gone offline does not count at the commit. A client's upload still
   * holds its bytes, and sends them to another host. No host is chosen twice, so this ends.
   */
  private void reopenPiecesOfOfflineHosts() {
    if (!priority.isClient()) {
      return;
    }
    for (int position = storedPieces.size() - 1; position >= 0; position--) {
      int index = storedPieces.get(position).getPieceIndex();
      TrackedHost host = holdersByPiece.get(index);
      if (host != null && !HostStatuses.isLive(host.getRecord().getStatus())) {
        storedPieces.remove(position);
        holdersByPiece.remove(index);
        placement.replacePiece(index, host, /* withinCap= */ false);
        remainingMask |= 1L << index;
        exhaustedMask &= ~(1L << index);
        // confirmPiece must still see that the piece has had other requests.
        requestCounts[index] = 1;
      }
    }
  }

  /**
   * A shard drops a piece whose boot id differs from the host's. So a client's upload offers each
   * such piece to other hosts within the cap, after all other pieces have a host. A repair may
   * already have committed the piece, and is repeated anyway if the shard drops it.
   */
  private boolean reopenPiecesOfRestartedHosts() {
    if (!priority.isClient() || storedPieces.size() < plan.requiredCount()) {
      return false;
    }
    long reopenedMask = 0;
    for (StoredPiece piece : storedPieces) {
      TrackedHost host = context.hosts().findHost(piece.getHostId());
      if (host != null
          && host.contradictsBootId(piece.getBootId())
          && !PieceMasks.containsIndex(remainingMask, piece.getPieceIndex())
          && requestCounts[piece.getPieceIndex()] < MAX_REQUESTS_WITHIN_CAP) {
        placement.replacePiece(piece.getPieceIndex(), host, /* withinCap= */ true);
        reopenedMask |= 1L << piece.getPieceIndex();
      }
    }
    remainingMask |= reopenedMask;
    exhaustedMask &= ~reopenedMask;
    return reopenedMask != 0;
  }

  /**
   * A short partition uses up a piece's requests, while on slow links the other pieces take a
   * minute longer. So a client's upload tries again before it fails. Each round needs a new
   * confirmation.
   */
  private boolean reopenExhaustedPieces() {
    if (!priority.isClient()
        || !failuresOutdated
        || unreachableHosts.isEmpty()
        || (storedPieces.size() >= plan.requiredCount() && isSpreadSufficient())) {
      return false;
    }
    for (int index : PieceMasks.toIndexes(remainingMask)) {
      // confirmPiece must still see that the piece has had other requests.
      requestCounts[index] = Math.min(requestCounts[index], 1);
    }
    unreachableHosts.forEach(placement::releaseHost);
    unreachableHosts.clear();
    exhaustedMask = 0;
    failuresOutdated = false;
    return true;
  }

  @Override
  void handleFailure(PieceRequest request, HostException.Code code, long nowNanos) {
    placement.removeProviderPiece(request.host);
    if (code == HostException.Code.TIMEOUT || code == HostException.Code.UNREACHABLE) {
      unreachableHosts.add(request.host);
    }
    // A host whose disk hangs still answers probes, so a timeout does not make it suspect for long.
    if (code == HostException.Code.FULL
        || code == HostException.Code.STORAGE_ERROR
        || code == HostException.Code.TIMEOUT) {
      request.host.recordWriteRefusal(nowNanos);
    }
    if (code == HostException.Code.FULL && refusalCount < MAX_REFUSAL_COUNT) {
      refusalCount++;
      requestCounts[request.pieceIndex]--;
    }
  }

  private void sendPieces(long nowNanos) {
    long unsentMask = remainingMask & ~exhaustedMask & ~laterMask;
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
  }

  private boolean isAwaited(PieceRequest request, long nowNanos) {
    // A host that confirms a redundant copy can take a piece for which no other host remains.
    boolean useful =
        PieceMasks.containsIndex(remainingMask, request.pieceIndex)
            || (remainingMask & exhaustedMask) != 0;

    return useful
        && (!request.overdue
            || storedPieces.size() < plan.requiredCount()
            || !isSpreadSufficient()
            || nowNanos - request.startNanos
                < Math.max(MIN_ABANDON_DELAY_NANOS, getHedgeDelayNanos(request, nowNanos)));
  }

  /** Returns whether the piece was sent to a host that is expected to respond. */
  private boolean sendPiece(int index, long nowNanos) {
    if (requestCounts[index] >= MAX_REQUESTS_WITHIN_CAP) {
      placement.avoidFailedProviders(index);
    }
    TrackedHost host =
        requestCounts[index] < MAX_REQUESTS_PER_PIECE
            ? placement.chooseHost(index, nowNanos)
            : null;
    if (host == null) {
      if (exhaustedMask == 0) {
        exhaustionNanos = nowNanos;
      }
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
                priority,
                selectWriteMode(index),
                HostClient.NO_DEADLINE),
        bootId -> () -> confirmPiece(index, host, bootId));
    return !request.overdue;
  }

  private HostClient.WriteMode selectWriteMode(int index) {
    if (placement.isRoutinePiece(index)) {
      return HostClient.WriteMode.ROUTINE;
    }
    return PieceMasks.containsIndex(plan.cachedMask(), index)
        ? HostClient.WriteMode.CACHED
        : HostClient.WriteMode.UNCACHED;
  }

  private void confirmPiece(int index, TrackedHost host, long bootId) {
    if (!PieceMasks.containsIndex(remainingMask, index)) {
      // The copy stays unreferenced, and garbage collection removes it.
      recordUnusedBytes(plan.sealedPieces()[index].length);
      placement.releaseHost(host);
      exhaustedMask = 0;
      return;
    }
    long nowNanos = context.getTimeNanos();
    failuresOutdated |= exhaustedMask != 0 && nowNanos - exhaustionNanos >= FAILURE_LIFETIME_NANOS;
    if (host.contradictsBootId(bootId)) {
      // The shard records the piece only if the host shows this boot id in its next probe.
      host.recordWriteRefusal(nowNanos);
    }
    remainingMask &= ~(1L << index);
    if (requestCounts[index] > 1 && exhaustedMask == 0) {
      withdrawRequests(request -> request.pieceIndex == index);
    }
    if (requestCounts[index] > 1) {
      storedPieces.removeIf(piece -> piece.getPieceIndex() == index);
    }
    holdersByPiece.put(index, host);
    storedPieces.add(
        StoredPiece.newBuilder()
            .setPieceIndex(index)
            .setHostId(host.getHostId())
            .setBootId(bootId)
            .build());
    if (storedPieces.size() == stagePieceCount) {
      stageDeadlineNanos = nowNanos;
    } else if (storedPieces.size() == 1) {
      stageDeadlineNanos = nowNanos + MAX_STAGE_DELAY_NANOS;
    }
  }
}
