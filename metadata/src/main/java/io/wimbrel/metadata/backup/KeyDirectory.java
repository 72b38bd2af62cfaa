package io.wimbrel.metadata.backup;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.wimbrel.metadata.backup.v1.KeyRecords;
import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.IssuedRecords.Counters;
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
import java.util.HashMap;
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
 * The newest record of each subscriber and the highest issued ids, stored outside the Raft groups
 * so that a restore can neither revert a revocation nor repeat an id. Each subscriber version is an
 * immutable file, and each node has its own counters, so nodes share the directory without a lock.
 */
final class KeyDirectory {
  static final String NAME = "keys";

  private static final Logger LOGGER = LoggerFactory.getLogger(KeyDirectory.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("((\\d{1,9})-(\\d{1,18}))-(\\d{1,18})\\.key");

  private static final String COUNTERS_SUFFIX = ".counters";

  /** Of two copies of one version, the intact one is the greater. */
  private static final Comparator<Subscriber> RECORD_ORDER =
      Comparator.comparingLong(Subscriber::getVersion)
          .thenComparing(record -> !record.getDeleted());

  private record KeyFile(
      Path path, String identity, int subscriberId, long createdAtMs, long version) {}

  private final Path path;
  private final byte[] masterKey;

  /** Refers to the subdirectory keys of parentDirectory, which need not exist. */
  KeyDirectory(Path parentDirectory, byte[] masterKey) {
    path = parentDirectory.resolve(NAME);
    this.masterKey = masterKey;
  }

  Path getPath() {
    return path;
  }

  /** Returns once subscriber is synced. */
  void writeSubscriber(Subscriber subscriber) throws IOException {
    writeRecord(formatIdentity(subscriber) + "-" + subscriber.getVersion() + ".key", subscriber);
  }

  /** Syncs the highest of counters and the stored ones, to a file that only writerName replaces. */
  void writeCounters(String writerName, Counters counters) throws IOException {
    writeRecord(
        writerName + COUNTERS_SUFFIX, toRecords(readCounters().mergeCounters(counters)).build());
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
    target.writeCounters("restore", readCounters());
    DurableFiles.syncDirectoryContents(target.path);
  }

  /**
   * Returns the counters, and each subscriber's newest record if its version exceeds knownVersion.
   * A damaged record reads as a deletion.
   */
  KeyRecords readRecords(long knownVersion) {
    try {
      Counters counters = readCounters();
      KeyRecords.Builder records = toRecords(counters);
      for (KeyFile file : selectNewest(listFiles()).values()) {
        records.setNextSubscriberId(
            Math.max(records.getNextSubscriberId(), file.subscriberId() + 1));
        if (file.version() > knownVersion) {
          records.addSubscribers(readSubscriber(file));
        }
      }
      return records.build();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the subscriber keys in " + path + ": " + e, e);
    }
  }

  /**
   * Returns issued with the highest counters and newest key pairs of sources. A subscriber that was
   * deleted since gets a key pair that nobody knows, so that a rotation gives access to its files.
   */
  static IssuedRecords mergeRecords(IssuedRecords issued, List<KeyRecords> sources) {
    Counters counters = issued.counters();
    Map<String, Subscriber> newestRecords = new HashMap<>();
    for (KeyRecords source : sources) {
      counters = counters.mergeCounters(toCounters(source));
      for (Subscriber record : source.getSubscribersList()) {
        newestRecords.merge(formatIdentity(record), record, BinaryOperator.maxBy(RECORD_ORDER));
      }
    }
    List<Subscriber> subscribers = new ArrayList<>();
    for (Subscriber subscriber : issued.subscribers()) {
      Subscriber newest = newestRecords.get(formatIdentity(subscriber));
      if (newest == null || subscriber.getDeleted()) {
        subscribers.add(subscriber);
        continue;
      }
      Subscriber keySource =
          newest.getDeleted() ? Secrets.generateSubscriber(subscriber.getName()) : newest;
      subscribers.add(
          subscriber.toBuilder()
              .setAccessKeyId(keySource.getAccessKeyId())
              .setSecretAccessKey(keySource.getSecretAccessKey())
              .build());
    }
    return new IssuedRecords(subscribers, counters);
  }

  private Subscriber readSubscriber(KeyFile file) throws IOException {
    return readRecord(file.path(), Subscriber.parser())
        .orElseGet(() ->
            Subscriber.newBuilder()
                .setSubscriberId(file.subscriberId())
                .setCreatedAtMs(file.createdAtMs())
                .setVersion(file.version())
                .setDeleted(true)
                .build());
  }

  Counters readCounters() throws IOException {
    Counters counters = Counters.ZERO;
    for (Path file : DurableFiles.listOptionalDirectory(path)) {
      if (file.toString().endsWith(COUNTERS_SUFFIX)) {
        KeyRecords stored =
            readRecord(file, KeyRecords.parser()).orElse(KeyRecords.getDefaultInstance());
        counters = counters.mergeCounters(toCounters(stored));
      }
    }
    return counters;
  }

  private static Counters toCounters(KeyRecords records) {
    return new Counters(
        records.getNextHostId(), records.getNextSubscriberId(), records.getLogIndex());
  }

  private static KeyRecords.Builder toRecords(Counters counters) {
    return KeyRecords.newBuilder()
        .setNextHostId(counters.nextHostId())
        .setNextSubscriberId(counters.nextSubscriberId())
        .setLogIndex(counters.logIndex());
  }

  private void writeRecord(String fileName, Message record) throws IOException {
    var content = new ByteArrayOutputStream();
    new BackupWriter(content, masterKey).writeRecord(record);
    DurableFiles.createDirectories(path);
    DurableFiles.writeFile(path.resolve(fileName), content.toByteArray());
  }

  /** Returns nothing if file is damaged. */
  private <T> Optional<T> readRecord(Path file, Parser<T> parser) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return Optional.of(parser.parseFrom(new BackupReader(input, masterKey).readRecord()));
    } catch (IllegalArgumentException e) {
      LOGGER.warn("Cannot use {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  private List<KeyFile> listFiles() throws IOException {
    List<KeyFile> files = new ArrayList<>();
    for (Path file : DurableFiles.listOptionalDirectory(path)) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        files.add(
            new KeyFile(
                file,
                name.group(1),
                Integer.parseInt(name.group(2)),
                Long.parseLong(name.group(3)),
                Long.parseLong(name.group(4))));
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
