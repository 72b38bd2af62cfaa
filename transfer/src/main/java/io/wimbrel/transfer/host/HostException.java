package io.wimbrel.transfer.host;

import java.util.concurrent.CompletionException;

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
    /** The host's release does not know the request. */
    UNSUPPORTED,
    STORAGE_ERROR
  }

  private final Code code;

  public HostException(Code code, String message) {
    super(code + ": " + message, null, false, false);
    this.code = code;
  }

  /** Returns the code of a host failure; any other exception counts as UNREACHABLE. */
  public static Code getFailureCode(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof HostException hostFailure ? hostFailure.getCode() : Code.UNREACHABLE;
  }

  public Code getCode() {
    return code;
  }
}
