package io.wimbrel.metadata.maintenance;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.transfer.host.InventoryClient;
import java.nio.file.Path;

/** The collaborators that all maintenance jobs of a metadata node share. */
record MaintenanceContext(
    ClusterConfig config,
    HostRegistry cluster,
    InventoryClient client,
    PieceChecker checker,
    AlertRegistry alerts,
    EventSink events,
    Path spillDirectory) {

  /** Returns how many whole pieces a job may read at once: up to 16 MiB. */
  int getReadBatchSize() {
    return Math.clamp((16 << 20) / config.pieceBytes(), 2, 256);
  }
}
