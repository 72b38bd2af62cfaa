package io.wimbrel.metadata.maintenance;

import com.google.common.collect.Lists;
import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Reads pieces from hosts and authenticates them. Thread-safe. */
final class PieceChecker {
  static final Duration TIMEOUT = Duration.ofSeconds(25);

  /** What a read showed about a piece. */
  enum Verdict {
    VALID,
    /** Missing, unreadable on the host, or failed authentication. */
    BAD,
    /** The request failed without evidence about the piece. */
    UNKNOWN
  }

  private final HostClient client;
  private final ChunkCodecFactory codecs;

  PieceChecker(HostClient client, ChunkCodecFactory codecs) {
    this.client = client;
    this.codecs = codecs;
  }

  /** Checks the frame that holds a random payload byte. The future never fails. */
  CompletableFuture<Verdict> checkRandomFrame(PieceLocation piece) {
    ChunkCodec codec = createCodec(piece);
    PieceFormat format = codec.getFormat();
    int position = ThreadLocalRandom.current().nextInt(format.payloadBytes());
    int frameIndex = format.getFrameIndex(position);
    int start = format.getFrameStart(frameIndex);
    return client
        .readPiece(
            piece.host(),
            piece.getKey(),
            start,
            format.getFrameEnd(frameIndex) - start,
            Priority.MAINTENANCE,
            TIMEOUT)
        .thenApply(frame ->
            toVerdict(
                codec.getCipher().openFrames(piece.pieceIndex(), frame, position, position + 1)))
        .exceptionally(PieceChecker::classifyFailure);
  }

  /**
   * Checks whole pieces of one shard concurrently, commits what changed, and returns the verdicts.
   */
  List<Verdict> verifyPieces(Shard shard, List<PieceLocation> pieces) {
    List<Verdict> verdicts =
        pieces.stream()
            .map(piece ->
                readPiece(piece)
                    .thenApplyAsync(bytes -> toVerdict(openPiece(piece, bytes)))
                    .exceptionally(PieceChecker::classifyFailure))
            .toList()
            .stream()
            .map(Rpcs::await)
            .toList();
    List<PieceReport> reports = new ArrayList<>();
    for (int i = 0; i < pieces.size(); i++) {
      PieceLocation piece = pieces.get(i);
      if (verdicts.get(i) == Verdict.VALID && !piece.isLive()) {
        reports.add(piece.toReport(true));
      } else if (verdicts.get(i) == Verdict.BAD && !piece.isMarkedUnreadable()) {
        reports.add(piece.toReport(false));
      }
    }
    commitReports(shard, reports);
    return verdicts;
  }

  static void commitReports(Shard shard, List<PieceReport> reports) {
    Lists.partition(reports, 4096).forEach(batch -> Rpcs.await(shard.reportPieces(batch)));
  }

  /** Reads the sealed bytes without authenticating them. */
  CompletableFuture<byte[]> readPiece(PieceLocation piece) {
    return client.readPiece(
        piece.host(),
        piece.getKey(),
        0,
        createCodec(piece).getFormat().getSealedBytes(),
        Priority.MAINTENANCE,
        TIMEOUT);
  }

  /** Returns whether sealedPiece is authentic, and overwrites it. */
  boolean openPiece(PieceLocation piece, byte[] sealedPiece) {
    return createCodec(piece).getCipher().openPiece(piece.pieceIndex(), sealedPiece) != null;
  }

  private ChunkCodec createCodec(PieceLocation piece) {
    ChunkRecord record = piece.record();
    return codecs.createCodec(
        record.getChunkId(), record.getSalt().toByteArray(), record.getLength());
  }

  private static Verdict toVerdict(boolean authentic) {
    return authentic ? Verdict.VALID : Verdict.BAD;
  }

  private static Verdict classifyFailure(Throwable failure) {
    return failure.getCause() instanceof HostException cause
            && (cause.getCode() == HostException.Code.NOT_FOUND
                || cause.getCode() == HostException.Code.STORAGE_ERROR)
        ? Verdict.BAD
        : Verdict.UNKNOWN;
  }
}
