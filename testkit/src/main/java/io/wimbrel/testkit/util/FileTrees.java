package io.wimbrel.testkit.util;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Copies and deletes directory trees. */
public final class FileTrees {
  private FileTrees() {}

  /** Deletes path and everything below it, if it exists. */
  public static void deleteTree(Path path) {
    try {
      DurableFiles.deleteTree(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces target with a copy of source. */
  public static void copyTree(Path source, Path target) {
    deleteTree(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
