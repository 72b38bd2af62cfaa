package io.wimbrel.host.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** The file system operations of a store. Thread-safe. */
public interface DiskAccess {
  DiskAccess SYSTEM = FileChannel::open;

  FileChannel openFile(Path path, OpenOption... options) throws IOException;

  default long getUsableBytes(Path directory) throws IOException {
    return Files.getFileStore(directory).getUsableSpace();
  }
}
