package io.wimbrel.benchmarks.disk;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.host.store.PieceWrite;
import io.wimbrel.host.store.RankedQueue;
import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.testkit.disk.StoreContents;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Client writes, one at a time, during audits, a collection pass of every shard and the compaction
 * that follows. The pass deletes every third of the oldest 10% of the pieces.
 */
final class DiskWorkload {
  private static final int REQUEST_PIECE_COUNT = 512;
  private static final int MAX_WRITE_PAUSE_MS = 160;
  private static final Duration AUDIT_INTERVAL = Duration.ofSeconds(6);
  private static final int AUDIT_BYTES = 64 << 10;

  private final int initialPieceCount;
  private final HardDiskModel disk;
  private int nextChunkId;

  DiskWorkload(int initialPieceCount, HardDiskModel disk) {
    this.initialPieceCount = initialPieceCount;
    this.disk = disk;
    nextChunkId = initialPieceCount;
  }

  DiskBenchmark.Maintenance runWorkload(PieceStore store, Duration duration) {
    long initialBusyNanos = disk.getBusyNanos();
    long startNanos = System.nanoTime();
    var diskNanos = new LongSummaryStatistics();
    List<Long> latenciesNanos = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      var audits = CompletableFuture.runAsync(() -> runAudits(store, duration), threads);
      var collection = CompletableFuture.supplyAsync(() -> collectGarbage(store), threads);
      var collectionEndNanos = collection.thenApply(_ -> System.nanoTime());
      do {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_WRITE_PAUSE_MS)));
        ByteBuffer payload = createPayload(nextChunkId);
        var status = new CompletableFuture<Frame.Type>();
        var endBusyNanos = status.thenApply(_ -> disk.getBusyNanos());
        long busyNanos = disk.getBusyNanos();
        long submitNanos = System.nanoTime();
        store.writePiece(
            new PieceWrite(
                openHost(store),
                SyntheticLog.toKey(nextChunkId++),
                SyntheticLog.EPOCH,
                payload,
                RankedQueue.CLIENT_RANK,
                /* uncached= */ false,
                /* routine= */ false,
                status::complete));
        diskNanos.accept(endBusyNanos.join() - busyNanos);
        latenciesNanos.add(System.nanoTime() - submitNanos);
      } while (System.nanoTime() - startNanos < duration.toNanos() || !collection.isDone());
      audits.join();
      // The fastest write had the disk to itself. All other disk time counts as maintenance.
      long writeNanos = diskNanos.getMin();
      long maintenanceNanos =
          disk.getBusyNanos() - initialBusyNanos - writeNanos * diskNanos.getCount();
      return new DiskBenchmark.Maintenance(
          collection.join(),
          (collectionEndNanos.join() - startNanos) / 1e9,
          100.0 * maintenanceNanos / (System.nanoTime() - startNanos),
          latenciesNanos.size(),
          (diskNanos.getMax() - writeNanos) / 1e6,
          (Quantiles.percentiles().index(99).compute(latenciesNanos) - writeNanos) / 1e6,
          (Collections.max(latenciesNanos) - writeNanos) / 1e6);
    }
  }

  /** Returns whether store lists exactly the expected pieces, and has every written byte. */
  boolean verifyStore(PieceStore store) {
    long[] listedIds =
        IntStream.range(0, SyntheticLog.SHARD_COUNT)
            .boxed()
            .flatMapToLong(shardId -> listChunkIds(store, shardId))
            .sorted()
            .toArray();
    return Arrays.equals(
            listedIds, LongStream.range(0, nextChunkId).filter(id -> !isGarbage(id)).toArray())
        && IntStream.range(initialPieceCount, nextChunkId)
            .allMatch(
                id -> createPayload(id).equals(readPiece(store, id, SyntheticLog.PIECE_BYTES)));
  }

  private boolean isGarbage(long chunkId) {
    return chunkId < initialPieceCount / 10 && chunkId % 3 == 0;
  }

  private int collectGarbage(PieceStore store) {
    int deletedCount = 0;
    HostIndex host = openHost(store);
    for (int shardId = 0; shardId < SyntheticLog.SHARD_COUNT; shardId++) {
      List<PieceKey> garbage =
          listChunkIds(store, shardId)
              .filter(this::isGarbage)
              .mapToObj(SyntheticLog::toKey)
              .toList();
      for (List<PieceKey> keys : Lists.partition(garbage, REQUEST_PIECE_COUNT)) {
        store.changePieces(host, keys, new StateChange.Trash(SyntheticLog.EPOCH + 1, false)).join();
        store.changePieces(host, keys, new StateChange.Expire(3600, false)).join();
        deletedCount +=
            store.changePieces(host, keys, new StateChange.Expire(0, false)).join().size();
      }
    }
    return deletedCount;
  }

  private void runAudits(PieceStore store, Duration duration) {
    for (long count = duration.dividedBy(AUDIT_INTERVAL); count > 0; count--) {
      readPiece(
          store,
          ThreadLocalRandom.current().nextInt(initialPieceCount / 10, initialPieceCount),
          AUDIT_BYTES);
      Uninterruptibles.sleepUninterruptibly(AUDIT_INTERVAL);
    }
  }

  private static HostIndex openHost(PieceStore store) {
    return store.openHost(SyntheticLog.DISK_ID, Long.MAX_VALUE);
  }

  private static ByteBuffer createPayload(int chunkId) {
    byte[] payload = new byte[SyntheticLog.PIECE_BYTES];
    new SplittableRandom(chunkId).nextBytes(payload);
    return ByteBuffer.wrap(payload);
  }

  private static LongStream listChunkIds(PieceStore store, int shardId) {
    return StoreContents.listPieces(openHost(store), shardId).stream()
        .mapToLong(InventoryEntry::chunkId);
  }

  private static ByteBuffer readPiece(PieceStore store, int chunkId, int length) {
    return ByteBuffer.wrap(
        StoreContents.readPiece(store, openHost(store), SyntheticLog.toKey(chunkId), length));
  }
}
