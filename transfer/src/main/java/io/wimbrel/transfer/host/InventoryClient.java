package io.wimbrel.transfer.host;

import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.HostRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The host requests of reconciliation and garbage collection, in addition to piece transfers. */
public interface InventoryClient extends HostClient {
  /** One page of a listing. nextCursor is 0 after the last page. */
  record InventoryPage(long bootId, List<InventoryEntry> entries, long nextCursor) {}

  /**
   * Lists a shard's stored and trashed pieces, starting with cursor 0. A piece that exists during
   * the whole listing appears exactly once.
   */
  CompletableFuture<InventoryPage> listPieces(
      HostRecord host, int shardId, long cursor, Duration timeout);

  /**
   * Moves those pieces to the trash whose epoch is below fenceEpoch, and returns them. With dryRun
   * it only returns them. At most {@link InventoryEntry#MAX_ENTRY_COUNT} pieces per call. A host
   * whose boot id differs from the one in its record trashes nothing.
   */
  CompletableFuture<List<InventoryEntry>> trashPieces(
      HostRecord host,
      int shardId,
      List<InventoryEntry> pieces,
      long fenceEpoch,
      boolean dryRun,
      Duration timeout);

  /** Moves pieces out of the trash, and returns those that were in it. */
  CompletableFuture<List<InventoryEntry>> restorePieces(
      HostRecord host, int shardId, List<InventoryEntry> pieces, Duration timeout);

  /**
   * Moves pieces out of the trash, and returns those that are stored, as a single page. Until it
   * restarts, the host then ignores the shard's trash requests whose fenceEpoch is at most epoch.
   */
  CompletableFuture<InventoryPage> retainPieces(
      HostRecord host, int shardId, List<InventoryEntry> pieces, long epoch, Duration timeout);

  /**
   * Deletes those pieces that have been in the trash for at least retention, and returns them. With
   * dryRun it only returns them.
   */
  CompletableFuture<List<InventoryEntry>> expirePieces(
      HostRecord host,
      int shardId,
      List<InventoryEntry> pieces,
      Duration retention,
      boolean dryRun,
      Duration timeout);
}
