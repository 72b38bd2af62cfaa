package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Maps a list key (a host and a piece kind) to the set of chunks with such a piece: immutable
 * host-major runs on disk, plus a bounded delta in memory. The working directory is never synced or
 * read back; only checkpoints survive a restart.
 */
final class HostPieceIndex implements AutoCloseable {
  /** Above this run count a flush waits for compaction. */
  static final int MAX_RUNS = 24;

  /** A run is merged with all newer ones once it is at most this many times their total size. */
  private static final int SIZE_RATIO = 2;

  /**
   * The oldest run is merged sooner, because a host event applies its entries four times as fast.
   */
  private static final int OLDEST_RUN_SIZE_RATIO = 10;

  private static final int BULK_MAX_RUNS = 256;
  private static final int BULK_DELTA_FACTOR = 4;
  private static final String RUN_PREFIX = "health-run-";

  /**
   * With a cold cache, shards that request their lists in turn can compute while the others read.
   */
  private static final Semaphore PREFETCH_PERMITS = new Semaphore(4, true);

  static {
    ReadAhead.prepareCalls();
  }

  private final Path directory;
  private final int deltaCapacity;
  private final LongAdder readBytes = new LongAdder();

  /** Oldest first. */
  private final List<IndexRun> runs = new ArrayList<>();

  private final IndexDelta delta = new IndexDelta();
  private @Nullable Compaction compaction;
  private boolean bulkLoading;
  private long nextRunNumber;
  private long writtenBytes;

  HostPieceIndex(Path directory, int deltaCapacity) {
    this.directory = directory;
    this.deltaCapacity = deltaCapacity;
    if (Files.notExists(directory)) {
      return;
    }
    try (var staleRuns = Files.newDirectoryStream(directory, RUN_PREFIX + "*")) {
      for (Path staleRun : staleRuns) {
        Files.delete(staleRun);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void appendEntry(long listKey, int chunkIndex, boolean tombstone) {
    delta.appendEntry(listKey, chunkIndex << 1 | (tombstone ? 1 : 0));
    if (delta.getEntryCount() >= (bulkLoading ? BULK_DELTA_FACTOR : 1) * deltaCapacity) {
      flushDelta();
    }
  }

  void loadInBulk(Runnable loader) {
    bulkLoading = true;
    try {
      loader.run();
      flushDelta();
      delta.releaseMemory();
      compactAllRuns();
    } finally {
      bulkLoading = false;
    }
  }

  /** Counts the lists' entries in runs, tombstones included, without reading them. */
  long countRunEntries(LongList listKeys) {
    long count = 0;
    for (IndexRun run : runs) {
      count += listKeys.longStream().map(run::countEntries).sum();
    }
    return count;
  }

  /** Prepares complete scans of the lists. The result is valid until the next write. */
  ListScan.Source prefetchLists(LongList listKeys) {
    PREFETCH_PERMITS.acquireUninterruptibly();
    try {
      runs.forEach(run -> run.prefetchLists(listKeys));
    } finally {
      PREFETCH_PERMITS.release();
    }
    return selectLists(listKeys);
  }

  /** Counts the chunks of the lists by reading them. */
  long countChunks(LongList listKeys) {
    return new ListScan(prefetchLists(listKeys), 0).visitChunks(_ -> true, (_, _) -> {});
  }

  IndexCheck openCheck() {
    return new IndexCheck(runs, delta.selectAllLists());
  }

  /**
   * Returns, ascending, the first maxCount chunks of the lists that are at least fromChunkIndex.
   */
  int[] listChunks(LongList listKeys, int fromChunkIndex, int maxCount) {
    var found = new IntArrayList();
    if (fromChunkIndex <= ChunkStates.MAX_CHUNK_INDEX) {
      new ListScan(selectLists(listKeys), Math.max(0, fromChunkIndex))
          .visitChunks(
              _ -> found.size() < maxCount,
              (chunkIndexes, count) -> found.addElements(found.size(), chunkIndexes, 0, count));
    }
    return found.intStream().sorted().limit(maxCount).toArray();
  }

  /** Returns, for each chunk, the number of the lists that contain it. */
  int[] countContainingLists(LongList listKeys, int[] chunkIndexes) {
    var counts = new Int2IntOpenHashMap(chunkIndexes, new int[chunkIndexes.length]);
    var range = Arrays.stream(chunkIndexes).summaryStatistics();
    if (chunkIndexes.length > 0) {
      new ListScan(selectLists(listKeys), range.getMin())
          .visitChunks(
              page -> page <= range.getMax() >>> ChunkStates.PAGE_SHIFT,
              (listed, count) -> {
                for (int i = 0; i < count; i++) {
                  if (counts.containsKey(listed[i])) {
                    counts.addTo(listed[i], 1);
                  }
                }
              });
    }
    return Arrays.stream(chunkIndexes).map(counts::get).toArray();
  }

  IndexStatistics getStatistics() {
    long diskBytes = runs.stream().mapToLong(IndexRun::getByteCount).sum();
    return new IndexStatistics(runs.size(), diskBytes, readBytes.sum(), writtenBytes);
  }

  void writeCheckpoint(CheckpointWriter writer, Path checkpointDirectory) {
    flushDelta();
    writer.writeInts(runs.stream().mapToInt(IndexRun::getDirectoryChecksum).toArray());
    try {
      for (int i = 0; i < runs.size(); i++) {
        Path link = checkpointDirectory.resolve(RUN_PREFIX + i);
        linkRun(link, runs.get(i).getPath(), checkpointDirectory);
        Storage.syncPath(link);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void readCheckpoint(CheckpointReader reader, Path checkpointDirectory) {
    int[] checksums = reader.readInts();
    try {
      for (int i = 0; i < checksums.length; i++) {
        Path source = checkpointDirectory.resolve(RUN_PREFIX + i);
        Path link = allocateRunPath();
        linkRun(link, source, directory);
        runs.add(new IndexRun(link));
        if (runs.getLast().getDirectoryChecksum() != checksums[i]) {
          throw Storage.createCorruptionError(source, "it belongs to another checkpoint");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      if (compaction != null) {
        compaction.cancelMerge();
        compaction = null;
      }
      IndexRun.closeRuns(runs);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates a hard link in linkDirectory, or a copy if source is on another file system. */
  private static void linkRun(Path link, Path source, Path linkDirectory) throws IOException {
    if (Files.getAttribute(source, "unix:dev")
        .equals(Files.getAttribute(linkDirectory, "unix:dev"))) {
      Files.createLink(link, source);
    } else {
      Files.copy(source, link);
    }
  }

  private ListScan.Source selectLists(LongList listKeys) {
    return new ListScan.Source(listKeys, runs, delta.selectLists(listKeys), readBytes::add);
  }

  /** Also creates the directory, so a state that never flushes needs no disk. */
  private Path allocateRunPath() {
    try {
      return Files.createDirectories(directory).resolve(RUN_PREFIX + nextRunNumber++);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flushDelta() {
    if (delta.getEntryCount() > 0) {
      try (var writer = new RunWriter(allocateRunPath())) {
        delta.drainEntries(writer);
        runs.add(writer.finishRun());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }

      writtenBytes += runs.getLast().getByteCount();
    }
    if (!bulkLoading) {
      delta.releaseMemory();
      scheduleCompaction();
    } else if (runs.size() >= BULK_MAX_RUNS) {
      compactAllRuns();
    }
  }

  private void scheduleCompaction() {
    if (compaction != null && !compaction.isDone() && runs.size() <= MAX_RUNS) {
      return;
    }
    finishCompaction();
    int firstInput = runs.size();
    long newerEntryCount = 0;
    for (int i = runs.size() - 1; i >= 0; i--) {
      if (runs.get(i).getEntryCount()
          <= (i == 0 ? OLDEST_RUN_SIZE_RATIO : SIZE_RATIO) * newerEntryCount) {
        firstInput = i;
      }
      newerEntryCount += runs.get(i).getEntryCount();
    }
    startCompaction(firstInput);
  }

  private void compactAllRuns() {
    finishCompaction();
    startCompaction(0);
    finishCompaction();
  }

  private void startCompaction(int firstInput) {
    if (runs.size() - firstInput >= 2) {
      compaction =
          new Compaction(runs.subList(firstInput, runs.size()), allocateRunPath(), firstInput == 0);
    }
  }

  /** Waits for the current compaction, if any, and replaces its inputs with its output. */
  private void finishCompaction() {
    if (compaction == null) {
      return;
    }
    IndexRun output = compaction.awaitOutput();
    List<IndexRun> inputs = compaction.getInputs();
    compaction = null;
    runs.add(runs.indexOf(inputs.getFirst()), output);
    runs.removeAll(inputs);
    writtenBytes += output.getByteCount();
    try {
      for (IndexRun input : inputs) {
        input.close();
        Files.delete(input.getPath());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
