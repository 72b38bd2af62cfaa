package io.wimbrel.metadata.maintenance.context;

import com.google.common.collect.Lists;
import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.FrameRun;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.InventoryClient;
import io.wimbrel.transfer.piece.ChunkCodecs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads pieces from hosts and authenticates them. Thread-safe. */
public final class PieceChecker {
  private static final Logger LOG = LoggerFactory.getLogger(PieceChecker.class);

  /** For a verdict that repair waits for, and that a saturated link must therefore not delay. */
  public static final Priority URGENT_PRIORITY = new Priority(TrafficClass.URGENT_REPAIR, 0);

  private static final Duration RESTORE_TIMEOUT = Duration.ofSeconds(25);

  /** What a read showed about a piece. */
  public enum Verdict {
    VALID,
    MISSING,
    /** Unreadable on the host, or failed authentication. */
    CORRUPT,
    /** The request failed without evidence about the piece. */
    UNKNOWN,
    /**
     * The key in the record is damaged, or this node lacks its master key, which says nothing about
     * the piece or its host.
     */
    INVALID_KEY;

    public boolean isBad() {
      return this == MISSING || this == CORRUPT;
    }
  }

  private final InventoryClient client;
  private final ChunkCodecs codecs;
  private final Executor executor;

  public PieceChecker(InventoryClient client, ChunkCodecs codecs, Executor executor) {
    this.client = client;
    this.codecs = codecs;
    this.executor = executor;
  }

  /** Checks a random frame. */
  public CompletableFuture<Verdict> checkRandomFrame(
      PieceLocation piece, Priority priority, HostDeadline deadline) {
    ChunkCodec codec = tryCreateCodec(piece);
    if (codec == null) {
      return CompletableFuture.completedFuture(Verdict.INVALID_KEY);
    }
    PieceLayout layout = codec.getLayout();
    int frameIndex = ThreadLocalRandom.current().nextInt(layout.getFrameCount());
    var run = new FrameRun(piece.pieceIndex(), frameIndex, frameIndex + 1);
    int start = layout.getFrameOffset(frameIndex);
    int length = layout.getRunBytes(run);
    return startCheck(
        piece,
        deadline,
        () ->
            client.readPiece(
                piece.host(), piece.getKey(), start, length, priority, HostClient.NO_DEADLINE),
        frame -> codec.openFrames(run, frame) != null);
  }

  /** Checks the piece's contribution to a random index, or a frame if the host computes none. */
  public CompletableFuture<Verdict> checkRandomContribution(
      PieceLocation piece, Priority priority, HostDeadline deadline) {
    ChunkCodec codec = tryCreateCodec(piece);
    if (codec == null
        || codec.getCode().getSpareMask() == 0
        || !client.computesContributions(piece.host())) {
      return checkRandomFrame(piece, priority, deadline);
    }
    // The contributions to spare indexes are stored frames.
    int ordinaryCount = Long.numberOfTrailingZeros(codec.getCode().getSpareMask());
    int offset = ThreadLocalRandom.current().nextInt(1, ordinaryCount);
    long targetMask = 1L << (piece.pieceIndex() + offset) % ordinaryCount;
    int length = codec.getLayout().countResponseBytes(targetMask);
    return startCheck(
        piece,
        deadline,
        () -> client.readContributions(piece.host(), piece.getKey(), targetMask, length, priority),
        response -> codec.verifyContributions(piece.pieceIndex(), targetMask, response));
  }

  /** Returns why the wrapped key of record cannot be used, if it has such a key. */
  public Optional<String> findKeyProblem(ChunkRecord record) {
    try {
      if (!record.getWrappedKey().isEmpty()) {
        codecs.createCodec(record);
      }
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  public CompletableFuture<Verdict> checkWholePiece(PieceLocation piece, HostDeadline deadline) {
    return checkWholePiece(piece, Priority.MAINTENANCE, deadline);
  }

  public CompletableFuture<Verdict> checkWholePiece(
      PieceLocation piece, Priority priority, HostDeadline deadline) {
    ChunkCodec codec = tryCreateCodec(piece);
    if (codec == null) {
      return CompletableFuture.completedFuture(Verdict.INVALID_KEY);
    }
    return startCheck(
        piece,
        deadline,
        () ->
            client.readPiece(
                piece.host(),
                piece.getKey(),
                0,
                codec.getLayout().getSealedBytes(),
                priority,
                HostClient.NO_DEADLINE),
        bytes -> codec.isAuthenticPiece(piece.pieceIndex(), bytes));
  }

  /**
   * Checks whole pieces of one shard concurrently, commits what changed, and returns the verdicts.
   */
  public List<Verdict> verifyPieces(
      Shard shard, List<PieceLocation> pieces, HostDeadline deadline) {
    List<Verdict> verdicts = awaitVerdicts(pieces, piece -> checkWholePiece(piece, deadline));
    List<PieceReport> reports = new ArrayList<>();
    for (int i = 0; i < pieces.size(); i++) {
      PieceLocation piece = pieces.get(i);
      if (verdicts.get(i) == Verdict.VALID && !piece.isLive()) {
        reports.add(piece.toReport(true));
      } else if (verdicts.get(i).isBad() && !piece.isMarkedUnreadable()) {
        reports.add(piece.toReport(false));
      }
    }
    commitReports(shard, reports);
    return verdicts;
  }

  /** Starts check for all pieces, and then waits for each. */
  public static List<Verdict> awaitVerdicts(
      List<PieceLocation> pieces, Function<PieceLocation, CompletableFuture<Verdict>> check) {
    return pieces.stream().map(check).toList().stream().map(Rpcs::await).toList();
  }

  public static void commitReports(Shard shard, List<PieceReport> reports) {
    Lists.partition(reports, 4096).forEach(batch -> Rpcs.await(shard.reportPieces(batch)));
  }

  private CompletableFuture<Verdict> startCheck(
      PieceLocation piece,
      HostDeadline deadline,
      Supplier<CompletableFuture<byte[]>> request,
      Predicate<byte[]> authenticator) {
    return CompletableFuture.supplyAsync(
        () -> {
          Verdict verdict = awaitRead(request.get(), deadline, authenticator);
          return verdict == Verdict.MISSING && requestRestore(piece, deadline)
              ? awaitRead(request.get(), deadline, authenticator)
              : verdict;
        },
        executor);
  }

  private static Verdict awaitRead(
      CompletableFuture<byte[]> read, HostDeadline deadline, Predicate<byte[]> authenticator) {
    try {
      return authenticator.test(deadline.awaitResponse(read)) ? Verdict.VALID : Verdict.CORRUPT;
    } catch (HostException e) {
      return switch (e.getCode()) {
        case NOT_FOUND -> Verdict.MISSING;
        case STORAGE_ERROR -> Verdict.CORRUPT;
        default -> Verdict.UNKNOWN;
      };
    }
  }

  /**
   * After a metadata restore, a recorded piece can be in the trash through no fault of its host.
   * Returns whether the host answered a request to restore it.
   */
  private boolean requestRestore(PieceLocation piece, HostDeadline deadline) {
    if (!piece.isStillRecorded()) {
      return false;
    }
    try {
      deadline.awaitResponse(
          client.restorePieces(
              piece.host(), piece.shard().getShardId(), List.of(piece.toEntry()), RESTORE_TIMEOUT));
      return true;
    } catch (HostException e) {
      return false;
    }
  }

  private @Nullable ChunkCodec tryCreateCodec(PieceLocation piece) {
    try {
      return codecs.createCodec(piece.record());
    } catch (IllegalArgumentException e) {
      LOG.error(
          "Shard {} cannot check chunk index {}: {}",
          piece.shard().getShardId(),
          piece.chunkIndex(),
          e.getMessage());
      return null;
    }
  }
}
