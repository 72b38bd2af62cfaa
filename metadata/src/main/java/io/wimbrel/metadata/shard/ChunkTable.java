package io.wimbrel.metadata.shard;

import io.wimbrel.health.ChunkPieces;
import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.StoredPiece;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds, updates and removes chunk records, and changes cached health in the same step. */
final class ChunkTable {

  private final ApplyContext context;
  private final IndexAllocator chunkIndexes;

  /** The file to which chunks are added; uploadId is empty for a complete file. */
  record Owner(int subscriberId, String key, String uploadId, int fileIndex) {}

  ChunkTable(ApplyContext context) {
    this.context = context;
    chunkIndexes =
        new IndexAllocator(
            context.batch, ShardKeys.FREE_CHUNK_INDEXES, context.counters.getChunkIndexesBuilder());
  }

  /** Validates new chunks and returns their records. Changes nothing. */
  List<ChunkRecord> createRecords(List<NewChunk> chunks) {
    return createRecords(chunks, context.minUploadPieces);
  }

  /** As {@link #createRecords(List)}, for chunks that need only minHealth live pieces. */
  List<ChunkRecord> createRecords(List<NewChunk> chunks, int minHealth) {
    return chunks.stream().map(chunk -> createRecord(chunk, minHealth)).toList();
  }

  private ChunkRecord createRecord(NewChunk chunk, int minHealth) {
    RejectedRequestException.requireRange("chunk length", chunk.getLength(), 1, Integer.MAX_VALUE);
    ChunkCodeRules.requireValidCode(chunk, context);
    if (!context.acceptsEpoch(chunk.getEpoch())) {
      throw new RejectedRequestException(
          "ServiceUnavailable",
          "the write epoch must be from %d to %d, but was %d",
          context.counters.getMinimumEpoch(),
          context.counters.getWriteEpoch(),
          chunk.getEpoch());
    }
    int[] hostIds = new int[context.counters.getTotalPieces()];
    var usedHostIds = new IntOpenHashSet(hostIds.length);
    long pieceMask = 0;
    for (StoredPiece piece : chunk.getPiecesList()) {
      int pieceIndex = piece.getPieceIndex();
      RejectedRequestException.requireRange("piece_index", pieceIndex, 0, hostIds.length - 1);
      if ((pieceMask & 1L << pieceIndex) != 0 || !usedHostIds.add(piece.getHostId())) {
        throw new RejectedRequestException(
            "InvalidArgument",
            "chunk %016x repeats piece_index %d or host_id %d",
            chunk.getChunkId(),
            pieceIndex,
            piece.getHostId());
      }
      pieceMask |= 1L << pieceIndex;
      // A host that restarted may have an older disk, and its reconciliation may be over.
      hostIds[pieceIndex] = context.hosts.matchesBootId(piece) ? piece.getHostId() : 0;
    }
    var builder = NewChunks.createRecord(chunk);
    for (int hostId : hostIds) {
      builder.addHostIds(hostId);
    }
    ChunkRecord record = builder.build();
    requireUploadHealth(record, minHealth);
    if (context.getFeatureLevel() >= FeatureLevels.LEVEL_3) {
      requireConfirmedSpread(chunk.getPiecesList());
    }
    return record;
  }

  /** Rejects pieces that would survive any domain's loss only with those of restarted hosts. */
  private void requireConfirmedSpread(List<StoredPiece> pieces) {
    if (pieces.stream().allMatch(context.hosts::matchesBootId)) {
      return;
    }
    DomainCounts all = countPieces(pieces.stream());
    DomainCounts confirmed = countPieces(pieces.stream().filter(context.hosts::matchesBootId));
    for (DomainLevel level : DomainLevel.ALL) {
      if (!confirmed.keepsSurvivability(all, List.of(level), context.counters.getDataPieces())) {
        throw new RejectedRequestException(
            "ServiceUnavailable",
            "host restarts left a chunk fewer than data_pieces (%d) pieces outside one %s",
            context.counters.getDataPieces(),
            level.getLabel());
      }
    }
  }

  private DomainCounts countPieces(Stream<StoredPiece> pieces) {
    return DomainCounts.countHosts(pieces.map(piece -> context.hosts.getStatus(piece.getHostId())));
  }

  /** Rejects the request unless every chunk of extent has min_upload_pieces live pieces. */
  void requireUploadHealth(Extent extent) {
    int[] indexes = Extents.listChunkIndexes(extent);
    if (!hasCachedUploadHealth(indexes[0], indexes[indexes.length - 1])) {
      context
          .rows
          .getChunks(indexes)
          .forEach(record -> requireUploadHealth(record, context.minUploadPieces));
    }
  }

  private void requireUploadHealth(ChunkRecord record, int minHealth) {
    int health = context.hosts.computeHealth(record);
    if (health < minHealth) {
      throw new RejectedRequestException(
          context.getFeatureLevel() >= FeatureLevels.LEVEL_4
              ? "TooFewLivePieces"
              : "ServiceUnavailable",
          "a chunk has %d live pieces, but min_upload_pieces is %d",
          health,
          context.minUploadPieces);
    }
  }

  /**
   * Returns false if cached health is too low, or if the uncommitted batch may have changed it.
   * Replicas form different batches, and must decide alike.
   */
  private boolean hasCachedUploadHealth(int firstIndex, int lastIndex) {
    return context.hosts.getEventSequence() == context.publishedHosts.getEventSequence()
        && !context.batch.hasWrites(
            ShardKeys.encodeKey(ShardKeys.CHUNKS, firstIndex),
            ShardKeys.encodeKey(ShardKeys.CHUNKS, lastIndex))
        && IntStream.rangeClosed(firstIndex, lastIndex)
            .allMatch(index -> context.health.getChunkHealth(index) >= context.minUploadPieces);
  }

  /**
   * Returns the chunk ids of extents, in order. Only the trace needs them: without it, returns
   * none.
   */
  long[] readTracedChunkIds(List<Extent> extents) {
    if (!context.isTracing()) {
      return new long[0];
    }
    return extents.stream()
        .flatMap(extent -> context.rows.getChunks(Extents.listChunkIndexes(extent)).stream())
        .mapToLong(ChunkRecord::getChunkId)
        .toArray();
  }

  /** Stores records under new indexes, and returns their extents in order. */
  List<Extent> addChunks(Owner owner, List<ChunkRecord> records) {
    List<Extent> extents = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= records.size(); end++) {
      if (end == records.size()
          || end - start == Extents.MAX_CHUNK_COUNT
          || records.get(end - 1).getLength() != records.get(start).getLength()) {
        extents.add(addExtent(owner.fileIndex(), records.subList(start, end)));
        start = end;
      }
    }
    if (!records.isEmpty()) {
      new OwnerTable(context)
          .addBytes(owner.subscriberId(), extents.stream().mapToLong(Extents::countBytes).sum());
      context.traceChange(() -> ShardChanges.describeAddedChunks(owner, extents, records));
    }
    return extents;
  }

  private Extent addExtent(int fileIndex, List<ChunkRecord> records) {
    int firstIndex = chunkIndexes.allocateExtent(records.size());
    for (int offset = 0; offset < records.size(); offset++) {
      ChunkRecord record = records.get(offset);
      int chunkIndex = firstIndex + offset;
      context.putRow(ShardKeys.encodeKey(ShardKeys.CHUNKS, chunkIndex), record);
      ChunkPieces pieces = HealthInputs.toChunkPieces(record);
      context.deferHealthUpdate(health -> health.addChunk(chunkIndex, fileIndex, pieces));
      updateRequiredCaps(chunkIndex, record, pieces);
    }
    Extent extent =
        Extent.newBuilder()
            .setFirstChunkIndex(firstIndex)
            .setChunkCount(records.size())
            .setChunkLength(records.getFirst().getLength())
            .setLastChunkLength(records.getLast().getLength())
            .build();
    context.counters.setStoredBytes(context.counters.getStoredBytes() + Extents.countBytes(extent));
    return extent;
  }

  void removeExtent(Extent extent) {
    int[] indexes = Extents.listChunkIndexes(extent);
    List<ChunkRecord> records = context.rows.getChunks(indexes);
    long[] chunkIds = new long[indexes.length];
    for (int offset = 0; offset < indexes.length; offset++) {
      ChunkRecord record = records.get(offset);
      chunkIds[offset] = record.getChunkId();
      int chunkIndex = indexes[offset];
      context.batch.deleteKey(ShardKeys.encodeKey(ShardKeys.CHUNKS, chunkIndex));
      if (hasMarks(record)) {
        context.batch.deleteKey(ShardKeys.encodeKey(ShardKeys.MARKED_CHUNKS, chunkIndex));
      }
      ChunkPieces pieces = HealthInputs.toChunkPieces(record);
      context.deferHealthUpdate(health -> health.removeChunk(chunkIndex, pieces));
    }
    chunkIndexes.freeExtent(indexes[0], indexes.length);
    context.counters.setStoredBytes(context.counters.getStoredBytes() - Extents.countBytes(extent));
    context.traceChange(() -> ShardChanges.describeRemovedChunks(indexes, chunkIds));
    context.deferHealthUpdate(_ ->
        context.listeners.forEach(
            listener -> listener.handleChunksRemoved(indexes[0], indexes.length)));
  }

  /** Replaces the record before with after. */
  void updateChunk(int chunkIndex, ChunkRecord before, ChunkRecord after) {
    context.putRow(ShardKeys.encodeKey(ShardKeys.CHUNKS, chunkIndex), after);
    if (hasMarks(after) && !hasMarks(before)) {
      context.batch.putValue(ShardKeys.encodeKey(ShardKeys.MARKED_CHUNKS, chunkIndex), new byte[0]);
    } else if (hasMarks(before) && !hasMarks(after)) {
      context.batch.deleteKey(ShardKeys.encodeKey(ShardKeys.MARKED_CHUNKS, chunkIndex));
    }
    ChunkPieces oldPieces = HealthInputs.toChunkPieces(before);
    ChunkPieces newPieces = HealthInputs.toChunkPieces(after);
    context.deferHealthUpdate(health -> {
      health.updateChunk(chunkIndex, oldPieces, newPieces);
      context.listeners.forEach(listener -> listener.handleChunkUpdated(chunkIndex, after));
    });
    updateRequiredCaps(chunkIndex, after, newPieces);
  }

  private void updateRequiredCaps(int chunkIndex, ChunkRecord record, ChunkPieces pieces) {
    DomainCaps caps =
        new SpreadRules(
                context.hosts, context.counters.getDataPieces(), context.counters.getTotalPieces())
            .computeRequiredCaps(record);
    context.deferHealthUpdate(health -> health.setRequiredCaps(chunkIndex, pieces, caps.toArray()));
  }

  private static boolean hasMarks(ChunkRecord record) {
    return (record.getUnreadableMask() | record.getVerifiedMask()) != 0;
  }
}
