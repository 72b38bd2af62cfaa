package io.wimbrel.codec;

import java.util.ArrayList;
import java.util.List;

/** The authenticated frames that a download has obtained. Not thread-safe. */
public final class ReceivedFrames {
  /** A run, and the buffer that {@link ChunkCodec#openFrames} returned for it. */
  @SuppressWarnings("ArrayRecordComponent")
  record OpenRun(FrameRun run, byte[] buffer) {}

  private final List<OpenRun> runs = new ArrayList<>();

  /** Takes ownership of buffer, which {@link ChunkCodec#openFrames} returned for run. */
  public void addRun(FrameRun run, byte[] buffer) {
    runs.add(new OpenRun(run, buffer));
  }

  /** Returns the buffers to the pool. Nothing else may refer to them. */
  public void releaseBuffers() {
    runs.forEach(openRun -> PieceBuffers.releaseBuffer(openRun.buffer()));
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

  /** Transfers ownership of a run's buffer to the caller. */
  byte[] removeRun(OpenRun openRun) {
    runs.remove(openRun);
    return openRun.buffer();
  }
}
