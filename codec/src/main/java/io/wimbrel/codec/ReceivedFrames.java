package io.wimbrel.codec;

import java.util.ArrayList;
import java.util.List;

/** The authenticated frames that a download has obtained. Not thread-safe. */
public final class ReceivedFrames {
  /** A run, which begins at offset in buffer. */
  @SuppressWarnings("ArrayRecordComponent")
  record OpenRun(FrameRun run, byte[] buffer, int offset) {}

  private final List<OpenRun> runs = new ArrayList<>();

  /** Takes ownership of buffer, which {@link ChunkCodec#openFrames} returned for run. */
  public void addRun(FrameRun run, byte[] buffer) {
    runs.add(new OpenRun(run, buffer, 0));
  }

  /** Takes ownership of response, which has passed {@link ChunkCodec#verifyContributions}. */
  public void addResponse(PieceLayout layout, int pieceIndex, long targetMask, byte[] response) {
    addRun(new FrameRun(pieceIndex, 0, 1), response);
    int offset = layout.getFrameOffset(1);
    for (FrameRun run : layout.listComputedRuns(pieceIndex, targetMask)) {
      runs.add(new OpenRun(run, response, offset));
      offset += layout.getRunBytes(run);
    }
  }

  /** Returns the buffers to the pool. Nothing else may refer to them. */
  public void releaseBuffers() {
    for (OpenRun openRun : runs) {
      // The further runs of a response share the buffer of its first.
      if (openRun.offset() == 0) {
        PieceBuffers.releaseBuffer(openRun.buffer());
      }
    }
    runs.clear();
  }

  /** Returns a run that contains the frame, which must have been received. */
  OpenRun findRun(int pieceIndex, int frameIndex) {
    for (OpenRun openRun : runs) {
      FrameRun run = openRun.run();
      if (run.pieceIndex() == pieceIndex
          && run.firstFrame() <= frameIndex
          && frameIndex < run.endFrame()) {
        return openRun;
      }
    }
    throw new IllegalArgumentException(
        "frame %d of piece %d was not received".formatted(frameIndex, pieceIndex));
  }

  /** Returns a run that begins with the header of any piece. One must have been received. */
  OpenRun findHeader() {
    return runs.stream().filter(other -> other.run().firstFrame() == 0).findFirst().orElseThrow();
  }

  /** Transfers ownership of a run's buffer to the caller. */
  byte[] removeRun(OpenRun openRun) {
    runs.remove(openRun);
    return openRun.buffer();
  }
}
