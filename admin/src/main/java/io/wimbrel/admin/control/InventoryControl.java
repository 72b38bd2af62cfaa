package io.wimbrel.admin.control;

import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.metadata.maintenance.inventory.InventoryReports;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import java.time.Duration;

/** Runs reconciliation and garbage collection passes on request. */
public final class InventoryControl {
  private static final Duration PASS_TIMEOUT = Duration.ofHours(12);

  private InventoryControl() {}

  /** Runs request, whose shard id is ignored, on every shard, and returns the totals. */
  public static InventoryReport runPass(ClusterAccess access, InventoryPassRequest request) {
    InventoryReport report =
        access
            .runJobOnAllShards(
                MaintenanceServiceGrpc.getRunInventoryPassMethod(),
                shardId -> request.toBuilder().setShardId(shardId).build(),
                PASS_TIMEOUT)
            .stream()
            .reduce(InventoryReport.getDefaultInstance(), InventoryReports::addReports);
    if (request.getMode() != InventoryPassRequest.Mode.DRY_RUN) {
      ActionLog.recordAction(
          access, request.getMode() == InventoryPassRequest.Mode.COLLECT ? "gc" : "gc --restore");
    }
    return report;
  }
}
