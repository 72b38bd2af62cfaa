package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.billing.UsageReporter;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.UsageKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Runs the {@link HostMeter} of each shard replica on this node. Thread-safe. */
final class HostMeters implements AutoCloseable {
  private static final Duration SCAN_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final NodeContext context;
  private final ClusterView view;
  private final ResourceStack resources = new ResourceStack();
  private final UsageReporter reporter;
  private final Map<Integer, HostMeter> metersByShard = new ConcurrentHashMap<>();

  HostMeters(NodeContext context, ClusterView view) {
    this.context = context;
    this.view = view;
    reporter = resources.addResource(new UsageReporter(context, view, UsageKind.USAGE_KIND_HOST));
    resources.addResource(
        PeriodicTask.start("usage-accrual", UsageReporter.STEP_INTERVAL, this::accrueUsage));
    resources.addResource(
        PeriodicTask.start(
            "host-bytes",
            SCAN_CHECK_INTERVAL,
            () -> metersByShard.values().forEach(HostMeter::measureStoredBytes)));
  }

  void addShard(ShardReplica replica) {
    metersByShard.put(
        replica.getShardId(),
        new HostMeter(
            replica,
            context.config(),
            () -> listObservedHosts(replica.getShardId()),
            (epochDay, hostId, increment) ->
                reporter.addUsage(reporter.getHostShardId(hostId), epochDay, hostId, increment)));
  }

  void removeShard(int shardId) {
    metersByShard.remove(shardId);
  }

  private void accrueUsage() {
    for (HostMeter meter : metersByShard.values()) {
      // A proposal fails when the leader changes, and the next leader continues.
      var _ = meter.accrueUsage();
    }
  }

  private List<HostRecord> listObservedHosts(int shardId) {
    return view.getSnapshot().getHosts().stream()
        .filter(host ->
            !host.getStatus().getRemoved()
                && reporter.getHostShardId(host.getStatus().getHostId()) == shardId)
        .toList();
  }

  @Override
  public void close() {
    resources.close();
  }
}
