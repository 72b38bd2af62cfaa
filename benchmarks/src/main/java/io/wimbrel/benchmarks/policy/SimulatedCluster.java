package io.wimbrel.benchmarks.policy;

import io.wimbrel.benchmarks.policy.ChurnTrace.HostEvent;
import io.wimbrel.benchmarks.policy.ChurnTrace.Status;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Piece locations, with their actual health and the health that failure detection has revealed. */
final class SimulatedCluster {
  static final int DATA_PIECES = 10;
  static final int SAFE_PIECES = 20;
  static final int REPAIR_THRESHOLD = 25;
  static final int TOTAL_PIECES = 30;
  static final int CHUNKS_PER_FILE = 8;
  static final int FILES_PER_DIRECTORY = 12;

  final HealthCounts actual;
  final HealthCounts detected;
  private final int[][] hostIdsByChunk;
  private final Int2ObjectOpenHashMap<IntSet> chunksByHost = new Int2ObjectOpenHashMap<>();
  private final BitSet removedHosts = new BitSet();
  private final SplittableRandom random;

  /** Places chunks uniformly, with equal shares at each health above the repair threshold. */
  SimulatedCluster(int chunkCount, int hostCount, long seed) {
    random = new SplittableRandom(seed).split();
    actual = new HealthCounts(chunkCount, hostCount);
    detected = new HealthCounts(chunkCount, hostCount);
    hostIdsByChunk = new int[chunkCount][TOTAL_PIECES];
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      placePieces(chunkIndex, random.nextInt(REPAIR_THRESHOLD, TOTAL_PIECES) + 1);
    }
  }

  int getChunkCount() {
    return hostIdsByChunk.length;
  }

  int getFileCount() {
    return Math.ceilDiv(getChunkCount(), CHUNKS_PER_FILE);
  }

  int getDirectoryCount() {
    return Math.ceilDiv(getFileCount(), FILES_PER_DIRECTORY);
  }

  int[] copyHostIds(int chunkIndex) {
    return hostIdsByChunk[chunkIndex].clone();
  }

  IntSet getHostChunks(int hostId) {
    return chunksByHost.computeIfAbsent(hostId, _ -> new IntOpenHashSet());
  }

  boolean needsRepair(int chunkIndex) {
    int health = detected.getHealth(chunkIndex);
    return health >= DATA_PIECES && health <= REPAIR_THRESHOLD;
  }

  void applyEvent(HostEvent event) {
    actual.setOnline(
        event.hostId(), event.status() == Status.ONLINE, getHostChunks(event.hostId()));
    removedHosts.set(event.hostId(), event.status() == Status.REMOVED);
  }

  /** Reveals the host's actual state, and returns whether the detected state changed. */
  boolean detectHost(int hostId) {
    return detected.setOnline(hostId, actual.isOnline(hostId), getHostChunks(hostId));
  }

  /**
   * Uploads those of the first pieceCount pieces that are detected as lost; returns their count.
   */
  int placePieces(int chunkIndex, int pieceCount) {
    int[] hostIds = hostIdsByChunk[chunkIndex];
    int uploadCount = 0;
    for (int i = 0; i < pieceCount; i++) {
      if (!detected.isOnline(hostIds[i])) {
        getHostChunks(hostIds[i]).remove(chunkIndex);
        do {
          hostIds[i] = 1 + random.nextInt(actual.getMaxOnlineHostId());
        } while (!actual.isOnline(hostIds[i]) || !getHostChunks(hostIds[i]).add(chunkIndex));
        uploadCount++;
      }
    }
    actual.setHealth(chunkIndex, actual.getHealth(chunkIndex) + uploadCount);
    detected.setHealth(chunkIndex, detected.getHealth(chunkIndex) + uploadCount);
    return uploadCount;
  }

  /** Counts the chunks that stay unrecoverable even if every offline host returns. */
  long countLostChunks() {
    return IntStream.range(0, getChunkCount())
        .filter(index ->
            actual.getHealth(index) < DATA_PIECES && countStoredPieces(index) < DATA_PIECES)
        .count();
  }

  /** Counts the chunks whose incrementally updated health differs from a recount. */
  long countMismatches() {
    return IntStream.range(0, getChunkCount())
        .filter(index ->
            actual.getHealth(index) != actual.computeHealth(hostIdsByChunk[index])
                || detected.getHealth(index) != detected.computeHealth(hostIdsByChunk[index]))
        .count();
  }

  private long countStoredPieces(int chunkIndex) {
    return Arrays.stream(hostIdsByChunk[chunkIndex])
        .filter(hostId -> hostId != 0 && !removedHosts.get(hostId))
        .count();
  }
}
