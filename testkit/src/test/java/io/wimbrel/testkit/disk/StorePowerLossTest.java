package io.wimbrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.host.store.StateChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovers the files as a power loss would leave them, at random syncs of a random workload. */
class StorePowerLossTest {
  private static final int KEY_COUNT = 40;

  /** expected omits pendingId, whose request was in progress. */
  private record DiskImage(Path directory, Map<Long, Boolean> expected, long pendingId) {}

  @TempDir private Path directory;
  private final Map<Long, Boolean> acknowledged = new HashMap<>();
  private final List<DiskImage> images = new ArrayList<>();
  private long pendingId = -1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsEveryAcknowledgedChange(long seed) {
    var random = new SplittableRandom(seed);
    var imageRandom = random.split();
    Path source = directory.resolve("source");
    try (var store = new ObservedStore(source)) {
      store.disk.syncListener =
          () -> {
            if (imageRandom.nextInt(8) == 0) {
              saveImage(source, store.disk, imageRandom);
            }
          };
      for (int step = 1; step <= 800; step++) {
        runRequest(store, random.nextInt(KEY_COUNT), random.nextInt(5));
        if (step % 20 == 0) {
          store.restartStore();
        }
      }
    }
    assertThat(source.resolve("0000000001.log")).as("compacted segment").doesNotExist();
    assertThat(source.resolve("0000000001.index")).as("compacted index file").doesNotExist();
    assertThat(images).hasSizeGreaterThan(50);
    for (DiskImage image : images) {
      try (var recovered = new ObservedStore(image.directory)) {
        Map<Long, Boolean> actual = recovered.readPieces();
        actual.remove(image.pendingId);
        assertThat(actual).isEqualTo(image.expected);
      }
    }
  }

  private void runRequest(ObservedStore store, int chunkId, int requestType) {
    Boolean trashed;
    synchronized (this) {
      pendingId = chunkId;
      trashed = acknowledged.remove(pendingId);
    }
    if (trashed == null || requestType == 0) {
      store.writePieces(chunkId, chunkId + 1);
      trashed = false;
    } else if (trashed && requestType <= 2) {
      store.changePieces(new StateChange.Expire(0, false), LongStream.of(chunkId));
      trashed = null;
    } else {
      store.changePieces(
          trashed ? new StateChange.Restore() : new StateChange.Trash(2, false),
          LongStream.of(chunkId));
      trashed = !trashed;
    }
    synchronized (this) {
      if (trashed != null) {
        acknowledged.put(pendingId, trashed);
      }
      pendingId = -1;
    }
  }

  /** Copies the synced bytes of each file, and a random part of the rest with a gap of zeros. */
  private synchronized void saveImage(Path source, FaultyDisk disk, SplittableRandom random) {
    try {
      Path target = Files.createDirectory(directory.resolve("image-" + images.size()));
      try (var files = Files.newDirectoryStream(source, "*.{log,index}")) {
        for (Path file : files) {
          byte[] content = Files.readAllBytes(file);
          int syncedLength = Math.toIntExact(disk.syncedLengths.getOrDefault(file, 0L));
          int[] offsets = random.ints(3, syncedLength, content.length + 1).sorted().toArray();
          Arrays.fill(content, offsets[0], offsets[1], (byte) 0);
          Files.write(
              target.resolve(file.getFileName()),
              Arrays.copyOf(content, random.nextBoolean() ? offsets[2] : content.length));
        }
      }
      images.add(new DiskImage(target, Map.copyOf(acknowledged), pendingId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
