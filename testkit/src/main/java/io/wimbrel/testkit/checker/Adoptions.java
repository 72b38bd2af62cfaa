package io.wimbrel.testkit.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.PieceAdoptionProposed;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Tells the commits of workers' repairs from those of pieces that reconciliation adopted. */
final class Adoptions implements EventHandler {
  private record Copy(long chunkId, int pieceIndex, int hostId) {}

  private final ClusterModel model;
  private final RunOutline outline;
  private final Set<Copy> proposals = new HashSet<>();
  private final Map<Integer, Long> fenceEpochsByShardId = new HashMap<>();

  /** When hosts acknowledged each uncommitted copy of a committed chunk. */
  private final ListMultimap<Copy, Long> workerWriteTimes = ArrayListMultimap.create();

  Adoptions(ClusterModel model, RunOutline outline) {
    this.model = model;
    this.outline = outline;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    switch (event.message()) {
      case HostPiecesChanged changed when changed.getChange() == HostPiecesChanged.Change.STORED ->
          addWrites(changed, event.timeNanos());
      case PieceAdoptionProposed proposal ->
          proposals.add(
              new Copy(proposal.getChunkId(), proposal.getPieceIndex(), proposal.getHostId()));
      default -> {}
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (change.hasEpochsChanged()) {
      fenceEpochsByShardId.put(shard.id, change.getEpochsChanged().getMinimumEpoch());
    }
    for (Replacement replacement :
        Replacement.listReplacements(shard, change.getPiecesReplaced())) {
      for (Copy copy : listCopies(replacement)) {
        workerWriteTimes.removeAll(copy);
        proposals.remove(copy);
      }
    }
  }

  /**
   * Returns whether the only new piece of replacement was proposed for adoption since its last
   * commit, and is below the shard's fence or belongs to a chunk that has been unavailable.
   */
  boolean mayBeAdoption(Replacement replacement) {
    List<Copy> copies = listCopies(replacement);
    if (copies.size() != 1 || !proposals.containsAll(copies)) {
      return false;
    }
    ChunkModel chunk = replacement.chunk();
    Copy copy = copies.getFirst();
    long fenceEpoch = fenceEpochsByShardId.getOrDefault(chunk.shardId, 0L);
    return chunk.wasUnavailable
        || chunk.copies.isFenced(copy.hostId(), copy.pieceIndex(), fenceEpoch);
  }

  /**
   * Returns when a worker last stored the first new piece of replacement, or {@link Times#ORIGIN}.
   * Call it before {@link #handleChange} receives the commit.
   */
  long getWorkerWriteTime(Replacement replacement) {
    List<Long> times = workerWriteTimes.get(listCopies(replacement).getFirst());
    return times.isEmpty() ? Times.ORIGIN : times.getLast();
  }

  private void addWrites(HostPiecesChanged stored, long time) {
    for (int index = 0; index < stored.getDiskIdsCount(); index++) {
      long chunkId = stored.getChunkIds(index);
      if (model.getShard(stored.getShardIds(index)).getChunk(chunkId).committed) {
        int hostId = outline.hostIdsByDiskId.get(stored.getDiskIds(index));
        workerWriteTimes.put(new Copy(chunkId, stored.getPieceIndexes(index), hostId), time);
      }
    }
  }

  private static List<Copy> listCopies(Replacement replacement) {
    IntList hostIds = replacement.newHostIds();
    return IntStream.range(0, hostIds.size())
        .filter(piece -> hostIds.getInt(piece) != 0)
        .mapToObj(piece -> new Copy(replacement.chunk().id, piece, hostIds.getInt(piece)))
        .toList();
  }
}
