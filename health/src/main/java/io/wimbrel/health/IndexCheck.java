package io.wimbrel.health;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Compares a snapshot of the host piece index with the chunk records, by each list's count and an
 * order-independent 64-bit hash. It does not need the shard's lock, and its memory depends only on
 * the host count.
 */
public final class IndexCheck implements AutoCloseable {
  private static final class ListDigest {
    long chunkCount;
    long hashSum;

    void addChunk(int chunkIndex) {
      chunkCount++;
      hashSum += HashCommon.murmurHash3(chunkIndex + 1L);
    }
  }

  /** Collects records of the chunk table, as they were when the check was opened, on one thread. */
  public final class RecordBatch implements AutoCloseable {
    private final Long2ObjectOpenHashMap<ListDigest> digestsByListKey =
        new Long2ObjectOpenHashMap<>();

    private RecordBatch() {}

    public void addRecord(int chunkIndex, ChunkPieces pieces) {
      for (int i = 0; i < pieces.hostIds().length; i++) {
        if (pieces.hostIds()[i] != 0) {
          digestsByListKey
              .computeIfAbsent(pieces.getListKey(i), _ -> new ListDigest())
              .addChunk(chunkIndex);
        }
      }
    }

    /** Adds the records to the check. */
    @Override
    public void close() {
      synchronized (expectedByListKey) {
        for (var entry : digestsByListKey.long2ObjectEntrySet()) {
          ListDigest expected = getExpectedDigest(entry.getLongKey());
          expected.chunkCount += entry.getValue().chunkCount;
          expected.hashSum += entry.getValue().hashSum;
        }
      }
    }
  }

  private final List<IndexRun> runs = new ArrayList<>();
  private final SortedDelta delta;
  private final Long2ObjectOpenHashMap<ListDigest> expectedByListKey =
      new Long2ObjectOpenHashMap<>();

  /** Reopens currentRuns, which then stay readable after a compaction deletes them. */
  IndexCheck(List<IndexRun> currentRuns, SortedDelta sortedDelta) {
    delta = sortedDelta;
    try {
      for (IndexRun run : currentRuns) {
        runs.add(new IndexRun(run));
      }
    } catch (IOException e) {
      close();
      throw new UncheckedIOException(e);
    }
  }

  /** Batches may be filled concurrently. Close all of them before {@link #reportMismatches}. */
  public RecordBatch openBatch() {
    return new RecordBatch();
  }

  /** Reads the whole index, and describes each list that is corrupt or differs from the records. */
  public void reportMismatches(Consumer<String> listener) {
    LongStream indexedKeys =
        LongStream.concat(
            delta.streamListKeys(), runs.stream().flatMapToLong(IndexRun::streamListKeys));
    indexedKeys.forEach(this::getExpectedDigest);
    for (long listKey : expectedByListKey.keySet().longStream().sorted().toArray()) {
      ListDigest expected = getExpectedDigest(listKey);
      String name = "index of " + PieceKind.describeList(listKey);
      try {
        ListDigest indexed = readDigest(listKey);
        if (indexed.chunkCount != expected.chunkCount) {
          listener.accept(
              "%s: lists %d chunks, recounted %d"
                  .formatted(name, indexed.chunkCount, expected.chunkCount));
        } else if (indexed.hashSum != expected.hashSum) {
          listener.accept(name + ": lists other chunks than the chunk table");
        }
      } catch (UncheckedIOException e) {
        listener.accept(name + ": " + e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    IndexRun.closeRuns(runs);
  }

  private ListDigest getExpectedDigest(long listKey) {
    return expectedByListKey.computeIfAbsent(listKey, _ -> new ListDigest());
  }

  private ListDigest readDigest(long listKey) {
    var digest = new ListDigest();
    new ListScan(new ListScan.Source(LongList.of(listKey), runs, delta, _ -> {}), 0)
        .visitChunks(
            _ -> true,
            (chunkIndexes, count) -> {
              for (int i = 0; i < count; i++) {
                digest.addChunk(chunkIndexes[i]);
              }
            });
    return digest;
  }
}
