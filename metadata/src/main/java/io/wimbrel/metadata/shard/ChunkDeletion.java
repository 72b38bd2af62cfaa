package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.Extent;
import io.wimbrel.metadata.shard.v1.NameRow;
import java.util.List;

/**
 * Removes chunks in bounded steps. Chunks that exceed a command's limit move to a hidden file, from
 * which later commands purge them. Until then they are indexed and repaired like any other.
 */
final class ChunkDeletion {
  /** The chunks that one command removes from one file. */
  static final int MAX_STEP_CHUNKS = 1024;

  private final ApplyContext context;
  private final DirectoryTable directories;
  private final ChunkTable chunks;

  ChunkDeletion(ApplyContext context, DirectoryTable directories, ChunkTable chunks) {
    this.context = context;
    this.directories = directories;
    this.chunks = chunks;
  }

  /** Takes the extents away from their file, which has this subscriber and key. */
  void deleteExtents(int subscriberId, String key, List<Extent> extents) {
    new OwnerTable(context)
        .addBytes(subscriberId, -extents.stream().mapToLong(Extents::countBytes).sum());
    int chunkCount = Extents.countChunks(extents);
    if (chunkCount <= context.maxRemovedChunks) {
      extents.forEach(chunks::removeExtent);
      return;
    }
    int fileIndex = directories.addFileNode(subscriberId, key);
    for (int index = 0; index < extents.size(); index++) {
      Extent extent = extents.get(index);
      // Negative numbers keep the file order, and -1 marks the last extent.
      context.putRow(
          ShardKeys.encodeKey(ShardKeys.DELETED_EXTENTS, fileIndex, index - extents.size()),
          extent);
      context.deferHealthUpdate(health ->
          health.moveChunks(extent.getFirstChunkIndex(), extent.getChunkCount(), fileIndex));
    }
    context.counters.setDeletedChunkCount(context.counters.getDeletedChunkCount() + chunkCount);
  }

  /** Removes deleted chunks until the command's limit is reached. */
  void purgeChunks() {
    long targetCount =
        Math.max(0, context.counters.getDeletedChunkCount() - context.maxRemovedChunks);
    context.rows.scanRows(
        ShardKeys.DELETED_EXTENTS,
        ShardKeys.DELETED_EXTENTS,
        Extent.parser(),
        (key, extent) -> {
          purgeExtent(key, extent);
          return context.counters.getDeletedChunkCount() > targetCount;
        });
  }

  private void purgeExtent(byte[] key, Extent extent) {
    context.batch.deleteKey(key);
    chunks.removeExtent(extent);
    context.counters.setDeletedChunkCount(
        context.counters.getDeletedChunkCount() - extent.getChunkCount());
    if (ShardKeys.decodeNumber(key, 1) == -1) {
      int fileIndex = ShardKeys.decodeNumber(key, 0);
      NameRow name =
          context.rows.getRow(
              ShardKeys.encodeKey(ShardKeys.FILE_NAMES, fileIndex), NameRow.parser());
      directories.removeFileNode(name.getSubscriberId(), name.getPath(), fileIndex);
    }
  }
}
