package io.wimbrel.transfer.host;

/** A failed host request. It has no stack trace, because host failures are routine. */
public final class HostException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The cause of the failure. */
  public enum Code {
    NOT_FOUND,
    FULL,
    STALE_EPOCH,
    TIMEOUT,
    /** The connection was refused or closed. */
    UNREACHABLE,
    /** The peer does not hold the pinned identity, or violated the protocol. */
    UNAUTHENTICATED,
    STORAGE_ERROR
  }

  private final Code code;

  public HostException(Code code, String message) {
    super(code + ": " + message, null, false, false);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
