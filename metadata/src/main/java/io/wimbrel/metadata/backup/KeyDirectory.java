package io.wimbrel.metadata.backup;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest record of each subscriber, stored outside the Raft groups so that a restore cannot
 * revert a revocation. Each version is an immutable file, so nodes share the directory without a
 * lock.
 */
final class KeyDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyDirectory.class);
  private static final Pattern FILE_NAME = Pattern.compile("(\\d+-\\d+)-(\\d{1,18})\\.key");

  private record KeyFile(Path path, String identity, long version) {}

  private final Path path;
  private final byte[] masterKey;

  /** Refers to the subdirectory keys of parentDirectory, which need not exist. */
  KeyDirectory(Path parentDirectory, byte[] masterKey) {
    path = parentDirectory.resolve("keys");
    this.masterKey = masterKey;
  }

  Path getPath() {
    return path;
  }

  /** Returns once subscriber is synced. */
  void writeSubscriber(Subscriber subscriber) throws IOException {
    var content = new ByteArrayOutputStream();
    new BackupWriter(content, masterKey).writeRecord(subscriber);
    DurableFiles.createDirectories(path);
    DurableFiles.writeFile(
        path.resolve(formatIdentity(subscriber) + "-" + subscriber.getVersion() + ".key"),
        content.toByteArray());
  }

  /** Writes the subscribers that are newer than their files, and deletes superseded files. */
  void updateFiles(List<Subscriber> subscribers) throws IOException {
    DurableFiles.createDirectories(path);
    List<KeyFile> files = listFiles();
    Map<String, KeyFile> newestFiles = selectNewest(files);
    for (Subscriber subscriber : subscribers) {
      KeyFile file = newestFiles.get(formatIdentity(subscriber));
      if (file == null || file.version() < subscriber.getVersion()) {
        writeSubscriber(subscriber);
      }
    }
    for (KeyFile file : files) {
      if (!file.equals(newestFiles.get(file.identity()))) {
        Files.deleteIfExists(file.path());
      }
    }
  }

  /** Adds this directory's files to target, and syncs them. */
  void copyFiles(KeyDirectory target) throws IOException {
    DurableFiles.createDirectories(target.path);
    for (KeyFile file : listFiles()) {
      Files.copy(
          file.path(),
          target.path.resolve(file.path().getFileName()),
          StandardCopyOption.REPLACE_EXISTING);
    }
    DurableFiles.syncDirectoryContents(target.path);
  }

  /**
   * Returns subscribers with their newest key pairs. One that was deleted since, or whose newest
   * file is damaged, gets a key pair that nobody knows, so that a rotation gives access to its
   * files.
   */
  List<Subscriber> updateKeyPairs(List<Subscriber> subscribers) {
    try {
      Map<String, KeyFile> newestFiles = selectNewest(listFiles());
      List<Subscriber> result = new ArrayList<>();
      for (Subscriber subscriber : subscribers) {
        KeyFile file = newestFiles.get(formatIdentity(subscriber));
        Subscriber keySource =
            file == null || file.version() <= subscriber.getVersion() || subscriber.getDeleted()
                ? subscriber
                : readSubscriber(file.path())
                    .filter(newest -> !newest.getDeleted())
                    .orElseGet(() -> Secrets.generateSubscriber(subscriber.getName()));
        result.add(
            subscriber.toBuilder()
                .setAccessKeyId(keySource.getAccessKeyId())
                .setSecretAccessKey(keySource.getSecretAccessKey())
                .build());
      }
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the subscriber keys in " + path + ": " + e, e);
    }
  }

  /** Returns nothing if file is damaged. */
  private Optional<Subscriber> readSubscriber(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return Optional.of(Subscriber.parseFrom(new BackupReader(input, masterKey).readRecord()));
    } catch (IllegalArgumentException e) {
      LOGGER.warn("Cannot use {}, so its subscriber needs a new key: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  private List<KeyFile> listFiles() throws IOException {
    List<KeyFile> files = new ArrayList<>();
    // Files.exists would also return false for a directory that cannot be read.
    if (Files.notExists(path)) {
      return files;
    }
    for (Path file : DurableFiles.listDirectory(path)) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        files.add(new KeyFile(file, name.group(1), Long.parseLong(name.group(2))));
      }
    }
    return files;
  }

  private static Map<String, KeyFile> selectNewest(List<KeyFile> files) {
    return files.stream()
        .collect(
            Collectors.toMap(
                KeyFile::identity,
                file -> file,
                BinaryOperator.maxBy(Comparator.comparingLong(KeyFile::version))));
  }

  /** The creation time distinguishes equal ids of clusters that have used the same directory. */
  private static String formatIdentity(Subscriber subscriber) {
    return subscriber.getSubscriberId() + "-" + Long.toUnsignedString(subscriber.getCreatedAtMs());
  }
}
