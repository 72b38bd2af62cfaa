package io.wimbrel.metadata.maintenance.recheck;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceChecker.Verdict;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.HostRecord;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs at most one task per host that reads whole pieces of one shard. Thread-safe. */
public final class HostRechecks {
  private static final Logger LOG = LoggerFactory.getLogger(HostRechecks.class);

  /** A client waits as long as bytes arrive. This admits a full piece at 0.01 Mbit/s. */
  static final Duration READ_DEADLINE = Duration.ofMinutes(30);

  /** A task starts no read after this long, so that the next one works from current records. */
  private static final Duration TASK_DURATION = Duration.ofSeconds(30);

  private final MaintenanceContext context;
  private final Shard shard;
  private final boolean urgent;
  private final Set<Integer> busyHostIds = ConcurrentHashMap.newKeySet();

  public HostRechecks(MaintenanceContext context, Shard shard, boolean urgent) {
    this.context = context;
    this.shard = shard;
    this.urgent = urgent;
  }

  /** Starts task, unless the host is removed or its previous task still runs. */
  public void startTask(int hostId, Consumer<HostRecord> task) {
    HostRecord host = context.cluster().getSnapshot().findHost(hostId);
    if (host == null || host.getStatus().getRemoved() || !busyHostIds.add(hostId)) {
      return;
    }
    context
        .executor()
        .execute(() -> {
          try {
            task.accept(host);
          } catch (RuntimeException e) {
            if (shard.isLeader()) {
              LOG.warn(
                  "Shard {} cannot recheck host {}: {}", shard.getShardId(), hostId, e.toString());
            }
          } finally {
            busyHostIds.remove(hostId);
          }
        });
  }

  /** Verifies the host's pieces of the chunks that are not live, in order, while it answers. */
  void verifyPieces(HostRecord host, List<Integer> chunkIndexes) {
    long startNanos = System.nanoTime();
    for (List<Integer> batch : Lists.partition(chunkIndexes, context.getReadBatchSize())) {
      if (!shard.isLeader() || System.nanoTime() - startNanos > TASK_DURATION.toNanos()) {
        return;
      }
      List<PieceLocation> pieces =
          PieceLocation.readHostPieces(shard, ReadPurpose.AUDIT, host, Ints.toArray(batch));
      pieces.removeIf(PieceLocation::isLive);
      if (!pieces.isEmpty() && verifyBatch(pieces).stream().allMatch(Verdict.UNKNOWN::equals)) {
        return;
      }
    }
  }

  private List<Verdict> verifyBatch(List<PieceLocation> pieces) {
    return context
        .recheckLimiter()
        .limitReads(
            pieces,
            context.config().dataPieces(),
            urgent,
            () ->
                context
                    .checker()
                    .verifyPieces(shard, pieces, HostDeadline.startTimer(READ_DEADLINE)));
  }
}
