package io.wimbrel.metadata.store;

import static io.wimbrel.metadata.store.ReadPurpose.CLIENT;
import static io.wimbrel.metadata.store.ReadPurpose.REPAIR;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status.Code;
import org.rocksdb.Status.SubCode;

class MetadataStoreTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] KEY = {1};

  @TempDir Path directory;

  @Test
  void batchScansMatchSortedMap() {
    var random = new Random(1);
    var model = new TreeMap<String, String>();
    try (var store = openStore()) {
      StoreBatch batch = store.createBatch();
      for (int step = 1; step <= 5_000; step++) {
        String key = createHexKey(random, 1);
        if (random.nextInt(3) == 0) {
          model.remove(key);
          batch.deleteKey(HEX.parseHex(key));
        } else {
          model.put(key, HEX.toHexDigits(step));
          batch.putValue(HEX.parseHex(key), HEX.parseHex(model.get(key)));
        }
        if (random.nextInt(20) == 0) {
          batch.commitBatch(step);
        }
        String prefix = createHexKey(random, 0);
        String start = createHexKey(random, 0);
        int limit = 1 + random.nextInt(20);
        List<Map.Entry<String, String>> actual = new ArrayList<>();
        StoreReader.RecordVisitor visitor =
            (recordKey, value) -> {
              actual.add(Map.entry(HEX.formatHex(recordKey), HEX.formatHex(value)));
              return actual.size() < limit;
            };
        batch.scanForward(CLIENT, HEX.parseHex(prefix), HEX.parseHex(start), visitor);
        var range = model.tailMap(start, true);
        var expected = range.entrySet().stream().filter(entry -> entry.getKey().startsWith(prefix));
        assertThat(actual).isEqualTo(expected.limit(limit).toList());
      }
    }
  }

  @Test
  void countsReadsByPurposeAndHidesUncommittedWrites() {
    try (var store = openStore()) {
      StoreBatch batch = store.createBatch();
      batch.putValue(KEY, KEY);
      assertThat(batch.getValues(REPAIR, List.of(KEY, new byte[] {2}))).containsExactly(KEY, null);
      assertThat(store.getValue(CLIENT, KEY)).isNull();
      assertThat(store.getReadCounts()).isEqualTo(Map.of("repair", 2L, "client", 1L));
    }
  }

  @Test
  void loadedSnapshotSurvivesRestartAndKeepsOpenViewsValid() throws IOException {
    Path snapshot = saveSnapshot("new", 9);
    try (var store = openStore()) {
      writeValue(store, "old", 3);
      try (StoreSnapshot view = store.openSnapshot()) {
        store.loadSnapshot(snapshot);
        assertThat(view.getValue(CLIENT, KEY)).asString(UTF_8).isEqualTo("old");
        assertThat(view.getAppliedIndex()).isEqualTo(3);
      }
    }
    DurableFiles.deleteTree(snapshot);
    try (var store = openStore()) {
      assertThat(store.getValue(CLIENT, KEY)).asString(UTF_8).isEqualTo("new");
      assertThat(store.getAppliedIndex()).isEqualTo(9);
    }
  }

  @Test
  void readsContinueWhileSnapshotsLoad() throws IOException {
    Path snapshot = saveSnapshot("value", 9);
    var finished = new AtomicBoolean();
    try (var store = openStore()) {
      writeValue(store, "value", 1);
      var reader =
          CompletableFuture.runAsync(() -> {
            while (!finished.get()) {
              assertThat(store.getValue(CLIENT, KEY)).asString(UTF_8).isEqualTo("value");
            }
          });
      for (int iteration = 0; iteration < 5; iteration++) {
        store.loadSnapshot(snapshot);
      }
      finished.set(true);
      reader.join();
    }
    assertThat(DurableFiles.listDirectory(directory.resolve("store"))).hasSize(1);
  }

  @Test
  void keepsRecordsWhenSnapshotIsIncomplete() throws IOException {
    Path snapshot = saveSnapshot("new", 9);
    for (Path file : DurableFiles.listDirectory(snapshot)) {
      if (file.toString().endsWith(".sst")) {
        Files.delete(file);
      }
    }
    try (var store = openStore()) {
      writeValue(store, "old", 3);
      assertThatThrownBy(() -> store.loadSnapshot(snapshot)).isInstanceOf(IOException.class);
    }
    try (var store = openStore()) {
      assertThat(store.getValue(CLIENT, KEY)).asString(UTF_8).isEqualTo("old");
    }
  }

  @Test
  void upgradesOlderFormatVersionAndRejectsNewerOneAndUseAfterClose() {
    var store = openStore();
    writeValue(store, "value", 1);
    store.close();
    assertThatThrownBy(() -> store.getValue(CLIENT, KEY)).hasMessageContaining("UNAVAILABLE");
    int futureVersion = FeatureLevels.getSupportedLevel() + 1;
    try (var upgraded = MetadataStore.open(directory.resolve("store"), futureVersion)) {
      assertThat(upgraded.getValue(CLIENT, KEY)).asString(UTF_8).isEqualTo("value");
      writeValue(upgraded, "upgraded", 2);
    }
    assertThatThrownBy(this::openStore)
        .hasMessageContaining(
            "has feature level %d, but this build supports at most", futureVersion);
  }

  @ParameterizedTest
  @ValueSource(strings = {"get", "multi-get", "scan", "verify"})
  void everyReadReportsCorruptBlock(String operation) throws IOException {
    Path snapshot = directory.resolve("snapshot");
    byte[] corruptKey = {2};
    try (var store = openStore()) {
      // The first value fills the block that holds the store's header.
      writeValue(store, "a".repeat(10_000), 1);
      StoreBatch batch = store.createBatch();
      batch.putValue(corruptKey, "original".getBytes(UTF_8));
      batch.commitBatch(2);
      store.saveSnapshot(snapshot);
      store.verifySnapshot(snapshot, 2);
    }
    for (Path file : DurableFiles.listDirectory(snapshot)) {
      Files.writeString(
          file, Files.readString(file, ISO_8859_1).replace("original", "modified"), ISO_8859_1);
    }

    try (var store = openStore()) {
      assertThat(store.findCorruption()).isEmpty();
      assertThatThrownBy(
              () -> {
                switch (operation) {
                  case "get" -> store.getValue(CLIENT, corruptKey);
                  case "multi-get" -> store.getValues(CLIENT, List.of(KEY, corruptKey));
                  case "scan" -> store.scanForward(CLIENT, new byte[0], KEY, (_, _) -> true);
                  default -> store.verifySnapshot(snapshot, 2);
                }
              })
          .isInstanceOf(StoreException.class);
      assertThat(store.findCorruption()).get().asString().contains(".sst");
    }
  }

  @Test
  void verificationChangesNoFileAndReportsDamagedManifest() throws IOException {
    Path snapshot = saveSnapshot("value", 7);
    List<Path> files = DurableFiles.listDirectory(snapshot);
    Path manifest =
        files.stream()
            .filter(file -> file.toString().contains("MANIFEST"))
            .findFirst()
            .orElseThrow();
    byte[] content = Files.readAllBytes(manifest);
    byte[] flipped = content.clone();
    flipped[content.length / 2] ^= 1;
    try (var store = openStore()) {
      store.verifySnapshot(snapshot, 7);
      assertThat(DurableFiles.listDirectory(snapshot)).isEqualTo(files);
      assertThatThrownBy(() -> store.verifySnapshot(snapshot, 8))
          .hasMessageContaining("ends before log index 8");

      for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, content.length / 2))) {
        Files.write(manifest, damaged);
        assertThatThrownBy(() -> store.verifySnapshot(snapshot, 7))
            .isInstanceOf(StoreException.class);
      }
      assertThat(store.findCorruption()).isPresent();
    }
  }

  @Test
  void temporaryIoErrorIsClearedOnceEveryBlockIsReadable() throws IOException {
    Path snapshot = saveSnapshot("value", 7);
    try (var store = openStore()) {
      store.loadSnapshot(snapshot);
      Database database = store.retainDatabase();
      var status = new org.rocksdb.Status(Code.IOError, SubCode.None, "Too many open files");
      assertThat(database.recordReadFailure("reading", new RocksDBException(status)))
          .hasMessageContaining("reading");
      database.releaseReference();
      assertThat(store.findCorruption()).isPresent();

      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> store.findCorruption().isEmpty());
    }
  }

  private MetadataStore openStore() {
    return MetadataStore.open(directory.resolve("store"), 1);
  }

  private Path saveSnapshot(String value, long appliedIndex) throws IOException {
    Path snapshot = directory.resolve("snapshot");
    try (var source = MetadataStore.open(directory.resolve("source"), 1)) {
      writeValue(source, value, appliedIndex);
      source.saveSnapshot(snapshot);
    }
    return snapshot;
  }

  private static void writeValue(MetadataStore store, String value, long appliedIndex) {
    StoreBatch batch = store.createBatch();
    batch.putValue(KEY, value.getBytes(UTF_8));
    batch.commitBatch(appliedIndex);
  }

  private static String createHexKey(Random random, int minLength) {
    var key = new StringBuilder();
    for (int remaining = random.nextInt(minLength, 4); remaining > 0; remaining--) {
      key.append(List.of("00", "7f", "80", "ff").get(random.nextInt(4)));
    }
    return key.toString();
  }
}
