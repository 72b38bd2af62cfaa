package io.wimbrel.metadata.shard;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.health.HealthView;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.RepairCommit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Removes pieces from the records of chunks that have more than totalPieces live pieces. */
public record SurplusPieces(Shard shard, ClusterConfig config) {
  /**
   * Releases the host's pieces of those chunks that keep totalPieces live, checked pieces and their
   * spread without them, and returns their count. Collection can then delete them. Reads only
   * records that have a surplus.
   */
  public CompletableFuture<Integer> releasePieces(int hostId, int[] chunkIndexes) {
    return releaseSelected(
        selectChunks(chunkIndexes),
        record -> new ChunkLocations(record).selectPieces(holderId -> holderId == hostId));
  }

  /**
   * Releases, on the same conditions, the chunks' spare pieces, so that the next emergency can use
   * their indexes. Returns their count.
   */
  public CompletableFuture<Integer> releaseSparePieces(int[] chunkIndexes) {
    return releaseSelected(chunkIndexes, SpareIndexes::selectRecorded);
  }

  private CompletableFuture<Integer> releaseSelected(
      int[] candidates, ToLongFunction<ChunkRecord> selector) {
    if (candidates.length == 0) {
      return CompletableFuture.completedFuture(0);
    }
    List<@Nullable ChunkRecord> records =
        shard.readChunks(ReadPurpose.GARBAGE_COLLECTION, candidates);
    HostStatusTable hosts = shard.getHostTable();
    var rules = new SpreadRules(hosts, config);
    DomainCaps caps = CapSteps.fromConfig(config).getLowestCaps();
    List<DomainLevel> requiredLevels =
        hosts.getSpreadPolicy(CapSteps.fromConfig(config)).listRequiredLevels();
    var commits = new ArrayList<RepairCommit>();
    for (int i = 0; i < candidates.length; i++) {
      ChunkRecord record = records.get(i);
      if (record == null) {
        continue;
      }
      long uncheckedMask = shard.computeUncheckedMask(record);
      long keptMask =
          hosts.computeLiveMask(record) & ~hosts.computeDrainingMask(record) & ~uncheckedMask;
      long pieceMask = 0;
      for (int pieceIndex : PieceMasks.toIndexes(selector.applyAsLong(record))) {
        long releasedMask = pieceMask | 1L << pieceIndex;
        if (Long.bitCount(keptMask & ~releasedMask) >= config.totalPieces()
            && rules.keepsSpreadWithout(record, releasedMask, caps, requiredLevels)) {
          pieceMask = releasedMask;
        }
      }
      if (pieceMask != 0) {
        commits.add(
            RepairCommit.newBuilder()
                .setAdoption(true)
                .setChunkIndex(candidates[i])
                .setChunkId(record.getChunkId())
                .setEpoch(shard.getWriteEpoch())
                .addAllReplacements(RepairTargets.createReleases(record, pieceMask, uncheckedMask))
                .build());
      }
    }
    return shard
        .commitRepairs(commits)
        .thenApply(
            results -> results.stream().mapToInt(Shard.RepairResult::replacedPieceCount).sum());
  }

  /** Returns those of the chunks that have a surplus. Reads no record. */
  public int[] selectChunks(int[] chunkIndexes) {
    return shard.callLocked(health ->
        Arrays.stream(chunkIndexes)
            .filter(index -> hasSurplus(health, index, config.totalPieces()))
            .toArray());
  }

  static boolean hasSurplus(HealthView health, int chunkIndex, int totalPieces) {
    int livePieceCount = health.getChunkHealth(chunkIndex);
    return livePieceCount > totalPieces && livePieceCount != ShardHealth.NO_HEALTH;
  }
}
