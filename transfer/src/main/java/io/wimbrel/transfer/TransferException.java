package io.wimbrel.transfer;

/** A failed chunk read or write. */
public final class TransferException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The cause of the failure. */
  public enum Code {
    /** Fewer than the required pieces were confirmed on distinct hosts. */
    TOO_FEW_TARGETS,
    /** Fewer than data_pieces pieces could be read and verified. */
    TOO_FEW_SOURCES,
    /** The record's key is invalid, or a rebuilt piece differs from its upload-time checksum. */
    CHECKSUM_MISMATCH
  }

  private final Code code;

  public TransferException(Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
