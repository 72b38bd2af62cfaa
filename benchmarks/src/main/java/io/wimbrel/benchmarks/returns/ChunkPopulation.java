package io.wimbrel.benchmarks.returns;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.repair.PieceIndexOrder;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Chunk records, whose repairs get their location indexes from the production classes. A location
 * holds the piece of the same index, except under SECOND_LOCATION.
 */
final class ChunkPopulation {
  static final ErasureScheme SCHEME = new ErasureScheme(10, 30);
  static final int SAFE_HEALTH = 20;

  private final ReturnPolicy policy;
  private final PlacementModel placement;
  private final HostPopulation hosts;
  private final SplittableRandom random;
  private final ChunkRecord.Builder[] records;
  private final byte[][] pieceIndexesByLocation;
  private final long[] liveMasks;

  ChunkPopulation(
      ReturnBenchmark.Variant variant,
      int chunkCount,
      HostPopulation hosts,
      SplittableRandom random) {
    this.hosts = hosts;
    this.random = random;
    policy = variant.policy();
    placement = variant.placement();
    records = new ChunkRecord.Builder[chunkCount];
    pieceIndexesByLocation = new byte[chunkCount][policy.maxLocations];
    liveMasks = new long[chunkCount];
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      records[chunkIndex] = ChunkRecord.newBuilder();
      storePieces(chunkIndex, 0, 0);
    }
  }

  long getLiveMask(int chunkIndex) {
    return liveMasks[chunkIndex];
  }

  long[] copyLiveMasks() {
    return liveMasks.clone();
  }

  /** Returns the locations whose hosts are online or will return. */
  long computeDurableMask(int chunkIndex) {
    return new ChunkLocations(records[chunkIndex])
        .selectPieces(hostId -> hosts.getHost(hostId).returnMinute != ModelHost.NEVER);
  }

  /** Counts the distinct pieces at the locations in locationMask. */
  int countPieces(int chunkIndex, long locationMask) {
    return Long.bitCount(toPieceMask(chunkIndex, locationMask));
  }

  /** Counts the pieces that have several live copies. */
  int countDuplicatedPieces(int chunkIndex) {
    long seenMask = 0;
    long duplicatedMask = 0;
    for (long remaining = liveMasks[chunkIndex]; remaining != 0; remaining &= remaining - 1) {
      long pieceMask = toPieceMask(chunkIndex, Long.lowestOneBit(remaining));
      duplicatedMask |= seenMask & pieceMask;
      seenMask |= pieceMask;
    }
    return Long.bitCount(duplicatedMask);
  }

  /** Applies the departure or return of host. */
  void toggleHost(ModelHost host) {
    toggleLocations(host, liveMasks);
  }

  static void toggleLocations(ModelHost host, long[] masksByChunk) {
    for (var entry : host.locationIndexesByChunk.int2IntEntrySet()) {
      masksByChunk[entry.getIntKey()] ^= 1L << entry.getIntValue();
    }
  }

  /** Stores the pieces that complete those at the locations in keptMask; returns their count. */
  int storePieces(int chunkIndex, long keptMask, int minute) {
    var locations = new ChunkLocations(records[chunkIndex]);
    int[] pieceCountsByProvider = new int[HostPopulation.PROVIDER_COUNT];
    for (int index : PieceMasks.toIndexes(keptMask)) {
      pieceCountsByProvider[hosts.getHost(locations.getHostId(index)).provider]++;
    }
    int[] missingPieces = PieceMasks.toIndexes(~toPieceMask(chunkIndex, keptMask));
    int[] targets = PieceMasks.toIndexes(selectLocations(chunkIndex, keptMask, minute));
    for (int position = 0; position < targets.length; position++) {
      int index = targets[position];
      ModelHost host =
          placement.chooseHost(
              hosts,
              candidate -> locations.findPieceIndex(candidate.id) >= 0,
              pieceCountsByProvider,
              random);
      if (locations.getHostId(index) != ChunkLocations.NO_HOST) {
        hosts.getHost(locations.getHostId(index)).discardPiece(chunkIndex, minute);
      }
      ChunkLocations.setHostId(records[chunkIndex], index, host.id);
      host.locationIndexesByChunk.put(chunkIndex, index);
      pieceCountsByProvider[host.provider]++;
      pieceIndexesByLocation[chunkIndex][index] = (byte) missingPieces[position];
      liveMasks[chunkIndex] |= 1L << index;
    }
    return targets.length;
  }

  /** Counts the chunks whose incrementally updated live mask differs from a recount. */
  long countMismatches() {
    return IntStream.range(0, records.length)
        .filter(index ->
            liveMasks[index]
                != new ChunkLocations(records[index])
                    .selectPieces(hostId -> hosts.getHost(hostId).isOnline()))
        .count();
  }

  private long selectLocations(int chunkIndex, long keptMask, int minute) {
    var order =
        new PieceIndexOrder(
            SCHEME.dataPieces(),
            policy.maxLocations,
            hostId -> hosts.getHost(hostId).getStatus(),
            minute - policy.returnTimeoutMinutes,
            /* displacedMask= */ 0);
    long retainedMask = keptMask;
    int maxDuplicateCount = policy.maxLocations - SCHEME.totalPieces();
    for (int index = 0; countDuplicates(chunkIndex, retainedMask) > maxDuplicateCount; index++) {
      long reducedMask = retainedMask & ~(1L << index);
      if (countPieces(chunkIndex, reducedMask) == countPieces(chunkIndex, retainedMask)) {
        retainedMask = reducedMask;
      }
    }
    var repair = BegunRepair.newBuilder().setRecord(records[chunkIndex]).setLiveMask(retainedMask);
    return RepairTargets.selectIndexes(
        order.addPreferredIndexes(repair),
        SCHEME.totalPieces() + countDuplicates(chunkIndex, retainedMask),
        retainedMask,
        0);
  }

  private int countDuplicates(int chunkIndex, long locationMask) {
    return Long.bitCount(locationMask) - countPieces(chunkIndex, locationMask);
  }

  long toPieceMask(int chunkIndex, long locationMask) {
    if (policy != ReturnPolicy.SECOND_LOCATION) {
      return locationMask;
    }
    long pieceMask = 0;
    for (long remaining = locationMask; remaining != 0; remaining &= remaining - 1) {
      pieceMask |= 1L << pieceIndexesByLocation[chunkIndex][Long.numberOfTrailingZeros(remaining)];
    }
    return pieceMask;
  }
}
