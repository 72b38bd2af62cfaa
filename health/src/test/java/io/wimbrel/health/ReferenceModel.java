package io.wimbrel.health;

import static io.wimbrel.health.ShardHealth.NO_HEALTH;
import static io.wimbrel.health.ShardHealth.ROOT;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Plain records of a shard, from which every answer is recounted by brute force. */
final class ReferenceModel {
  static final int DATA_PIECES = 3;
  static final int TOTAL_PIECES = 9;
  static final List<List<Integer>> CAP_STEPS =
      List.of(List.of(2, 3, 4, 5, 6, 7, 8, 9), List.of(3, 6, 9), List.of(9));

  static final class Chunk {
    int fileIndex;
    ChunkPieces pieces;
    int[] requiredCaps = new int[CAP_STEPS.size()];
    boolean postponed;
    boolean marked;
    boolean forcedUnavailable;

    Chunk(int fileIndex, ChunkPieces pieces) {
      this.fileIndex = fileIndex;
      this.pieces = pieces;
    }

    boolean hasHost(int hostId) {
      return Arrays.stream(pieces.hostIds()).anyMatch(id -> id == hostId);
    }
  }

  final TreeMap<Integer, Integer> parentByDirectory = new TreeMap<>();
  final TreeMap<Integer, Integer> directoryByFile = new TreeMap<>();
  final TreeMap<Integer, Chunk> chunks = new TreeMap<>();
  final Set<Integer> onlineHosts = new HashSet<>();
  final Set<Integer> quarantinedHosts = new HashSet<>();
  final Set<Integer> drainingHosts = new HashSet<>();
  int repairThreshold = 6;
  int[] attainableCaps = {1, 3, 9};
  boolean movesPostponed;

  Chunk getChunk(int chunkIndex) {
    return requireNonNull(chunks.get(chunkIndex));
  }

  int countLivePieces(Chunk chunk) {
    int count = 0;
    for (int i = 0; i < chunk.pieces.hostIds().length; i++) {
      int hostId = chunk.pieces.hostIds()[i];
      boolean unreadable = (chunk.pieces.unreadableMask() & (1L << i)) != 0;
      boolean verified = (chunk.pieces.verifiedMask() & (1L << i)) != 0;
      if (onlineHosts.contains(hostId)
          && !unreadable
          && (verified || !quarantinedHosts.contains(hostId))) {
        count++;
      }
    }
    return count;
  }

  int getRepairHealth(Chunk chunk) {
    return Math.min(countLivePieces(chunk), TOTAL_PIECES);
  }

  long countChunksAboveCap(int level, int cap) {
    return chunks.values().stream().filter(chunk -> chunk.requiredCaps[level] > cap).count();
  }

  int getAttainableCap(int level) {
    return Math.max(CAP_STEPS.get(level).getFirst(), attainableCaps[level]);
  }

  boolean isMisplaced(Chunk chunk) {
    return IntStream.range(0, CAP_STEPS.size())
        .anyMatch(level -> chunk.requiredCaps[level] > getAttainableCap(level));
  }

  boolean needsMove(Chunk chunk) {
    return isMisplaced(chunk) && !chunk.postponed && !movesPostponed;
  }

  void resumeMoves() {
    movesPostponed = false;
    chunks.values().forEach(chunk -> chunk.postponed = false);
  }

  boolean isUnavailable(Chunk chunk) {
    return chunk.forcedUnavailable || countLivePieces(chunk) < DATA_PIECES;
  }

  boolean needsRepair(Chunk chunk) {
    return !isUnavailable(chunk)
        && (countLivePieces(chunk) <= repairThreshold
            || needsMove(chunk)
            || Arrays.stream(chunk.pieces.hostIds()).anyMatch(drainingHosts::contains));
  }

  long[] computeHistogram() {
    long[] histogram = new long[TOTAL_PIECES + 1];
    chunks.values().forEach(chunk -> histogram[getRepairHealth(chunk)]++);
    return histogram;
  }

  Map<Integer, Integer> computeFileHealth() {
    var healthByFile = new HashMap<Integer, Integer>();
    directoryByFile.keySet().forEach(file -> healthByFile.put(file, NO_HEALTH));
    chunks
        .values()
        .forEach(chunk -> healthByFile.merge(chunk.fileIndex, countLivePieces(chunk), Math::min));
    return healthByFile;
  }

  Map<Integer, Integer> computeDirectoryHealth() {
    var healthByDirectory = new HashMap<>(Map.of(ROOT, NO_HEALTH));
    parentByDirectory.keySet().forEach(directory -> healthByDirectory.put(directory, NO_HEALTH));
    computeFileHealth()
        .forEach((file, health) -> {
          for (Integer directory = directoryByFile.get(file);
              directory != null;
              directory = parentByDirectory.get(directory)) {
            healthByDirectory.merge(directory, health, Math::min);
          }
        });
    return healthByDirectory;
  }
}
