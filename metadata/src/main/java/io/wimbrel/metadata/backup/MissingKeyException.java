package io.wimbrel.metadata.backup;

import java.io.IOException;

/** An object of the target needs a master key that is not available. The object may be intact. */
final class MissingKeyException extends IOException {
  private static final long serialVersionUID = 1L;

  MissingKeyException(RuntimeException cause) {
    super("the backup target needs another key: " + cause.getMessage(), cause);
  }
}
