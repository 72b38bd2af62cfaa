package io.wimbrel.metadata.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import io.wimbrel.metadata.store.MetadataStore;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Stores each command under its log index, which is also the command's result. */
final class ListStateMachine implements ReplicatedStateMachine<Long>, AutoCloseable {
  final AtomicInteger loadedSnapshotCount = new AtomicInteger();
  volatile boolean applyFails;
  volatile @Nullable Exception snapshotError;
  private final MetadataStore store;

  ListStateMachine(Path directory) {
    store = MetadataStore.open(directory, 1);
  }

  List<String> listValues() {
    List<String> values = new ArrayList<>();
    store.scanPrefix(
        ReadPurpose.CLIENT, new byte[0], (_, value) -> values.add(new String(value, UTF_8)));
    return values;
  }

  @Override
  public long getAppliedIndex() {
    return store.getAppliedIndex();
  }

  @Override
  public List<Long> applyEntries(List<Entry> entries) {
    if (applyFails) {
      throw new UncheckedIOException(new IOException("injected write error"));
    }
    StoreBatch batch = store.createBatch();
    for (Entry entry : entries) {
      assertThat(entry.logIndex()).isGreaterThan(getAppliedIndex());
      batch.putValue(
          Longs.toByteArray(entry.logIndex()),
          UTF_8.decode(entry.command()).toString().strip().getBytes(UTF_8));
    }
    batch.commitBatch(entries.getLast().logIndex());
    return entries.stream().map(Entry::logIndex).toList();
  }

  @Override
  public void saveSnapshot(Path directory) throws IOException {
    Exception error = snapshotError;
    if (error != null) {
      Throwables.throwIfUnchecked(error);
      throw new IOException(error);
    }
    store.saveSnapshot(directory);
  }

  @Override
  public void loadSnapshot(Path directory) throws IOException {
    store.loadSnapshot(directory);
    loadedSnapshotCount.incrementAndGet();
  }

  @Override
  public void markRestored(long logIndex) {
    store.createBatch().commitBatch(logIndex);
  }

  @Override
  public void startLeading(long term) {}

  @Override
  public void stopLeading() {}

  @Override
  public void close() {
    store.close();
  }
}
