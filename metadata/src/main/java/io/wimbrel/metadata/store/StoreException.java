package io.wimbrel.metadata.store;

/** A storage failure. Thrown while applying a command, it stops the replica. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  StoreException(String operation, Exception cause) {
    super(operation + " failed: " + cause.getMessage(), cause);
  }
}
