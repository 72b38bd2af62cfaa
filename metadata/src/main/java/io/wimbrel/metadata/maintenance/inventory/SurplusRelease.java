package io.wimbrel.metadata.maintenance.inventory;

import com.google.common.collect.Lists;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.shard.SurplusPieces;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Releases the surplus pieces of one host that is low on space. A piece above the fence stays in
 * its record: it cannot be deleted yet, so its release would cost redundancy and free nothing.
 */
record SurplusRelease(
    InventoryPass pass, HostRecord host, HostReferences references, HostDeadline deadline) {
  private static final int REQUEST_ENTRY_COUNT = 1024;

  /**
   * Returns the pieces that have left their records, at most maxCount. The pass may trash them like
   * those that its scan found unreferenced, because their records were read after its fence too.
   *
   * @param unfencedListener runs if a surplus piece is above the fence
   */
  List<InventoryEntry> releasePieces(int maxCount, Runnable unfencedListener) {
    var surplus = new SurplusPieces(pass.shard, pass.context.config());
    IntSet surplusIndexes =
        new IntOpenHashSet(
            surplus.selectChunks(
                IntStream.range(0, references.getCount())
                    .map(references::getChunkIndex)
                    .toArray()));
    List<Integer> candidates =
        IntStream.range(0, references.getCount())
            .filter(index -> surplusIndexes.contains(references.getChunkIndex(index)))
            .boxed()
            .toList();
    List<InventoryEntry> released = new ArrayList<>();
    for (List<Integer> page : Lists.partition(candidates, REQUEST_ENTRY_COUNT)) {
      if (released.size() + page.size() > maxCount) {
        break;
      }
      List<Integer> fenced = selectFencedPieces(page);
      if (fenced.size() < page.size()) {
        unfencedListener.run();
      }
      int[] chunkIndexes = fenced.stream().mapToInt(references::getChunkIndex).toArray();
      if (Rpcs.await(surplus.releasePieces(host.getStatus().getHostId(), chunkIndexes)) > 0) {
        Set<InventoryEntry> recorded =
            PieceLocation.readHostPieces(
                    pass.shard, ReadPurpose.GARBAGE_COLLECTION, host, chunkIndexes)
                .stream()
                .map(PieceLocation::toEntry)
                .collect(Collectors.toSet());
        fenced.stream()
            .map(references::toEntry)
            .filter(entry -> !recorded.contains(entry))
            .forEach(released::add);
      }
    }
    return released;
  }

  /** Returns those of the references whose pieces the host would trash. */
  private List<Integer> selectFencedPieces(List<Integer> referenceIndexes) {
    List<InventoryEntry> entries = referenceIndexes.stream().map(references::toEntry).toList();
    Set<InventoryEntry> fenced =
        pass.selectFencedPieces(host, entries, pass.options.fenceEpoch(), deadline).stream()
            .map(entry -> new InventoryEntry(entry.chunkId(), entry.pieceIndex(), 0, false))
            .collect(Collectors.toSet());
    return referenceIndexes.stream()
        .filter(index -> fenced.contains(references.toEntry(index)))
        .toList();
  }
}
