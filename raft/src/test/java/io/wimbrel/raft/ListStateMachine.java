package io.wimbrel.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Appends each command to a list; its result is its log index. The state is a text file with the
 * applied index and then one value per line. Like RocksDB's, it still loads after a truncation.
 */
final class ListStateMachine implements ReplicatedStateMachine<Long>, AutoCloseable {
  private static final String FILE_NAME = "MANIFEST";

  final AtomicInteger loadedSnapshotCount = new AtomicInteger();
  volatile Runnable restoreAction = () -> {};
  volatile boolean applyFails;
  volatile boolean snapshotCorrupt;
  volatile boolean corruptionFound;
  volatile Duration verificationDelay = Duration.ZERO;
  volatile @Nullable Exception snapshotError;
  private final Path stateDirectory;
  private final List<String> values = new ArrayList<>();
  private volatile long appliedIndex;

  ListStateMachine(Path directory) {
    stateDirectory = directory;
    try {
      if (Files.exists(Files.createDirectories(directory).resolve(FILE_NAME))) {
        readState(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized List<String> listValues() {
    return List.copyOf(values);
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public synchronized List<Long> applyEntries(List<Entry> entries) {
    if (applyFails) {
      throw new UncheckedIOException(new IOException("injected write error"));
    }
    for (Entry entry : entries) {
      assertThat(entry.logIndex()).isGreaterThan(appliedIndex);
      values.add(UTF_8.decode(entry.command()).toString().strip());
      appliedIndex = entry.logIndex();
    }
    return entries.stream().map(Entry::logIndex).toList();
  }

  @Override
  public void saveSnapshot(Path directory) throws IOException {
    Exception error = snapshotError;
    if (error != null) {
      Throwables.throwIfUnchecked(error);
      throw new IOException(error);
    }
    writeState(directory);
  }

  @Override
  public void loadSnapshot(Path directory) throws IOException {
    readState(directory);
    loadedSnapshotCount.incrementAndGet();
  }

  @Override
  public void verifySnapshot(Path directory, long minAppliedIndex) throws IOException {
    Uninterruptibles.sleepUninterruptibly(verificationDelay);
    if (snapshotCorrupt) {
      corruptionFound = true;
      throw new IOException("injected corruption");
    }
  }

  @Override
  public Optional<String> findCorruption() {
    return corruptionFound ? Optional.of("injected corruption") : Optional.empty();
  }

  @Override
  public void markRestored(long logIndex) {
    restoreAction.run();
    appliedIndex = logIndex;
  }

  @Override
  public void startLeading(long term) {}

  @Override
  public void stopLeading() {}

  @Override
  public void close() {
    try {
      writeState(stateDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void readState(Path directory) throws IOException {
    values.clear();
    values.addAll(Files.readAllLines(directory.resolve(FILE_NAME)));
    appliedIndex = Long.parseLong(values.removeFirst());
  }

  private synchronized void writeState(Path directory) throws IOException {
    Files.write(
        Files.createDirectories(directory).resolve(FILE_NAME),
        Iterables.concat(List.of(Long.toString(appliedIndex)), values));
  }
}
