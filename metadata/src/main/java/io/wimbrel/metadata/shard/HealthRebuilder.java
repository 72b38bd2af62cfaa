package io.wimbrel.metadata.shard;

import io.wimbrel.health.ChunkPieces;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.NameRow;

/** Derives cached health from the store, when there is no usable checkpoint. */
final class HealthRebuilder {
  private HealthRebuilder() {}

  /** Adds every host, directory, file and chunk of rows to health, which is empty. */
  static void rebuildHealth(ShardRows rows, ShardHealth health) {
    var providers = new ProviderRules(rows.readHostTable(), rows.readCounters().getTotalPieces());
    health.updateHosts(HealthInputs.toHostStates(providers.hosts().getStatuses()));
    health.setAttainableCap(providers.computeAttainableCap());
    // A parent's path is a prefix of its children's, so key order visits parents first.
    rows.forEachRow(
        ShardKeys.DIRECTORIES,
        DirectoryRow.parser(),
        (_, directory) -> {
          int directoryIndex = directory.getDirectoryIndex();
          byte[] nameKey = ShardKeys.encodeKey(ShardKeys.DIRECTORY_NAMES, directoryIndex);
          health.addDirectory(
              directoryIndex, rows.getRow(nameKey, NameRow.parser()).getParentIndex());
        });
    rows.forEachRow(
        ShardKeys.FILE_NAMES,
        NameRow.parser(),
        (key, name) -> health.addFile(ShardKeys.decodeNumber(key, 0), name.getParentIndex()));
    int[] owners = rows.readChunkOwners();
    if (owners.length > 0) {
      health.loadInBulk(() ->
          rows.scanChunks(
              0,
              (chunkIndex, record) -> {
                ChunkPieces pieces = HealthInputs.toChunkPieces(record);
                health.addChunk(chunkIndex, owners[chunkIndex], pieces);
                health.setRequiredCap(chunkIndex, pieces, providers.computeRequiredCap(record));
                return true;
              }));
    }
  }
}
