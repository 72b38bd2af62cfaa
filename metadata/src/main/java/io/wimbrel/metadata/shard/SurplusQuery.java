package io.wimbrel.metadata.shard;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.Surplus;
import io.wimbrel.protocol.v1.SurplusRequest;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.stream.IntStream;

/**
 * Sums the bytes of surplus pieces by provider. It reads only records that have a surplus, in
 * batches and without the shard's lock. A chunk's surplus pieces are first its spare pieces, then
 * those that a repair replaced before their hosts returned, and then those of the highest indexes.
 */
final class SurplusQuery {
  private static final int BATCH_CHUNKS = 4096;

  private final ShardStateMachine stateMachine;
  private final ErasureScheme scheme;
  private final Int2LongOpenHashMap bytesByProviderId = new Int2LongOpenHashMap();

  SurplusQuery(ShardStateMachine stateMachine) {
    this.stateMachine = stateMachine;
    scheme = stateMachine.getConfig().toErasureScheme();
  }

  Surplus computeSurplus(SurplusRequest request) {
    long pieceCount = stateMachine.callLocked(ShardHealth::getSurplusPieceCount);
    if (pieceCount == 0) {
      return Surplus.getDefaultInstance();
    }
    var rows = new ShardRows(stateMachine.getStore(), ReadPurpose.HEALTH_QUERY);
    int indexCount = rows.readCounters().getChunkIndexes().getNextIndex();
    int stride =
        request.getSamplePieces() > 0
            ? Math.clamp(Math.ceilDiv(pieceCount, request.getSamplePieces()), 1, indexCount)
            : 1;
    for (int block = 0; block < Math.ceilDiv(indexCount, stride); block += BATCH_CHUNKS) {
      ShardScans.checkNotCancelled();
      for (ChunkRecord record : rows.findChunks(selectChunks(block, stride))) {
        if (record != null) {
          addChunk(record, stride);
        }
      }
    }
    return Surplus.newBuilder()
        .putAllBytesByProviderId(bytesByProviderId)
        .setSampled(stride > 1)
        .build();
  }

  /** Draws one index from each block of stride indexes, and returns those that have a surplus. */
  private int[] selectChunks(int firstBlock, int stride) {
    return stateMachine.callLocked(health ->
        IntStream.range(firstBlock, firstBlock + BATCH_CHUNKS)
            .map(block -> block * stride + Math.floorMod(HashCommon.murmurHash3(block), stride))
            .filter(index -> SurplusPieces.hasSurplus(health, index, scheme.totalPieces()))
            .toArray());
  }

  private void addChunk(ChunkRecord record, long weight) {
    HostStatusTable hosts = stateMachine.getHostTable();
    long pieceBytes = weight * ChunkCodes.getSealedBytes(record, scheme);
    long liveMask = hosts.computeLiveMask(record);
    while (Long.bitCount(liveMask) > scheme.totalPieces()) {
      long firstMask = liveMask & (record.getSupersededMask() | SpareIndexes.getMask(record));
      long pieceBit = Long.highestOneBit(firstMask != 0 ? firstMask : liveMask);
      int hostId = record.getHostIds(Long.numberOfTrailingZeros(pieceBit));
      bytesByProviderId.addTo(hosts.getStatus(hostId).getProviderId(), pieceBytes);
      liveMask &= ~pieceBit;
    }
  }
}
