package io.wimbrel.cli;

import io.wimbrel.admin.query.Export;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Supplier;

/** Writes the file of a --csv option. */
final class CsvFile {
  private CsvFile() {}

  /** A failed export leaves no file under the name of a complete one. */
  static void writeExport(Path target, Supplier<Export> query) {
    if (Files.exists(target) && !Files.isRegularFile(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new IllegalArgumentException("--csv must name a regular file, but was " + target);
    }
    if (!Files.isDirectory(target.toAbsolutePath().resolveSibling("."))) {
      throw new IllegalArgumentException(
          "--csv must be in an existing directory, but was " + target);
    }
    Path partial = Path.of(target + ".partial");
    try {
      try (Writer writer = Files.newBufferedWriter(partial)) {
        query.get().writer().writeRows(writer);
        writer.flush();
        Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partial);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write --csv " + target + ": " + e, e);
    }
  }
}
