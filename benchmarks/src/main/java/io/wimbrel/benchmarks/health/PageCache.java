package io.wimbrel.benchmarks.health;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Evicts the benchmark's own files from the page cache, through GNU dd. */
final class PageCache {
  private PageCache() {}

  static void evictFiles(Path directory) throws IOException, InterruptedException {
    try (var paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        // With count=0, dd writes nothing; it syncs the file and calls posix_fadvise on all of it.
        int exitStatus =
            new ProcessBuilder(
                    "dd",
                    "if=/dev/null",
                    "of=" + file,
                    "count=0",
                    "oflag=nocache",
                    "conv=notrunc,nocreat,fdatasync",
                    "status=none")
                .inheritIO()
                .start()
                .waitFor();
        if (exitStatus != 0) {
          throw new IOException("dd exited with status " + exitStatus + " while evicting " + file);
        }
      }
    }
  }
}
