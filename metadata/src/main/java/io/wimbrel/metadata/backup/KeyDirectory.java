package io.wimbrel.metadata.backup;

import com.google.protobuf.Parser;
import io.wimbrel.metadata.backup.v1.KeyRecords;
import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.IssuedRecords.Counters;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest record of each subscriber and the highest issued ids, stored outside the Raft groups
 * so that a restore can neither revert a revocation nor repeat an id. Each subscriber version is an
 * immutable file, and each node has its own counters, so writers need no lock.
 */
final class KeyDirectory {
  private static final String DIRECTORY = "keys/";
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyDirectory.class);
  private static final Pattern FILE_NAME =
      Pattern.compile(DIRECTORY + "((\\d{1,9})-(\\d{1,18}))-(\\d{1,18})\\.key");

  private static final String COUNTERS_SUFFIX = ".counters";

  /** Hides the latency of a bucket with 60,000 subscribers. */
  private static final int MAX_CONCURRENT_WRITES = 32;

  /** Of two copies of one version, the intact one is the greater. */
  private static final Comparator<Subscriber> RECORD_ORDER =
      Comparator.comparingLong(Subscriber::getVersion)
          .thenComparing(record -> !record.getDeleted());

  private record KeyFile(
      String name, String identity, int subscriberId, long createdAtMs, long version) {}

  private final BackupTarget target;

  KeyDirectory(BackupTarget target) {
    this.target = target;
  }

  /** Returns once subscriber is durable. */
  void writeSubscriber(Subscriber subscriber) throws IOException {
    target.writeRecord(
        DIRECTORY + formatIdentity(subscriber) + "-" + subscriber.getVersion() + ".key",
        subscriber);
  }

  /** Replaces the counters that writerName wrote before. */
  void writeCounters(String writerName, Counters counters) throws IOException {
    target.writeRecord(DIRECTORY + writerName + COUNTERS_SUFFIX, toRecords(counters).build());
  }

  /** Writes the subscribers that are newer than their files, and deletes superseded files. */
  void updateFiles(List<Subscriber> subscribers) throws IOException {
    List<KeyFile> files = listFiles();
    Map<String, KeyFile> newestFiles = selectNewest(files);
    subscribers.stream()
        .filter(subscriber -> {
          KeyFile file = newestFiles.get(formatIdentity(subscriber));
          return file == null || file.version() < subscriber.getVersion();
        })
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_WRITES,
                subscriber -> {
                  try {
                    writeSubscriber(subscriber);
                    return subscriber;
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }))
        .forEach(_ -> {});
    for (KeyFile file : files) {
      if (!file.equals(newestFiles.get(file.identity()))) {
        target.getStore().deleteObject(file.name());
      }
    }
  }

  /**
   * Returns the counters, each subscriber's newest record if its version exceeds knownVersion, and
   * what the target shows of its identity and position. A damaged record reads as a deletion.
   */
  KeyRecords readRecords(long knownVersion) throws IOException {
    BackupPosition position = target.readPosition();
    KeyRecords.Builder records = toRecords(readCounters()).setFoundPosition(position);
    for (KeyFile file : selectNewest(listFiles()).values()) {
      records.setNextSubscriberId(Math.max(records.getNextSubscriberId(), file.subscriberId() + 1));
      if (file.version() > knownVersion) {
        records.addSubscribers(readSubscriber(file));
      }
    }
    if (target.getStore().listObjects(DIRECTORY).isEmpty()) {
      records.setProblem("has no key records");
    } else if (!position.getTargetId().isEmpty() && !target.isOriginal()) {
      records.setProblem("is a copy, which may lack later revocations");
    } else if (!target.readId().equals(position.getTargetId())) {
      records.setProblem("changed while it was read");
    }
    return records.build();
  }

  /** Returns the records of a target that could not be read. */
  static KeyRecords createFailure(@Nullable Object cause) {
    return KeyRecords.newBuilder().setProblem("cannot be read: " + cause).build();
  }

  /** Returns why source may lack revocations of the cluster that recorded expected, or else "". */
  static String findProblem(KeyRecords source, BackupPosition expected) {
    return !source.getProblem().isEmpty() || expected.getTargetId().isEmpty()
        ? source.getProblem()
        : BackupTarget.describeMismatch(source.getFoundPosition(), expected);
  }

  /** Returns issued with the highest counters, and with the later changes of its subscribers. */
  static IssuedRecords mergeRecords(IssuedRecords issued, List<KeyRecords> sources) {
    Counters counters = issued.counters();
    Map<String, Subscriber> newestRecords = new HashMap<>();
    for (KeyRecords source : sources) {
      counters = counters.mergeCounters(toCounters(source));
      for (Subscriber record : source.getSubscribersList()) {
        newestRecords.merge(formatIdentity(record), record, BinaryOperator.maxBy(RECORD_ORDER));
      }
    }
    List<Subscriber> subscribers =
        SubscriberMerge.mergeSubscribers(
            issued.subscribers(),
            subscriber -> newestRecords.getOrDefault(formatIdentity(subscriber), subscriber),
            sources.stream()
                .filter(KeyRecords::hasCompleteVersion)
                .mapToLong(KeyRecords::getCompleteVersion)
                .min());
    return new IssuedRecords(subscribers, counters, issued.backupPosition());
  }

  private Subscriber readSubscriber(KeyFile file) throws IOException {
    return readRecord(file.name(), Subscriber.parser())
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
    for (String file : target.getStore().listObjects(DIRECTORY)) {
      if (file.endsWith(COUNTERS_SUFFIX)) {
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

  /** Returns nothing if file is damaged. */
  private <T> Optional<T> readRecord(String file, Parser<T> parser) throws IOException {
    try {
      return Optional.of(target.readRecord(file, parser));
    } catch (IllegalArgumentException e) {
      LOGGER.warn("Cannot use {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  private List<KeyFile> listFiles() throws IOException {
    List<KeyFile> files = new ArrayList<>();
    for (String file : target.getStore().listObjects(DIRECTORY)) {
      Matcher name = FILE_NAME.matcher(file);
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
