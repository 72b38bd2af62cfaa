package io.wimbrel.host.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Iterates over a segment's records, and resumes at the next valid header after damaged bytes. */
final class SegmentScanner {
  private static final int WINDOW_BYTES = 32 << 10;

  final Segment segment;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private int windowOffset;
  private int recordOffset;
  private int recordEnd = Segment.HEADER_BYTES;
  private int skippedBytes;

  SegmentScanner(Segment segment) {
    this.segment = segment;
  }

  /** Returns the next header whose record lies wholly in the segment, or null at the end. */
  @Nullable RecordHeader readNextHeader() throws IOException {
    for (int offset = recordEnd;
        offset + RecordHeader.BYTES <= segment.length;
        offset += RecordHeader.ALIGNMENT) {
      RecordHeader header =
          RecordHeader.decodeHeader(
              readRange(offset, RecordHeader.BYTES), segment.toLocation(offset));
      if (header != null
          && offset + RecordHeader.getRecordBytes(header.payloadLength()) <= segment.length) {
        skippedBytes += offset - recordEnd;
        recordOffset = offset;
        recordEnd = offset + RecordHeader.getRecordBytes(header.payloadLength());
        return header;
      }
    }
    return null;
  }

  /** Returns the current record's payload, valid until the next call. */
  ByteBuffer readPayload(RecordHeader header) throws IOException {
    return readRange(recordOffset + RecordHeader.BYTES, header.payloadLength());
  }

  long getLocation() {
    return segment.toLocation(recordOffset);
  }

  int getRecordEnd() {
    return recordEnd;
  }

  int getSkippedBytes() {
    return skippedBytes;
  }

  private ByteBuffer readRange(int offset, int length) throws IOException {
    if (offset < windowOffset || offset + length > windowOffset + window.limit()) {
      int count = Math.min(Math.max(length, WINDOW_BYTES), segment.length - offset);
      window = count > window.capacity() ? ByteBuffer.allocate(count) : window.clear().limit(count);
      windowOffset = offset;
      segment.readFully(window, offset);
    }
    return window.slice(offset - windowOffset, length);
  }
}
