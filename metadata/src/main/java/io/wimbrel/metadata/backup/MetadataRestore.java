package io.wimbrel.metadata.backup;

import com.google.common.collect.Comparators;
import io.wimbrel.metadata.backup.v1.BackupManifest;
import io.wimbrel.metadata.backup.v1.KeyRecords;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.raft.RaftRuntime;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Restores a full backup, and the segments that continue it, into the empty data directory of a
 * stopped metadata node. It only reads the target.
 */
public final class MetadataRestore {
  private static final String SEED_KEYS_FILE = "key-records";
  private static final Duration COUNTERS_TIMEOUT = Duration.ofSeconds(20);

  /** A target whose last write is older needs the time at which the cluster stopped. */
  private static final Duration MAX_TARGET_AGE = Duration.ofMinutes(15);

  /** A running cluster writes its clock to the target within this time. */
  private static final Duration MAX_CLOCK_LAG = Duration.ofMinutes(1);

  /**
   * What to restore.
   *
   * @param source a backup file, or a directory or S3 location; null for backup_directory
   * @param until null for the latest state
   * @param allowRevokedKeys whether to proceed if the record of revocations cannot be verified
   * @param requiredKeyTime that record must be complete at least up to this time
   */
  public record Request(
      @Nullable String source,
      @Nullable Instant until,
      boolean allowRevokedKeys,
      Instant requiredKeyTime) {
    /** Creates the request for a cluster that may have run until now. */
    public Request(@Nullable String source, @Nullable Instant until, boolean allowRevokedKeys) {
      this(source, until, allowRevokedKeys, Instant.now().minus(MAX_TARGET_AGE));
    }

    /** Returns the request for a cluster whose last metadata node stopped at stopTime. */
    public Request withStopTime(Instant stopTime) {
      return new Request(source, until, allowRevokedKeys, stopTime.minus(MAX_CLOCK_LAG));
    }
  }

  /**
   * A finished restore.
   *
   * @param reachedTime every write that was acknowledged before it is restored
   * @param trashExpired files that were deleted after reachedTime may have lost their pieces
   */
  public record Result(String backup, Instant reachedTime, boolean trashExpired) {}

  private final ClusterConfig config;
  private final Request request;
  private final Instant until;
  private final BackupTarget source;
  private final BackupTarget configured;
  private final Path staging;

  /** The earliest restorable time of the targets whose keys were read. */
  private Instant advancedTime = Instant.EPOCH;

  private MetadataRestore(
      ClusterConfig config,
      Request request,
      BackupTarget source,
      BackupTarget configured,
      Path staging) {
    this.config = config;
    this.request = request;
    until = Objects.requireNonNullElse(request.until(), Instant.MAX);
    this.source = source;
    this.configured = configured;
    this.staging = staging;
  }

  /**
   * The node sees the files only once all of them have been authenticated. Throws
   * IllegalArgumentException for a request, backup or directory that cannot be used.
   */
  public static Result restoreBackup(
      Request request, Path dataDirectory, ClusterConfig config, MasterKeyRing masterKeys)
      throws IOException {
    Path raftDirectory = RaftRuntime.getRaftDirectory(dataDirectory);
    if (DurableFiles.exists(raftDirectory)) {
      throw new IllegalArgumentException(
          dataDirectory + " already holds metadata; restore needs an empty data directory");
    }
    String location = Objects.requireNonNullElse(request.source(), config.backupDirectory());
    Optional<Path> file =
        Optional.of(Path.of(location).toAbsolutePath()).filter(Files::isRegularFile);
    if (file.isPresent() && request.until() != null) {
      throw new IllegalArgumentException(
          "--until needs a directory or bucket, but BACKUP was the file " + location);
    }
    Path staging = dataDirectory.resolve("restore-staging");
    DurableFiles.deleteTree(staging);
    try (var source =
            BackupTarget.openTarget(
                file.map(path -> path.resolveSibling("").toString()).orElse(location),
                config,
                masterKeys);
        var configured = BackupTarget.openTarget(config.backupDirectory(), config, masterKeys)) {
      var restore = new MetadataRestore(config, request, source, configured, staging);
      Result result =
          file.isPresent()
              ? restore.restoreFrom(file.get().getFileName().toString(), null).orElseThrow()
              : restore.restoreLatest();
      RevocationBackup.restoreRevocations(source, configured, dataDirectory);
      DurableFiles.renamePath(RaftRuntime.getRaftDirectory(staging), raftDirectory);
      return result;
    } catch (MissingKeyException e) {
      throw new IllegalArgumentException(
          e.getMessage() + "; copy the saved file to " + config.credentialsDirectory(), e);
    } finally {
      DurableFiles.deleteTree(staging);
    }
  }

  /** Uses the backup that reaches the latest time, among those that were complete by until. */
  private Result restoreLatest() throws IOException {
    List<Instant> backups = source.listBackups();
    if (backups.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no backup at " + source.getStore().getLocation());
    }
    List<SegmentName> segments = source.listSegments();
    List<RestorePlan> plans = new ArrayList<>();
    for (Instant startTime : backups.reversed()) {
      if (!startTime.isAfter(until)) {
        plans.add(RestorePlan.createPlan(source, startTime, segments, until));
      }
    }
    plans.sort(Comparator.comparing(RestorePlan::getReachedTime).reversed());
    long lastActivityMs =
        segments.stream()
            .mapToLong(SegmentName::firstCutMs)
            .reduce(backups.getLast().toEpochMilli(), Math::max);
    Instant earliestTime =
        Comparators.max(
            source.readEarliestTime(),
            Instant.ofEpochMilli(lastActivityMs).minusSeconds(config.trashRetentionS()));
    for (RestorePlan plan : plans) {
      if (request.until() != null && plan.getReachedTime().isBefore(earliestTime)) {
        throw new IllegalArgumentException(
            "--until %s reaches only %s, but the earliest restorable time is %s, because older trash has been deleted"
                .formatted(until, plan.getReachedTime(), earliestTime));
      }
      Optional<Result> result = restoreFrom(BackupTarget.getBackupName(plan.startTime()), plan);
      if (result.isPresent()) {
        return result.get();
      }
    }
    throw new IllegalArgumentException(
        "--until %s is before the earliest restorable time, the end of the backup that started at %s"
            .formatted(until, backups.getFirst()));
  }

  /** Returns nothing if the backup has writes from after until. Without a plan it uses no logs. */
  private Optional<Result> restoreFrom(String name, @Nullable RestorePlan plan) throws IOException {
    String backup = source.getStore().getLocation() + name;
    try {
      BackupManifest manifest = source.readRecord(name, BackupManifest.parser());
      Instant reachedTime =
          plan == null ? Instant.ofEpochMilli(manifest.getCreatedAtMs()) : plan.getReachedTime();
      List<KeyRecords> keys = readKeys(manifest, reachedTime);
      DurableFiles.deleteTree(staging);
      if (source
          .readRecords(name, reader -> BackupUnpacker.unpackBackup(reader, staging, config))
          .isAfter(until)) {
        return Optional.empty();
      }
      int shardCount;
      try (var replay = new LogReplay(staging, config)) {
        if (plan != null) {
          replay.applySegments(
              source, plan.segments(), manifest.getPosition().getLastCut(), plan.end());
        }
        shardCount = replay.saveSeeds(reachedTime);
      }
      finishSeeds(
          shardCount,
          keys,
          Math.max(manifest.getStartVersion(), plan == null ? 0 : plan.end().getCompleteVersion()));
      return Optional.of(
          new Result(
              backup,
              reachedTime,
              reachedTime.isBefore(advancedTime)
                  || reachedTime.plusSeconds(config.trashRetentionS()).isBefore(Instant.now())));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot restore " + backup + ": " + e.getMessage(), e);
    }
  }

  /**
   * Returns the key records beside the backup and in backup_directory, if either is verified and
   * current. See journal/stale-backup-targets.md.
   */
  private List<KeyRecords> readKeys(BackupManifest manifest, Instant reachedTime)
      throws IOException {
    Instant keyTime = reachedTime;
    BackupPosition expected = manifest.getPosition();
    List<KeyRecords> keys = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    boolean sameLocation =
        source.getStore().getLocation().equals(configured.getStore().getLocation());
    for (BackupTarget target : sameLocation ? List.of(source) : List.of(source, configured)) {
      // The backup has every subscriber record up to the cut that precedes it.
      KeyRecords records;
      try {
        records = new KeyDirectory(target).readRecords(expected.getLastCut().getCompleteVersion());
        advancedTime = Comparators.max(advancedTime, target.readEarliestTime());
      } catch (IOException e) {
        records = KeyDirectory.createFailure(e);
      }
      keys.add(records);
      // A target keeps its backups when it gets a new identity.
      boolean holdsBackup = target == source && !records.getFoundPosition().getTargetId().isEmpty();
      String problem =
          KeyDirectory.findProblem(
              records, holdsBackup ? BackupPosition.getDefaultInstance() : expected);
      if (problem.isEmpty()) {
        // KeyWriter raises the log index to the clock after it has written the subscribers.
        keyTime =
            Comparators.max(keyTime, Instant.EPOCH.plus(records.getLogIndex(), ChronoUnit.MICROS));
      } else {
        problems.add(target.getStore().getLocation() + " " + problem);
      }
    }
    if (problems.size() == keys.size()
        && !request.allowRevokedKeys()
        && manifest.getFeatureLevel() >= FeatureLevels.LEVEL_2) {
      throw new IllegalArgumentException(
          "revoked keys could become valid again, because %s; mount the cluster's backup target, or, if it is lost, pass --allow-revoked-keys"
              .formatted(String.join(", and ", problems)));
    }
    if (keyTime.isBefore(request.requiredKeyTime()) && !request.allowRevokedKeys()) {
      throw new IllegalArgumentException(
          "revoked keys could become valid again, because the backup target ends at %s. If the last metadata node stopped then, pass --stopped-at with that time. Otherwise the target was rolled back or replaced: mount the current one, or pass --allow-revoked-keys"
              .formatted(keyTime));
    }
    return keys;
  }

  private void finishSeeds(int shardCount, List<KeyRecords> keys, long completeVersion)
      throws IOException {
    // Parsing concatenated messages would keep only the last counters.
    var content = new ByteArrayOutputStream();
    for (KeyRecords records : keys) {
      records.toBuilder().setCompleteVersion(completeVersion).build().writeDelimitedTo(content);
    }
    DurableFiles.writeFile(getSeedKeysFile(staging), content.toByteArray());
    long issuedIndex = keys.stream().mapToLong(KeyRecords::getLogIndex).max().orElseThrow();
    for (int groupIndex = 0; groupIndex <= shardCount; groupIndex++) {
      RaftRuntime.writeSeedIndexFloor(staging, groupIndex, issuedIndex);
      DurableFiles.syncDirectoryContents(RaftRuntime.getSeedDirectory(staging, groupIndex));
    }
  }

  /** Returns the key records that accompany the restored cluster group until it is created. */
  static List<KeyRecords> readSeedKeys(Path dataDirectory) {
    try (InputStream input = Files.newInputStream(getSeedKeysFile(dataDirectory))) {
      List<KeyRecords> keys = new ArrayList<>();
      for (KeyRecords records; (records = KeyRecords.parseDelimitedFrom(input)) != null; ) {
        keys.add(records);
      }
      return keys;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the restored key records: " + e, e);
    }
  }

  private static Path getSeedKeysFile(Path dataDirectory) {
    return RaftRuntime.getSeedDirectory(dataDirectory, MetadataGroups.CLUSTER_GROUP_INDEX)
        .resolve(SEED_KEYS_FILE);
  }

  /** Returns the highest log index that backup_directory records, or 0 if it cannot be read. */
  public static long readIssuedLogIndex(NodeContext context) {
    try (var target = BackupTarget.openTarget(context)) {
      return TargetCalls.callWithTimeout(COUNTERS_TIMEOUT, new KeyDirectory(target)::readCounters)
          .logIndex();
    } catch (IOException _) {
      return 0;
    }
  }
}
