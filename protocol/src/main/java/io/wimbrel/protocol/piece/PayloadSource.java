package io.wimbrel.protocol.piece;

import java.util.function.BooleanSupplier;

/** The bytes of a sliced payload that is being sent. Methods run on the connection's event loop. */
public interface PayloadSource {
  /**
   * Writes slice, whose first argument is its offset in the payload. Returns false, and writes
   * nothing, if the payload was withdrawn.
   */
  boolean writeSlice(FrameWriter writer, Frame slice);

  /** Returns a source of content, whose owner may reuse the array once cancelled is true. */
  static PayloadSource ofArray(byte[] content, BooleanSupplier cancelled) {
    return (writer, slice) ->
        writer.writeFrame(slice, content, (int) slice.firstArgument(), cancelled);
  }
}
