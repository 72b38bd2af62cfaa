package io.wimbrel.metadata.shard;

import io.wimbrel.health.ChunkPieces;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.DirectoryRow;
import io.wimbrel.metadata.shard.v1.NameRow;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;

/** Derives cached health from the store, when there is no usable checkpoint. */
final class HealthRebuilder {
  private HealthRebuilder() {}

  /** Adds every host, directory, file and chunk of rows to health, which is empty. */
  static void rebuildHealth(ShardRows rows, ShardHealth health, ClusterConfig config) {
    var rules = new SpreadRules(rows.readHostTable(), config);
    Collection<HostStatus> statuses = rules.hosts().getStatuses();
    health.updateHosts(HealthInputs.toHostStates(statuses));
    health.setAttainableCaps(new SpreadPolicy(config, statuses).getAttainableCaps().toArray());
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
                health.setRequiredCaps(
                    chunkIndex, pieces, rules.computeRequiredCaps(record).toArray());
                return true;
              }));
    }
  }
}
