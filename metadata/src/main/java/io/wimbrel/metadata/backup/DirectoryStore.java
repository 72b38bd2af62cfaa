package io.wimbrel.metadata.backup;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Stores each object as a file. Several processes may write at once. */
record DirectoryStore(Path path) implements BackupStore {
  private static final String PARTIAL_SUFFIX = ".partial";

  /** Longer than a running backup waits for a leader and its next block. */
  private static final Duration PARTIAL_FILE_EXPIRY = Duration.ofMinutes(2);

  @Override
  public String getLocation() {
    return path + "/";
  }

  @Override
  public void writeObject(String name, ContentWriter writer) throws IOException {
    Path file = path.resolve(name);
    DurableFiles.createDirectories(file.resolveSibling(""));
    deleteAbandonedFiles();
    Path partialFile = path.resolve("backup-" + UUID.randomUUID() + PARTIAL_SUFFIX);
    try (var channel =
        FileChannel.open(partialFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      writer.writeContent(Channels.newOutputStream(channel));
      channel.force(true);
      DurableFiles.renamePath(partialFile, file);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private void deleteAbandonedFiles() throws IOException {
    long expiryMs = System.currentTimeMillis() - PARTIAL_FILE_EXPIRY.toMillis();
    for (Path file : DurableFiles.listDirectory(path)) {
      if (file.toString().endsWith(PARTIAL_SUFFIX) && file.toFile().lastModified() < expiryMs) {
        Files.deleteIfExists(file);
      }
    }
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    return Files.newInputStream(path.resolve(name));
  }

  @Override
  public List<String> listObjects(String directory) throws IOException {
    return DurableFiles.listOptionalDirectory(path.resolve(directory)).stream()
        .map(file -> directory + file.getFileName())
        .toList();
  }

  @Override
  public void deleteObject(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  /** The creation time distinguishes a copy that reuses the inode of a deleted original. */
  @Override
  public Optional<String> findFingerprint(String name) throws IOException {
    try {
      Map<String, Object> attributes =
          Files.readAttributes(path.resolve(name), "unix:ino,creationTime");
      return Optional.of(attributes.get("ino") + "@" + attributes.get("creationTime"));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
