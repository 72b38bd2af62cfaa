package io.wimbrel.host.store;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The files of a directory whose names are a 10-digit id followed by suffix. */
record NumberedFiles(DiskAccess disk, Path directory, String suffix) {
  static NumberedFiles ofSegments(DiskAccess disk, Path directory) {
    return new NumberedFiles(disk, directory, ".log");
  }

  static NumberedFiles ofIndex(DiskAccess disk, Path directory) {
    return new NumberedFiles(disk, directory, ".index");
  }

  /** Returns the ids in ascending order, without opening a file. */
  List<Integer> listIds() throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(file -> file.getFileName().toString())
        .filter(Pattern.compile("\\d{10}" + Pattern.quote(suffix)).asMatchPredicate())
        .map(name -> Integer.parseInt(name, 0, 10, 10))
        .toList();
  }

  Path getPath(int id) {
    return directory.resolve(String.format(Locale.ROOT, "%010d%s", id, suffix));
  }

  FileChannel openFile(int id, OpenOption... options) throws IOException {
    return disk.openFile(getPath(id), options);
  }

  void syncFile(int id) throws IOException {
    syncPath(getPath(id));
  }

  void syncDirectory() throws IOException {
    syncPath(directory);
  }

  private void syncPath(Path path) throws IOException {
    try (FileChannel channel = disk.openFile(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
