package io.wimbrel.health;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Applies host events to a small temporary shard, once per process that holds a large one. An
 * outage is rare, so without this its code would first run uncompiled, on every core at once.
 */
final class JitWarmup {
  private static final int MIN_SHARD_CHUNKS = 1 << 21;
  private static final int CHUNK_COUNT = 5 * ChunkStates.PAGE_SIZE;
  private static final int HOST_COUNT = 400;
  private static final int DIRECTORY_COUNT = 8000;
  private static final int ROUND_COUNT = 30;
  private static final HealthOptions OPTIONS = new HealthOptions(1, 4, 2, 1 << 16, 4096);
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private JitWarmup() {}

  /** Starts the warm-up on a background thread, the first time that chunkCount is large. */
  static void startIfLarge(long chunkCount) {
    if (chunkCount >= MIN_SHARD_CHUNKS && !STARTED.get() && !STARTED.getAndSet(true)) {
      Thread.ofPlatform()
          .daemon()
          .name("health-warmup")
          .uncaughtExceptionHandler(JitWarmup::logFailure)
          .start(JitWarmup::runWarmup);
    }
  }

  /** Returns the number of chunks that the warm-up's refills selected. */
  static long runWarmup() {
    try {
      Path directory = Files.createTempDirectory("wimbrel-warmup-");
      try (var health = ShardHealth.createEmpty(directory, OPTIONS)) {
        setHostsOnline(health, 1, HOST_COUNT, true);
        health.loadInBulk(() -> loadChunks(health));
        for (int index = 0; index < CHUNK_COUNT; index += 40) {
          health.updateChunk(index, generatePieces(index), generatePieces(~index));
        }
        return IntStream.rangeClosed(1, ROUND_COUNT).map(hostId -> runRound(health, hostId)).sum();
      } finally {
        // Opening an empty index deletes the runs.
        new HostPieceIndex(directory, 1).close();
        Files.delete(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void logFailure(Thread thread, Throwable error) {
    System.getLogger(JitWarmup.class.getName())
        .log(
            System.Logger.Level.WARNING,
            thread.getName() + " failed; the first host events will be slower",
            error);
  }

  private static int runRound(ShardHealth health, int firstHostId) {
    // Every task of a large shard but the first starts its cursors within a block, as this does.
    health.listHostChunks(firstHostId, CHUNK_COUNT / 2, 1);
    // The directory heap is empty here, as it is before any chunk needs repair.
    for (int hostId = firstHostId; hostId <= HOST_COUNT; hostId += ROUND_COUNT) {
      setHostsOnline(health, hostId, 1, false);
      setHostsOnline(health, hostId, 1, true);
    }
    int selectedCount = 0;
    for (int hostCount : new int[] {1, HOST_COUNT / 3}) {
      setHostsOnline(health, firstHostId, hostCount, false);
      selectedCount += health.popWorstChunks(1000, OPTIONS.repairThreshold()).size();
      health.clearMarks();
      setHostsOnline(health, firstHostId, hostCount, true);
    }
    return selectedCount;
  }

  private static void loadChunks(ShardHealth health) {
    var random = new SplittableRandom(0);
    for (int index = 0; index < DIRECTORY_COUNT; index++) {
      health.addDirectory(index, random.nextInt(ShardHealth.ROOT, index));
    }
    int fileCount = 0;
    for (int index = 0; index < CHUNK_COUNT; index++) {
      if (index == 0 || random.nextInt(8) == 0) {
        health.addFile(fileCount++, random.nextInt(DIRECTORY_COUNT));
      }
      health.addChunk(index, fileCount - 1, generatePieces(index));
    }
  }

  private static ChunkPieces generatePieces(int seed) {
    int step = HOST_COUNT / OPTIONS.totalPieces();
    var random = new SplittableRandom(seed);
    int[] hostIds = new int[OPTIONS.totalPieces()];
    for (int i = random.nextInt(2); i < hostIds.length; i++) {
      hostIds[i] = 1 + i * step + random.nextInt(step);
    }
    return new ChunkPieces(hostIds, 0, 0);
  }

  private static void setHostsOnline(
      ShardHealth health, int firstHostId, int hostCount, boolean online) {
    health.updateHosts(
        IntStream.range(firstHostId, firstHostId + hostCount)
            .mapToObj(hostId -> new HostState(hostId, online, false, false))
            .toList());
  }
}
