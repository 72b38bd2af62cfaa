package io.wimbrel.gateway.storage;

/** The object was overwritten or deleted before all of its chunks could be located. */
public final class VersionChangedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  VersionChangedException(long version) {
    super("object version " + version + " was overwritten or deleted during the read");
  }
}
