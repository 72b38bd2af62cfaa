package io.wimbrel.metadata.backup;

import com.google.common.base.Stopwatch;
import io.grpc.Status;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A directory of backup files, each named after the UTC time at which it was started. */
public record BackupDirectory(Path path) {
  public static final Instant UNKNOWN_START_TIME = Instant.EPOCH;

  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("'metadata-'uuuuMMdd'T'HHmmss.SSS'Z.backup'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final Pattern NAME_PATTERN =
      Pattern.compile("metadata-\\d{8}T\\d{6}\\.\\d{3}Z\\.backup");

  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(100);

  /** Longer than a running backup waits for a leader and its next block. */
  private static final Duration PARTIAL_FILE_EXPIRY = Duration.ofMinutes(2);

  /** Returns the complete backups, oldest first. */
  public List<Path> listBackups() throws IOException {
    return listFiles(NAME_PATTERN.pattern());
  }

  private List<Path> listFiles(String namePattern) throws IOException {
    return DurableFiles.listOptionalDirectory(path).stream()
        .filter(file -> file.getFileName().toString().matches(namePattern))
        .toList();
  }

  /**
   * Called for a cluster that has no hosts yet. If backups exist, its metadata nodes were started
   * on empty disks without a restore. Using it would displace those backups and collect their
   * pieces.
   */
  public void requireNoBackups() {
    try {
      if (!listBackups().isEmpty()) {
        throw Status.FAILED_PRECONDITION
            .withDescription(
                "the cluster is empty, but "
                    + path
                    + " holds backups; run 'wimbrel metadata restore', or move them away to start a new cluster")
            .asRuntimeException();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list backup_directory " + path, e);
    }
  }

  /**
   * Returns the start times of all backups, complete or not, with {@link #UNKNOWN_START_TIME} for a
   * partial file of an older build.
   */
  public List<Instant> listStartTimes() throws IOException {
    // In this order, a backup that completes meanwhile is not missed.
    return Stream.concat(listPartialFiles().stream(), listBackups().stream())
        .map(file -> NAME_PATTERN.matcher(file.getFileName().toString()))
        .map(name -> name.find() ? getStartTime(Path.of(name.group())) : UNKNOWN_START_TIME)
        .toList();
  }

  Path getBackupFile(Instant startTime) {
    return path.resolve(NAME_FORMAT.format(startTime));
  }

  static Instant getStartTime(Path backupFile) {
    return NAME_FORMAT.parse(backupFile.getFileName().toString(), Instant::from);
  }

  /**
   * Returns a name that no other writer uses, and deletes the files of writers that have stopped.
   */
  Path allocatePartialFile(Instant startTime) throws IOException {
    long expiryMs = System.currentTimeMillis() - PARTIAL_FILE_EXPIRY.toMillis();
    for (Path file : listPartialFiles()) {
      if (file.toFile().lastModified() < expiryMs) {
        Files.deleteIfExists(file);
      }
    }
    return path.resolve(
        "backup-%s-%s.partial".formatted(UUID.randomUUID(), NAME_FORMAT.format(startTime)));
  }

  private List<Path> listPartialFiles() throws IOException {
    return listFiles("backup.*\\.partial");
  }

  /**
   * Blocks until no other process is writing a backup, or none has made progress for stallTimeout.
   * The lock only avoids duplicate work, so a paused holder need not stop the others. Closing the
   * result releases it.
   */
  Closeable acquireLock(Duration stallTimeout) throws IOException {
    var channel = FileChannel.open(createLockFile(), StandardOpenOption.WRITE);
    try {
      long writtenBytes = 0;
      var stall = Stopwatch.createStarted();
      while (!tryLock(channel) && stall.elapsed().compareTo(stallTimeout) < 0) {
        Thread.sleep(LOCK_POLL_INTERVAL);
        long newBytes = listPartialFiles().stream().mapToLong(file -> file.toFile().length()).sum();
        if (newBytes != writtenBytes) {
          writtenBytes = newBytes;
          stall.reset().start();
        }
      }
      return channel;
    } catch (InterruptedException e) {
      channel.close();
      Thread.currentThread().interrupt();
      throw new IOException("the wait for the backup lock was interrupted", e);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Returns the empty file that a writer locks. Its modification time is that of its creation. */
  Path createLockFile() throws IOException {
    DurableFiles.createDirectories(path);
    Path file = getLockFile();
    if (!DurableFiles.exists(file)) {
      Files.write(file, new byte[0]);
      // A file that root's manual backup owned would deny the lock to the nodes' user.
      if (Files.getAttribute(file, "unix:uid").equals(0)) {
        Files.setAttribute(
            file, "unix:uid", Files.getAttribute(path, "unix:uid"), LinkOption.NOFOLLOW_LINKS);
      }
    }
    return file;
  }

  /** Identifies the volume by the creation time of its lock file. Empty without that file. */
  Optional<String> findVolumeId() throws IOException {
    return DurableFiles.exists(getLockFile())
        ? Optional.of(Files.getLastModifiedTime(getLockFile()).toString())
        : Optional.empty();
  }

  /** Throws unless {@link #findVolumeId} still returns volumeId. */
  void requireVolume(Optional<String> volumeId) throws IOException {
    if (!volumeId.equals(findVolumeId())) {
      throw new IOException("the volume of " + path + " changed during its use");
    }
  }

  private Path getLockFile() {
    return path.resolve("backup.lock");
  }
}
