package io.wimbrel.testkit.scenario;

import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Uploads the demo's files over S3, and verifies them afterwards. */
final class DemoFiles {
  private static final int GENERATED_FILE_COUNT = 24;
  private static final int THREAD_COUNT = 8;

  private DemoFiles() {}

  /** Returns the regular files below inputDirectory. Symbolic links to directories are skipped. */
  static List<Path> listFiles(Path inputDirectory) {
    if (!Files.isDirectory(inputDirectory)) {
      throw new IllegalArgumentException("--input must be a directory, but was " + inputDirectory);
    }
    // The "." makes the walk enter an inputDirectory that is itself a symbolic link.
    Path root = inputDirectory.resolve(".");
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).map(root::relativize).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<StoredFile> uploadFiles(
      BucketClient bucket, Path inputDirectory, List<Path> relativePaths, Consumer<String> log) {
    var uploaded = new ConcurrentLinkedQueue<StoredFile>();
    ParallelTasks.processItems(
        "Uploading",
        relativePaths,
        THREAD_COUNT,
        log,
        relativePath -> {
          Path file = inputDirectory.resolve(relativePath);
          try {
            bucket.putObject(relativePath.toString(), HttpRequest.BodyPublishers.ofFile(file));
            uploaded.add(
                new StoredFile(
                    bucket.subscriber(),
                    relativePath.toString(),
                    Files.size(file),
                    ContentHash.hashFile(file)));
          } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e, e);
          }
        });
    return List.copyOf(uploaded);
  }

  /** Uploads pseudorandom files of 1 KiB to 2 MiB. */
  static List<StoredFile> uploadGeneratedFiles(BucketClient bucket, Consumer<String> log) {
    var uploaded = new ConcurrentLinkedQueue<StoredFile>();
    ParallelTasks.processItems(
        "Uploading",
        IntStream.range(0, GENERATED_FILE_COUNT).boxed().toList(),
        THREAD_COUNT,
        log,
        index -> {
          byte[] content = new byte[1024 << (index % 12)];
          new SplittableRandom(index).nextBytes(content);
          String key = "documents/project-" + index % 5 + "/file-" + index;
          bucket.putObject(key, content);
          uploaded.add(
              new StoredFile(
                  bucket.subscriber(), key, content.length, ContentHash.hashContent(content)));
        });
    return List.copyOf(uploaded);
  }

  /** Reads every file, and throws IllegalStateException if one is missing or differs. */
  static void verifyFiles(LocalCluster cluster, List<StoredFile> files, Consumer<String> log) {
    ParallelTasks.processItems(
        "Reading",
        files,
        2 * THREAD_COUNT,
        log,
        file -> {
          var hash = new ContentHash();
          if (!cluster.getBucket(file.subscriber()).readObject(file.key(), hash::addBytes)
              || !hash.finishHash().equals(file.contentHash())) {
            throw new IllegalStateException(
                file.subscriber().getName() + "/" + file.key() + " differs from the uploaded file");
          }
        });
  }
}
