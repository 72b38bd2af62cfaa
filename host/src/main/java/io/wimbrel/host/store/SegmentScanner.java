package io.wimbrel.host.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Iterates over a segment's records, and resumes at the next valid header after damaged bytes. */
final class SegmentScanner {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentScanner.class);
  private static final int WINDOW_BYTES = 32 << 10;

  final Segment segment;
  private final FileWindow window;
  private final int endOffset;
  private int recordOffset;
  private int recordEnd;

  SegmentScanner(Segment segment, int startOffset, int endOffset) throws IOException {
    this.segment = segment;
    this.endOffset = endOffset;
    window = new FileWindow(segment.getChannel(), endOffset, WINDOW_BYTES);
    recordEnd = startOffset;
  }

  /** A valid record shows that an unexpected header is damage, and not another format. */
  void checkFormat() throws IOException {
    long header = window.readRange(0, Segment.HEADER_BYTES).getLong();
    boolean magicMatches = (int) (header >>> 32) == Segment.MAGIC;
    if (magicMatches && (int) header == Segment.VERSION) {
      return;
    }
    // A torn header has version 0.
    if (magicMatches
        && (int) header != 0
        && new SegmentScanner(segment, Segment.HEADER_BYTES, endOffset).readNextHeader() == null) {
      throw new IllegalStateException(
          "the format version of %s must be %d, but was %d"
              .formatted(segment.path, Segment.VERSION, (int) header));
    }
    LOG.warn(
        "{} has the damaged header {}; its intact records are served",
        segment.path,
        Long.toHexString(header));
  }

  /** Returns the next header whose record lies wholly in the range, or null at the end. */
  @Nullable RecordHeader readNextHeader() {
    for (int offset = recordEnd; offset < endOffset; offset += RecordHeader.ALIGNMENT) {
      RecordHeader header = readHeader(offset);
      if (header != null
          && offset + RecordHeader.getRecordBytes(header.payloadLength()) <= endOffset) {
        recordOffset = offset;
        recordEnd = offset + RecordHeader.getRecordBytes(header.payloadLength());
        return header;
      }
    }
    return null;
  }

  /** Returns null unless a valid header starts at offset. */
  @Nullable RecordHeader readHeader(int offset) {
    return offset + RecordHeader.BYTES > endOffset
        ? null
        : RecordHeader.decodeHeader(
            window.readRange(offset, RecordHeader.BYTES), segment.toLocation(offset));
  }

  /** Returns the current record's payload, valid until the next call. */
  ByteBuffer readPayload(RecordHeader header) {
    return window.readRange((long) recordOffset + RecordHeader.BYTES, header.payloadLength());
  }

  long getLocation() {
    return segment.toLocation(recordOffset);
  }

  int getRecordEnd() {
    return recordEnd;
  }

  boolean hasReadFailed() {
    return window.hasReadFailed();
  }
}
