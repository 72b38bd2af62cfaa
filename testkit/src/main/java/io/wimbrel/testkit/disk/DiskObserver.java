package io.wimbrel.testkit.disk;

import java.io.IOException;
import java.nio.file.Path;

/** Sees each operation of an {@link ObservedChannel} before it runs, and may delay or fail it. */
public interface DiskObserver {
  /** The type of an operation. Only READ and WRITE have an offset and a length. */
  enum Operation {
    OPEN,
    READ,
    WRITE,
    SYNC
  }

  void observeOperation(Operation operation, Path path, long offset, long length)
      throws IOException;
}
