package io.wimbrel.metadata.maintenance.audit;

import com.google.common.collect.Maps;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.maintenance.context.Sampling;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Draws random chunks of each host in one shard. One chunk record supplies a sample to each of its
 * hosts, so a few thousand records serve 5,000 hosts. A host that they miss holds few pieces, which
 * makes its list in the host index cheap to read. Not thread-safe.
 */
public final class AuditSampler {
  private static final int WINDOW_CHUNKS = 8;
  private static final int OVERSAMPLING_FACTOR = 4;

  private final Shard shard;
  private final int maxSampleCount;
  private final Map<Integer, List<Integer>> samplesByHost = new HashMap<>();
  private final Int2IntOpenHashMap offeredCountByHost = new Int2IntOpenHashMap();
  private final Map<Integer, Long> pieceEstimates;

  public AuditSampler(Shard shard, int hostCount, int maxSampleCount, int totalPieces) {
    this.shard = shard;
    this.maxSampleCount = maxSampleCount;
    int windowCount =
        Math.ceilDiv(OVERSAMPLING_FACTOR * hostCount * maxSampleCount, totalPieces * WINDOW_CHUNKS);
    var visited = new IntOpenHashSet();
    for (int start :
        ThreadLocalRandom.current()
            .ints(windowCount, 1 - WINDOW_CHUNKS, findIndexLimit())
            .toArray()) {
      shard.scanChunks(
          ReadPurpose.AUDIT,
          Math.max(0, start),
          (chunkIndex, record) -> {
            boolean inWindow = chunkIndex - WINDOW_CHUNKS < start;
            if (inWindow && visited.add(chunkIndex)) {
              offerChunk(chunkIndex, record);
            }
            return inWindow;
          });
    }
    long chunkCount = shard.countChunks();
    pieceEstimates =
        Map.copyOf(
            Maps.transformValues(
                offeredCountByHost, count -> Math.ceilDiv(count * chunkCount, visited.size())));
  }

  /**
   * Returns the approximate piece counts of the hosts that the sampled records name. Thread-safe.
   */
  Map<Integer, Long> getPieceEstimates() {
    return pieceEstimates;
  }

  /** Returns 0 only for a host without a readable piece. */
  long estimatePieceCount(int hostId) {
    long estimate = pieceEstimates.getOrDefault(hostId, 0L);
    return estimate > 0 ? estimate : listReadableChunks(hostId).length;
  }

  /** Returns up to count distinct pieces of the host that are not already marked unreadable. */
  public List<PieceLocation> drawSamples(HostRecord host, int count) {
    int hostId = host.getStatus().getHostId();
    int[] candidates =
        samplesByHost.getOrDefault(hostId, List.of()).stream()
            .mapToInt(Integer::intValue)
            .toArray();
    // A second visit in the same round needs other pieces.
    samplesByHost.remove(hostId);
    List<PieceLocation> pieces =
        candidates.length >= count ? drawPieces(host, candidates, count) : List.of();
    return pieces.size() == count ? pieces : drawPieces(host, listReadableChunks(hostId), count);
  }

  private int[] listReadableChunks(int hostId) {
    return shard.callLocked(health -> {
      int[] chunkIndexes = health.listHostChunks(hostId, 0, Integer.MAX_VALUE);
      int[] readableCounts = health.countReadablePieces(new int[] {hostId}, chunkIndexes);
      return IntStream.range(0, chunkIndexes.length)
          .filter(index -> readableCounts[index] > 0)
          .map(index -> chunkIndexes[index])
          .toArray();
    });
  }

  private List<PieceLocation> drawPieces(HostRecord host, int[] source, int count) {
    int[] chunkIndexes =
        source.length <= count
            ? source
            : ThreadLocalRandom.current()
                .ints(0, source.length)
                .distinct()
                .limit(count)
                .map(index -> source[index])
                .toArray();
    return PieceLocation.readHostPieces(shard, ReadPurpose.AUDIT, host, chunkIndexes).stream()
        .filter(piece -> !piece.isMarkedUnreadable())
        .toList();
  }

  private void offerChunk(int chunkIndex, ChunkRecord record) {
    for (int pieceIndex = 0; pieceIndex < record.getHostIdsCount(); pieceIndex++) {
      int hostId = record.getHostIds(pieceIndex);
      if ((record.getUnreadableMask() & (1L << pieceIndex)) == 0) {
        Sampling.addToReservoir(
            samplesByHost.computeIfAbsent(hostId, _ -> new ArrayList<>()),
            maxSampleCount,
            offeredCountByHost.addTo(hostId, 1),
            chunkIndex);
      }
    }
  }

  /** Returns the highest chunk index plus one, by binary search. */
  private int findIndexLimit() {
    int low = 0;
    int high = Integer.MAX_VALUE;
    while (low < high) {
      int middle = (low + high) >>> 1;
      var found = new AtomicBoolean();
      shard.scanChunks(
          ReadPurpose.AUDIT,
          middle,
          (_, _) -> {
            found.set(true);
            return false;
          });
      if (found.get()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
