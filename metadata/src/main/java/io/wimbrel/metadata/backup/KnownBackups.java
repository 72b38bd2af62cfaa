package io.wimbrel.metadata.backup;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The backups in a node's backup_directory, and those on volumes that were mounted there earlier.
 * An unmounted volume looks like an empty directory, so file stores each volume's last listing.
 *
 * @param retention how long after its newest backup an absent volume still counts
 */
public record KnownBackups(BackupDirectory directory, Path file, Duration retention) {
  record Content(Map<String, List<Instant>> startTimesByVolume) {}

  public KnownBackups(NodeContext context) {
    this(
        new BackupDirectory(Path.of(context.config().backupDirectory())),
        context.dataDirectory().resolve("known-backups.json"),
        Duration.ofSeconds(context.config().trashRetentionS()));
  }

  /** Refreshes the listing, and throws if all known backups are on other volumes. */
  void requireMountedVolume(Instant now) throws IOException {
    if (!refreshStartTimes(now).isEmpty() && directory.listStartTimes().isEmpty()) {
      throw new IOException(
          "the backups in %s have disappeared; mount their volume, or run 'wimbrel metadata backup' to use this one"
              .formatted(directory.path()));
    }
  }

  /** Stores the directory's listing, and returns the start times of all known backups. */
  public List<Instant> refreshStartTimes(Instant now) throws IOException {
    Optional<String> volumeId = directory.findVolumeId();
    List<Instant> listed = directory.listStartTimes();
    if (!volumeId.equals(directory.findVolumeId())) {
      throw new IOException("the volume of " + directory.path() + " changed during its listing");
    }
    if (volumeId.isEmpty() && !listed.isEmpty()) {
      directory.createLockFile();
      return refreshStartTimes(now);
    }
    Map<String, List<Instant>> stored =
        DurableFiles.exists(file)
            ? Json.readFile(file, Content.class).startTimesByVolume()
            : Map.of();
    Map<String, List<Instant>> updated = new TreeMap<>(stored);
    updated.values().removeIf(times -> times.stream().allMatch(now.minus(retention)::isAfter));
    volumeId.ifPresent(id -> updated.put(id, listed));
    if (!updated.equals(stored)) {
      DurableFiles.writeFile(file, Json.MAPPER.writeValueAsBytes(new Content(updated)));
    }
    return updated.values().stream().flatMap(List::stream).toList();
  }
}
