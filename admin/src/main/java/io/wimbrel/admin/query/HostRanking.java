package io.wimbrel.admin.query;

import io.wimbrel.protocol.v1.ChunkDeficit;
import io.wimbrel.protocol.v1.FileDeficit;
import io.wimbrel.protocol.v1.FileTotals;
import io.wimbrel.protocol.v1.SubscriberTotals;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Orders offline hosts greedily by the files that their return makes readable. A file may need
 * several hosts, so ties go to the host that supplies the largest share of files' missing pieces.
 */
final class HostRanking {
  /** Counts the files that become readable with this host alone, and with all before it too. */
  record Rank(int hostId, long filesAlone, long filesCumulative) {}

  /** A sampled file, which represents weight files. */
  private record WeightedFile(FileDeficit deficit, double weight) {}

  /** The effect of one more host's return, by host id. */
  private record Gains(Int2DoubleOpenHashMap readableFiles, Int2DoubleOpenHashMap pieceShares) {}

  private final List<WeightedFile> recoverableFiles = new ArrayList<>();

  HostRanking(List<FileTotals> shards) {
    for (FileTotals shard : shards) {
      double fileCount =
          shard.getSubscribersList().stream()
              .mapToDouble(SubscriberTotals::getUnavailableFileCount)
              .sum();
      shard.getSamplesList().stream()
          .filter(HostRanking::isRecoverable)
          .forEach(file ->
              recoverableFiles.add(new WeightedFile(file, fileCount / shard.getSamplesCount())));
    }
  }

  /** Counts the files that become readable if every offline host returns. */
  long countRecoverableFiles() {
    return Math.round(recoverableFiles.stream().mapToDouble(WeightedFile::weight).sum());
  }

  /** The list ends early once every recoverable file is readable. */
  List<Rank> rankHosts(int maxHosts) {
    List<Rank> ranks = new ArrayList<>();
    Set<Integer> returnedHosts = new HashSet<>();
    Gains initialGains = computeGains(returnedHosts);
    double cumulativeFiles = 0;
    for (Gains gains = initialGains;
        !gains.pieceShares().isEmpty() && ranks.size() < maxHosts;
        gains = computeGains(returnedHosts)) {
      int hostId = selectBestHost(gains);
      returnedHosts.add(hostId);
      cumulativeFiles += gains.readableFiles().get(hostId);
      ranks.add(
          new Rank(
              hostId,
              Math.round(initialGains.readableFiles().get(hostId)),
              Math.round(cumulativeFiles)));
    }
    return ranks;
  }

  private static int selectBestHost(Gains gains) {
    return gains
        .pieceShares()
        .keySet()
        .intStream()
        .boxed()
        .max(
            Comparator.<Integer>comparingDouble(
                    hostId -> gains.readableFiles().get(hostId.intValue()))
                .thenComparingDouble(hostId -> gains.pieceShares().get(hostId.intValue()))
                .thenComparing(Comparator.reverseOrder()))
        .orElseThrow();
  }

  private Gains computeGains(Set<Integer> returnedHosts) {
    var gains = new Gains(new Int2DoubleOpenHashMap(), new Int2DoubleOpenHashMap());
    recoverableFiles.forEach(file -> addGains(file, returnedHosts, gains));
    return gains;
  }

  private static void addGains(WeightedFile file, Set<Integer> returnedHosts, Gains gains) {
    var pieceCountsByHost = new Int2IntOpenHashMap();
    int fileMissingCount = 0;
    for (ChunkDeficit chunk : file.deficit().getChunksList()) {
      List<Integer> offlineHosts =
          chunk.getHostIdsList().stream()
              .filter(hostId -> !returnedHosts.contains(hostId))
              .toList();
      int missingCount =
          chunk.getMissingPieceCount() - (chunk.getHostIdsCount() - offlineHosts.size());
      if (missingCount > 0) {
        fileMissingCount += missingCount;
        offlineHosts.forEach(hostId -> pieceCountsByHost.addTo(hostId, 1));
      }
    }
    for (var entry : pieceCountsByHost.int2IntEntrySet()) {
      gains
          .pieceShares()
          .addTo(entry.getIntKey(), file.weight() * entry.getIntValue() / fileMissingCount);
      if (entry.getIntValue() == fileMissingCount) {
        gains.readableFiles().addTo(entry.getIntKey(), file.weight());
      }
    }
  }

  private static boolean isRecoverable(FileDeficit file) {
    return !file.getUndecodable()
        && file.getChunksList().stream()
            .allMatch(chunk -> chunk.getHostIdsCount() >= chunk.getMissingPieceCount());
  }
}
