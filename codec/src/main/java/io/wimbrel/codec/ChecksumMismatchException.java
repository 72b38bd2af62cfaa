package io.wimbrel.codec;

/** A piece rebuilt from authentic sources differs from its upload-time checksum. */
public final class ChecksumMismatchException extends Exception {
  private static final long serialVersionUID = 1L;

  ChecksumMismatchException(long chunkId, int pieceIndex, int expected, int actual) {
    super(
        "rebuilt piece %d of chunk %016x must have CRC32C %08x, but had %08x"
            .formatted(pieceIndex, chunkId, expected, actual));
  }

  ChecksumMismatchException(long chunkId, int pieceIndex, String check) {
    super(
        "rebuilt piece %d of chunk %016x does not match %s".formatted(pieceIndex, chunkId, check));
  }
}
