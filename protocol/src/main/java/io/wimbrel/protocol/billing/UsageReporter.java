package io.wimbrel.protocol.billing;

import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BillingServiceGrpc;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.UsageKind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the usage that a process measures to the shards, from feature level 4. */
public final class UsageReporter implements AutoCloseable {
  public static final Duration STEP_INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(UsageReporter.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final NodeContext context;
  private final ClusterView view;
  private final UsageBuffer buffer;
  private final PeriodicTask task;

  public UsageReporter(NodeContext context, ClusterView view, UsageKind kind) {
    this.context = context;
    this.view = view;
    buffer = new UsageBuffer(kind, Rpcs.newRequestId().asReadOnlyByteBuffer().getLong());
    task =
        PeriodicTask.start(
            "usage-reports",
            STEP_INTERVAL,
            () -> {
              // The next step repeats a report that fails.
              var _ = sendReports(STEP_INTERVAL);
            });
  }

  /** Returns the UTC day that contains the Unix time timeMs. */
  public static int toEpochDay(long timeMs) {
    return (int) TimeUnit.MILLISECONDS.toDays(timeMs);
  }

  /**
   * Returns the shard that keeps the usage of hostId. It is an initial shard, so that all processes
   * agree while shards are added. Queries do not depend on this choice.
   */
  public int getHostShardId(int hostId) {
    return hostId % context.config().shardCount();
  }

  /** Applies increment to today's unreported usage of id. */
  public void addUsage(int shardId, int id, Consumer<DailyUsage.Builder> increment) {
    addUsage(shardId, toEpochDay(System.currentTimeMillis()), id, increment);
  }

  public void addUsage(int shardId, int epochDay, int id, Consumer<DailyUsage.Builder> increment) {
    if (view.getSnapshot().getFeatureLevel() >= FeatureLevels.LEVEL_4) {
      buffer.addUsage(shardId, epochDay, id, increment);
    }
  }

  /** Completes with true once every report is acknowledged, and with false after a failure. */
  private CompletableFuture<Boolean> sendReports(Duration timeout) {
    return CompletableFuture.allOf(
            buffer.prepareReports().stream()
                .map(report ->
                    context
                        .metadata()
                        .callShard(
                            report.getShardId(),
                            BillingServiceGrpc.getReportUsageMethod(),
                            report,
                            timeout)
                        .thenRun(() -> buffer.acknowledgeReport(report)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, error) -> error == null);
  }

  /** Sends the remaining usage, for up to CLOSE_TIMEOUT. */
  @Override
  public void close() {
    task.close();
    long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    while (!buffer.isEmpty()) {
      Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
      if (!timeout.isPositive()
          || !sendReports(timeout)
              .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
              .join()) {
        LOGGER.info("The last usage of this process may be missing from the billing records");
        return;
      }
    }
  }
}
