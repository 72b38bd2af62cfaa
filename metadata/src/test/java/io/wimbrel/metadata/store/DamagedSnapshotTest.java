package io.wimbrel.metadata.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damages each file of a real RocksDB snapshot. The store must refuse it, or report a lower applied
 * index, for which the replica refuses it, or answer each read exactly or with an error.
 */
class DamagedSnapshotTest {
  private static final int APPLIED_INDEX = 2;
  private static final int FILE_COUNT = 3;
  private static final int OFFSET_COUNT = 4;
  private static final List<byte[]> KEYS =
      IntStream.range(0, 500).mapToObj(Ints::toByteArray).toList();

  @TempDir Path directory;
  private int storeCount;
  private int rejectedCount;
  private int readErrorCount;

  @Test
  void readsIntactSnapshot() throws IOException {
    checkSnapshot(saveSnapshot());

    assertThat(rejectedCount + readErrorCount).isZero();
  }

  @Test
  void detectsFlippedBit() throws IOException {
    damageEachFile((content, offset) -> {
      content[offset] ^= 1;
      return content;
    });

    assertThat(rejectedCount).isPositive();
    assertThat(readErrorCount).isPositive();
  }

  @Test
  void detectsTruncation() throws IOException {
    damageEachFile(Arrays::copyOf);

    assertThat(rejectedCount).isPositive();
  }

  /** Each case needs a new snapshot, because the process's block cache would hide the damage. */
  private void damageEachFile(BiFunction<byte[], Integer, byte[]> damage) throws IOException {
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      for (int step = 1; step <= OFFSET_COUNT; step++) {
        Path snapshot = saveSnapshot();
        List<Path> files =
            DurableFiles.listDirectory(snapshot).stream()
                .filter(file -> file.getFileName().toString().matches("MANIFEST.*|.*sst"))
                .toList();
        assertThat(files).hasSize(FILE_COUNT);
        byte[] content = Files.readAllBytes(files.get(fileIndex));
        Files.write(
            files.get(fileIndex),
            damage.apply(content, (content.length - 1) * step / OFFSET_COUNT));
        checkSnapshot(snapshot);
      }
    }
  }

  /** Every key has an obsolete value in one table file, and its current value in another. */
  private Path saveSnapshot() throws IOException {
    Path source = directory.resolve("source-" + storeCount++);
    try (var store = MetadataStore.open(source, 1)) {
      for (int logIndex = 1; logIndex <= APPLIED_INDEX; logIndex++) {
        StoreBatch batch = store.createBatch();
        for (byte[] key : KEYS) {
          batch.putValue(key, Ints.toByteArray(logIndex));
        }
        batch.commitBatch(logIndex);
        store.saveSnapshot(source.resolve("snapshot-" + logIndex));
      }
    }
    return source.resolve("snapshot-" + APPLIED_INDEX);
  }

  private void checkSnapshot(Path snapshot) {
    try (var store = MetadataStore.open(directory.resolve("store-" + storeCount++), 1)) {
      if (!tryLoadSnapshot(store, snapshot)) {
        rejectedCount++;
        return;
      }
      checkValues(() -> KEYS.stream().map(key -> store.getValue(ReadPurpose.CLIENT, key)).toList());
      checkValues(() -> store.getValues(ReadPurpose.CLIENT, KEYS));
      checkValues(() -> {
        List<byte[]> values = new ArrayList<>();
        store.scanPrefix(ReadPurpose.CLIENT, new byte[0], (_, value) -> values.add(value));
        return values;
      });
    }
  }

  private static boolean tryLoadSnapshot(MetadataStore store, Path snapshot) {
    try {
      store.loadSnapshot(snapshot);
      return store.getAppliedIndex() == APPLIED_INDEX;
    } catch (IOException _) {
      return false;
    }
  }

  private void checkValues(Supplier<List<?>> read) {
    try {
      assertThat(read.get())
          .hasSameSizeAs(KEYS)
          .allMatch(value -> Arrays.equals((byte[]) value, Ints.toByteArray(APPLIED_INDEX)));
    } catch (StoreException _) {
      readErrorCount++;
    }
  }
}
