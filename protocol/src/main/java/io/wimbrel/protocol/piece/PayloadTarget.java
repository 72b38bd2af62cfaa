package io.wimbrel.protocol.piece;

import io.netty.buffer.ByteBuf;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.codec.PieceOpener;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Receives a payload: into one array, or through an opener that decrypts it while it arrives. */
public final class PayloadTarget {
  private final int length;
  private final @Nullable PieceOpener opener;
  private @Nullable ByteBuffer content;
  private int limitBytes;

  PayloadTarget(int length, @Nullable PieceOpener opener) {
    this.length = length;
    limitBytes = length;
    this.opener = opener;
  }

  int getLength() {
    return length;
  }

  /** Allocates memory for only the first byteCount bytes, until the limit rises. */
  void setLimit(int byteCount) {
    limitBytes = Math.min(length, byteCount);
  }

  /** Returns the heap buffer for the next bytes. Call processInput after advancing its position. */
  ByteBuffer getInputBuffer() {
    if (opener != null) {
      return opener.getInputBuffer();
    }
    if (content == null || content.capacity() < limitBytes) {
      ByteBuffer grown =
          ByteBuffer.wrap(
              limitBytes == length ? PieceBuffers.acquireBuffer(length) : new byte[limitBytes]);
      content = content == null ? grown : grown.put(content.flip());
    }
    return content;
  }

  void processInput() {
    if (opener != null) {
      opener.processInput();
    }
  }

  void copyBytes(ByteBuf input) {
    while (input.isReadable()) {
      ByteBuffer target = getInputBuffer();
      int count = Math.min(target.remaining(), input.readableBytes());
      input.readBytes(target.array(), target.position(), count);
      target.position(target.position() + count);
      processInput();
    }
  }

  /** Returns the array, which is empty if an opener took the bytes. */
  byte[] getContent() {
    return content == null ? Frame.NO_PAYLOAD : content.array();
  }
}
