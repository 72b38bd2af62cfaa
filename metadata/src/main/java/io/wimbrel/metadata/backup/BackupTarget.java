package io.wimbrel.metadata.backup;

import com.google.common.io.CountingOutputStream;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.StatusRuntimeException;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.metadata.backup.v1.BackupManifest;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.MasterKeyState;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects of a backup target. Those with content have the format of {@link BackupWriter}.
 *
 * <pre>
 * identity              Random bytes. Their fingerprint in the store is the target's id.
 * identity.sealed       A BackupPosition with that id, which exposes a copy of the target.
 * metadata-TIME.backup  A full backup that started at TIME, in UTC.
 * earliest-TIME         Empty. Trash that a moment before TIME needs may have been deleted.
 * logs/                 Log segments; see {@link SegmentName}.
 * keys/                 See {@link KeyDirectory}.
 * </pre>
 *
 * <p>The cluster group records the id and the last segment, which expose an unmounted volume, a
 * copy, and a target that was rolled back. Thread-safe.
 */
public final class BackupTarget implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupTarget.class);
  private static final String IDENTITY = "identity";
  private static final String SEALED_IDENTITY = "identity.sealed";
  private static final TimedNames BACKUPS = new TimedNames("metadata-", ".backup");
  private static final TimedNames EARLIEST_MARKERS = new TimedNames("earliest-", "");

  /** Produces the records of an object. */
  interface RecordWriter {
    void writeRecords(BackupWriter writer) throws IOException;
  }

  /** Consumes the records of an object. */
  interface RecordReader<T> {
    T readRecords(BackupReader reader) throws IOException;
  }

  private record TimedNames(String prefix, String suffix) {
    private static final DateTimeFormatter FORMAT =
        DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    String formatName(Instant time) {
      return prefix + FORMAT.format(time) + suffix;
    }

    List<Instant> listTimes(BackupStore store) throws IOException {
      var pattern = Pattern.compile(prefix + "(\\d{8}T\\d{6}\\.\\d{3}Z)" + Pattern.quote(suffix));
      return store.listObjects("").stream()
          .map(pattern::matcher)
          .filter(Matcher::matches)
          .map(match -> FORMAT.parse(match.group(1), Instant::from))
          .toList();
    }
  }

  private final BackupStore store;
  private final MasterKeyRing masterKeys;

  BackupTarget(BackupStore store, MasterKeyRing masterKeys) {
    this.store = store;
    this.masterKeys = masterKeys;
  }

  public static BackupTarget openTarget(
      String location, ClusterConfig config, MasterKeyRing masterKeys) {
    return new BackupTarget(BackupStore.openStore(location, config), masterKeys);
  }

  /** Opens backup_directory. */
  public static BackupTarget openTarget(NodeContext context) {
    return openTarget(
        context.config().backupDirectory(),
        context.config(),
        MasterKeyRing.open(context, MasterKeyState::getDefaultInstance));
  }

  BackupStore getStore() {
    return store;
  }

  /** Replaces any earlier identity, and returns the new id. */
  String createIdentity() throws IOException {
    store.writeObject(IDENTITY, output -> output.write(Secrets.generateBytes(16)));
    String targetId = store.findFingerprint(IDENTITY).orElseThrow();
    writeRecord(SEALED_IDENTITY, BackupPosition.newBuilder().setTargetId(targetId).build());
    return targetId;
  }

  /** Returns the id, or "" if the target has no identity. */
  String readId() throws IOException {
    return store.findFingerprint(IDENTITY).orElse("");
  }

  /** Returns whether the identity was created here, under this master key, and not copied here. */
  boolean isOriginal() throws IOException {
    try {
      return store.findFingerprint(SEALED_IDENTITY).isPresent()
          && readRecord(SEALED_IDENTITY, BackupPosition.parser()).getTargetId().equals(readId());
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Returns the id and the last segment that the target has. */
  BackupPosition readPosition() throws IOException {
    List<SegmentName> segments = listSegments();
    return BackupPosition.newBuilder()
        .setTargetId(readId())
        .setLastSegment(segments.isEmpty() ? "" : segments.getLast().toString())
        .build();
  }

  /** Throws unless this is the target of expected, and has everything that was shipped up to it. */
  void requirePosition(BackupPosition expected) throws IOException {
    String segment = expected.getLastSegment();
    // Two look-ups usually replace the listing.
    if (readId().equals(expected.getTargetId())
        && (segment.isEmpty() || store.findFingerprint(segment).isPresent())) {
      return;
    }
    String problem = describeMismatch(readPosition(), expected);
    if (!problem.isEmpty()) {
      throw createRefusal(problem);
    }
  }

  IOException createRefusal(String problem) {
    return new IOException(
        "%s %s; mount the cluster's backup target on every metadata node, or, if it is lost or replaced, run 'wimbrel metadata backup --new-target'"
            .formatted(store.getLocation(), problem));
  }

  /** Returns why a target that has found is not the one that reached expected, or else "". */
  static String describeMismatch(BackupPosition found, BackupPosition expected) {
    if (found.getTargetId().isEmpty()) {
      return "has no identity";
    } else if (!found.getTargetId().equals(expected.getTargetId())) {
      return "is another target or a copy: its id is %s instead of %s"
          .formatted(found.getTargetId(), expected.getTargetId());
    }
    return found.getLastSegment().compareTo(expected.getLastSegment()) < 0
        ? "is outdated: it lacks " + expected.getLastSegment()
        : "";
  }

  /** Returns the start times of the complete full backups, oldest first. */
  public List<Instant> listBackups() throws IOException {
    return BACKUPS.listTimes(store);
  }

  static String getBackupName(Instant startTime) {
    return BACKUPS.formatName(startTime);
  }

  /** Returns the last segment before a backup, or "" if it has none or is damaged. */
  String readStartSegment(Instant startTime) throws IOException {
    try {
      return readRecord(getBackupName(startTime), BackupManifest.parser())
          .getPosition()
          .getLastSegment();
    } catch (IllegalArgumentException e) {
      LOGGER.warn("Cannot use {}: {}", getBackupName(startTime), e.getMessage());
      return "";
    }
  }

  List<SegmentName> listSegments() throws IOException {
    return store.listObjects(SegmentName.DIRECTORY).stream()
        .flatMap(name -> SegmentName.parseName(name).stream())
        .toList();
  }

  /** Returns the latest time that {@link #writeEarliestTime} was given, or the epoch. */
  Instant readEarliestTime() throws IOException {
    List<Instant> times = EARLIEST_MARKERS.listTimes(store);
    return times.isEmpty() ? Instant.EPOCH : times.getLast();
  }

  void writeEarliestTime(Instant time) throws IOException {
    store.writeObject(EARLIEST_MARKERS.formatName(time), _ -> {});
    List<Instant> times = EARLIEST_MARKERS.listTimes(store);
    for (Instant earlier : times.subList(0, Math.max(0, times.size() - 1))) {
      store.deleteObject(EARLIEST_MARKERS.formatName(earlier));
    }
  }

  /** Returns the key of version. Later writes use at least that version. */
  MasterKey fetchKey(int version) throws MissingKeyException {
    try {
      Rpcs.await(masterKeys.fetchVersion(version));
      return masterKeys.getKey(version);
    } catch (IllegalArgumentException | StatusRuntimeException e) {
      throw new MissingKeyException(e);
    }
  }

  /**
   * Returns the size of the object. Its key is at least the active one, because content may hold
   * secrets that the holder of an older key must not learn.
   */
  long writeRecords(String name, RecordWriter content) throws IOException {
    fetchKey(masterKeys.getActiveVersion());
    MasterKey masterKey = masterKeys.getKeys().lastEntry().getValue();
    var sizeBytes = new AtomicLong();
    store.writeObject(
        name,
        output -> {
          var counted = new CountingOutputStream(output);
          var writer = new BackupWriter(counted, masterKey);
          content.writeRecords(writer);
          writer.writeEnd();
          sizeBytes.set(counted.getCount());
        });
    return sizeBytes.get();
  }

  void writeRecord(String name, Message record) throws IOException {
    writeRecords(name, writer -> writer.writeRecord(record));
  }

  /** Throws IllegalArgumentException if the object is damaged or has another master key. */
  <T> T readRecords(String name, RecordReader<T> consumer) throws IOException {
    try (InputStream input = store.openObject(name)) {
      return consumer.readRecords(new BackupReader(input, this::fetchKey));
    }
  }

  /** As {@link #readRecords}, for the first record. */
  <T> T readRecord(String name, Parser<T> parser) throws IOException {
    return readRecords(name, reader -> parser.parseFrom(reader.readRecord()));
  }

  @Override
  public void close() {
    store.close();
  }
}
