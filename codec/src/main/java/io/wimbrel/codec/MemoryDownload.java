package io.wimbrel.codec;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads and repairs a chunk whose sealed pieces are in memory, for warm-up and benchmarks. */
public final class MemoryDownload {
  private final ChunkCodec codec;
  private final byte[][] pieces;
  private final long availableMask;
  private final SourceCosts byteCounts;

  public MemoryDownload(ChunkCodec codec, byte[][] pieces, long availableMask) {
    this.codec = codec;
    this.pieces = pieces;
    this.availableMask = availableMask;
    byteCounts = (_, frames) -> codec.getLayout().countBytes(frames);
  }

  /** Writes the plaintext from start to before end to the beginning of output. */
  public void readRange(int start, int end, byte[] output) throws ChecksumMismatchException {
    DownloadPlan plan =
        Objects.requireNonNull(
            codec.getCode().planRead(codec.getLayout(), start, end, availableMask, byteCounts));
    ReceivedFrames frames = openRuns(plan);
    codec.decodeRange(frames, plan, start, end, output);
    frames.releaseBuffers();
  }

  /** Returns the sealed pieces of the plan that reads the fewest bytes. */
  public byte[][] rebuildPieces(RepairGoal goal) throws ChecksumMismatchException {
    DownloadPlan plan =
        Objects.requireNonNull(
            codec.getCode().planRepair(codec.getLayout(), goal, availableMask, byteCounts));
    ReceivedFrames frames = openRuns(plan);
    byte[][] rebuilt = codec.rebuildPieces(frames, plan);
    frames.releaseBuffers();
    return rebuilt;
  }

  private ReceivedFrames openRuns(DownloadPlan plan) {
    var frames = new ReceivedFrames();
    var neededFrames = new FrameSets(pieces.length);
    plan.runs().forEach(neededFrames::addRun);
    neededFrames.splitIntoRequests(
        codec.getLayout(),
        run ->
            frames.addRun(run, Objects.requireNonNull(openRun(run), "a run failed authentication")),
        (index, targetMask) -> addContributions(frames, index, targetMask));
    return frames;
  }

  private void addContributions(ReceivedFrames frames, int index, long targetMask) {
    byte[] response = ContributionEncoder.computeResponse(pieces[index], targetMask);
    if (!codec.verifyContributions(index, targetMask, response)) {
      throw new IllegalStateException(
          "the contributions of piece " + index + " failed verification");
    }
    frames.addResponse(codec.getLayout(), index, targetMask, response);
  }

  /** Copies the run once, as a socket read does. */
  private byte @Nullable [] openRun(FrameRun run) {
    PieceLayout layout = codec.getLayout();
    byte[] piece = pieces[run.pieceIndex()];
    PieceOpener opener =
        run.equals(layout.getWholeRun(run.pieceIndex()))
            ? codec.createOpener(run.pieceIndex())
            : null;
    if (opener != null) {
      return opener.finishPiece(piece);
    }
    byte[] buffer = PieceBuffers.acquireBuffer(layout.getRunBytes(run));
    System.arraycopy(piece, layout.getFrameOffset(run.firstFrame()), buffer, 0, buffer.length);
    return codec.openFrames(run, buffer);
  }
}
