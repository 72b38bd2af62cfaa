package io.wimbrel.metadata.shard;

import io.wimbrel.health.HealthView;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.RepairCommit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Removes pieces from the records of chunks that have more than totalPieces live pieces. */
public record SurplusPieces(Shard shard, int totalPieces) {
  /**
   * Releases the host's pieces of those chunks that keep totalPieces live, checked pieces and their
   * spread over providers without them, and returns their count. Collection can then delete them.
   * Reads only records that have a surplus.
   */
  public CompletableFuture<Integer> releasePieces(int hostId, int[] chunkIndexes) {
    int[] candidates = selectChunks(chunkIndexes);
    if (candidates.length == 0) {
      return CompletableFuture.completedFuture(0);
    }
    List<@Nullable ChunkRecord> records =
        shard.readChunks(ReadPurpose.GARBAGE_COLLECTION, candidates);
    HostStatusTable hosts = shard.getHostTable();
    var providers = new ProviderRules(hosts, totalPieces);
    int cap = shard.callLocked(health -> health.getProviderSpread().configuredCap());
    var commits = new ArrayList<RepairCommit>();
    for (int i = 0; i < candidates.length; i++) {
      ChunkRecord record = records.get(i);
      if (record == null) {
        continue;
      }
      long pieceMask = new ChunkLocations(record).selectPieces(holderId -> holderId == hostId);
      long keptMask =
          hosts.computeLiveMask(record) & ~hosts.computeDrainingMask(record) & ~pieceMask;
      long uncheckedMask = shard.computeUncheckedMask(record);
      if (Long.bitCount(keptMask & ~uncheckedMask) >= totalPieces
          && providers.keepsSpreadWithout(record, pieceMask, cap)) {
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
            .filter(index -> hasSurplus(health, index, totalPieces))
            .toArray());
  }

  static boolean hasSurplus(HealthView health, int chunkIndex, int totalPieces) {
    int livePieceCount = health.getChunkHealth(chunkIndex);
    return livePieceCount > totalPieces && livePieceCount != ShardHealth.NO_HEALTH;
  }
}
