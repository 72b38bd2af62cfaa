package io.wimbrel.metadata.backup;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.PeriodicTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The backups in a node's backup_directory, and those on volumes that were mounted there earlier.
 * An unmounted volume looks like an empty directory, so file stores each volume's last listing.
 *
 * @param retention how long after its newest backup an absent volume still counts
 */
public record KnownBackups(BackupDirectory directory, Path file, Duration retention) {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

  record Content(Map<String, List<Instant>> startTimesByVolume) {}

  private record Listing(List<Instant> startTimes, boolean volumeMounted) {}

  public KnownBackups(NodeContext context) {
    this(
        new BackupDirectory(Path.of(context.config().backupDirectory())),
        context.dataDirectory().resolve("known-backups.json"),
        Duration.ofSeconds(context.config().trashRetentionS()));
  }

  /** Every node needs this, because one that has never seen its volume cannot miss it. */
  public PeriodicTask startRefreshes() {
    return PeriodicTask.start(
        "known-backups",
        REFRESH_INTERVAL,
        () -> {
          try {
            refreshListing(Instant.now());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /**
   * Refreshes the listing, and throws if the newest known backup is on another volume, or if the
   * directory is unused although a volume is known. retention does not limit this check.
   */
  void requireMountedVolume(Instant now) throws IOException {
    if (!refreshListing(now).volumeMounted()) {
      throw new IOException(
          "%s is not the backup volume that was last in use; mount that volume. If it is lost or replaced, run 'wimbrel metadata backup', or, while a group has no leader, delete %s, after which a recovery may revive revoked keys"
              .formatted(directory.path(), file));
    }
  }

  /** Stores the directory's listing, and returns the start times of all known backups. */
  public List<Instant> refreshStartTimes(Instant now) throws IOException {
    return refreshListing(now).startTimes();
  }

  private Listing refreshListing(Instant now) throws IOException {
    Optional<String> volumeId = directory.findVolumeId();
    List<Instant> listed = directory.listStartTimes();
    directory.requireVolume(volumeId);
    Map<String, List<Instant>> stored =
        DurableFiles.exists(file)
            ? Json.readFile(file, Content.class).startTimesByVolume()
            : Map.of();
    // A copied backup must not replace a known volume, whose revocations it lacks.
    if (volumeId.isEmpty()
        && !listed.isEmpty()
        && stored.isEmpty()
        && DurableFiles.exists(directory.path().resolve(KeyDirectory.NAME))) {
      directory.createLockFile();
      return refreshListing(now);
    }
    Map<String, List<Instant>> updated = new TreeMap<>(stored);
    updated.values().removeIf(times -> times.stream().allMatch(now.minus(retention)::isAfter));
    volumeId.ifPresent(id -> updated.put(id, listed));
    List<Instant> startTimes =
        Stream.concat(
                updated.values().stream().flatMap(List::stream),
                volumeId.isEmpty() ? listed.stream() : Stream.empty())
            .toList();
    boolean volumeMounted =
        volumeId.map(id -> hasNewestBackup(id, listed, stored)).orElse(stored.isEmpty());
    if (!volumeMounted) {
      // The absent volume holds revocations, which do not expire with its backups.
      stored.forEach(updated::putIfAbsent);
    }
    if (!updated.equals(stored)) {
      Json.writeFile(file, new Content(updated));
    }
    return new Listing(startTimes, volumeMounted);
  }

  private static boolean hasNewestBackup(
      String volumeId, List<Instant> listed, Map<String, List<Instant>> stored) {
    Instant newestTime = listed.stream().max(Instant::compareTo).orElse(Instant.MIN);
    return stored.entrySet().stream()
        .filter(volume -> !volume.getKey().equals(volumeId))
        .flatMap(volume -> volume.getValue().stream())
        .noneMatch(newestTime::isBefore);
  }
}
