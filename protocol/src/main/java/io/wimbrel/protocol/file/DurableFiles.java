package io.wimbrel.protocol.file;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;

/** File operations that survive power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Unlike {@link Files#exists}, throws if an error leaves the answer unknown. */
  public static boolean exists(Path path) {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot access " + path + ": " + e, e);
    }
  }

  /** Returns no entries only if directory is known to be absent. */
  public static List<Path> listOptionalDirectory(Path directory) throws IOException {
    try {
      return listDirectory(directory);
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Returns the entries of directory, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (var entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /**
   * Creates directory and its missing ancestors, and syncs their directory entries. Only the owner
   * has access, because metadata includes host and subscriber keys.
   */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncPath(getParent(directory));
    }
  }

  /** Syncs directory and the files directly in it. */
  public static void syncDirectoryContents(Path directory) throws IOException {
    for (Path file : listDirectory(directory)) {
      syncPath(file);
    }
    syncPath(directory);
  }

  /** Renames source to target atomically, and syncs the new directory entry. */
  public static void renamePath(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Replaces file atomically, with mode 0600. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            getParent(file),
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      renamePath(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Deletes path and everything below it, if it exists. */
  public static void deleteTree(Path path) throws IOException {
    if (exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Syncs a file's content, or a directory's entries. */
  public static void syncPath(Path path) throws IOException {
    try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
