package io.wimbrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.piece.Frame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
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
  private double syncFailureProbability;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsEveryAcknowledgedChange(long seed) {
    Path source = directory.resolve("source");
    runWorkload(source, seed);

    assertThat(source.resolve("0000000001.log")).as("compacted segment").doesNotExist();
    assertThat(source.resolve("0000000001.index")).as("compacted index file").doesNotExist();
    checkImages((actual, expected) -> assertThat(actual).isEqualTo(expected));
  }

  /** A lost index block may lose states, which reconciliation and collection set again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsEveryAcknowledgedPieceAfterFailedSyncs(long seed) {
    syncFailureProbability = 0.05;
    runWorkload(directory.resolve("source"), seed);

    checkImages((actual, expected) -> assertThat(actual.keySet()).containsAll(expected.keySet()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPieceWhoseOverwriteFailedToSyncBeforeRestart(boolean truncationFails) {
    try (var store = new ObservedStore(directory.resolve("source"))) {
      store.disk.truncationFails = truncationFails;
      runRequest(store, 1, 0);
      store.disk.unsyncableFiles = _ -> true;
      assertThat(store.writePiece(1)).isEqualTo(Frame.Type.STORAGE_ERROR);
      store.disk.unsyncableFiles = _ -> false;
      store.restartStore();
      // A state change syncs the index entries that the start has added.
      store.changePieces(new StateChange.Trash(2, false), LongStream.of(1));
      store.changePieces(new StateChange.Restore(), LongStream.of(1));
      saveImage(store.disk, new SplittableRandom(1));
    }

    checkImages((actual, expected) -> assertThat(actual).isEqualTo(expected));
  }

  private void runWorkload(Path source, long seed) {
    var random = new SplittableRandom(seed);
    var diskRandom = random.split();
    try (var store = new ObservedStore(source)) {
      store.disk.syncListener =
          () -> {
            if (diskRandom.nextInt(8) == 0) {
              saveImage(store.disk, diskRandom);
            }
          };
      // A store refuses to start if it cannot sync its directory.
      store.disk.unsyncableFiles =
          path -> !path.equals(source) && diskRandom.nextDouble() < syncFailureProbability;
      for (int step = 1; step <= 800; step++) {
        runRequest(store, random.nextInt(KEY_COUNT), random.nextInt(5));
        if (step % 20 == 0) {
          store.restartStore();
        }
      }
    }
    assertThat(images).hasSizeGreaterThan(50);
  }

  /** Passes the verified pieces of each image, and the expected ones, to assertion. */
  private void checkImages(BiConsumer<Map<Long, Boolean>, Map<Long, Boolean>> assertion) {
    for (DiskImage image : images) {
      try (var recovered = new ObservedStore(image.directory)) {
        Map<Long, Boolean> actual = recovered.readPieces();
        actual.remove(image.pendingId);
        assertion.accept(actual, image.expected);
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
      if (store.writePiece(chunkId) == Frame.Type.OK) {
        trashed = false;
      } else {
        assertThat(syncFailureProbability).as("cause of a failed write").isPositive();
      }
    } else if (trashed && requestType <= 2) {
      changePiece(store, chunkId, new StateChange.Expire(0, false));
      trashed = null;
    } else {
      changePiece(
          store, chunkId, trashed ? new StateChange.Restore() : new StateChange.Trash(2, false));
      trashed = !trashed;
    }
    synchronized (this) {
      if (trashed != null) {
        acknowledged.put(pendingId, trashed);
      }
      pendingId = -1;
    }
  }

  /** A change whose sync failed holds at least until the next start. */
  private void changePiece(ObservedStore store, int chunkId, StateChange change) {
    try {
      store.changePieces(change, LongStream.of(chunkId));
    } catch (CompletionException e) {
      assertThat(syncFailureProbability).as("cause of %s", e).isPositive();
    }
  }

  private synchronized void saveImage(FaultyDisk disk, SplittableRandom random) {
    try {
      Path target = Files.createDirectory(directory.resolve("image-" + images.size()));
      disk.pageCache.saveImage(target, random);
      images.add(new DiskImage(target, Map.copyOf(acknowledged), pendingId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
