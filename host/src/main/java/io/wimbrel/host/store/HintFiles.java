package io.wimbrel.host.store;

import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;

/** The files in which {@link HintWriter} saves record headers; see docs/formats/host-log.md. */
final class HintFiles {
  private final NumberedFiles files;

  HintFiles(DiskAccess disk, Path directory) {
    files = new NumberedFiles(disk, directory, ".hint");
  }

  /** Passes every intact block to consumer. Returns false if there is no hint file. */
  boolean readBlocks(Consumer<IndexBlock> consumer) throws IOException {
    List<Integer> ids = files.listIds();
    for (int id : ids) {
      try (var reader = new IndexFileReader(files, id, TreeRangeSet.create())) {
        reader.readRemainingBlocks(consumer);
      }
    }
    return !ids.isEmpty();
  }

  FileChannel createFile() throws IOException {
    List<Integer> ids = files.listIds();
    return files.openFile(
        ids.isEmpty() ? 1 : ids.getLast() + 1,
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.WRITE);
  }

  void deleteFiles() throws IOException {
    for (int id : files.listIds()) {
      Files.deleteIfExists(files.getPath(id));
    }
  }
}
