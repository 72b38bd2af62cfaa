package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.LeaseResponse;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.scheduler.Scheduler;
import io.wimbrel.scheduler.SchedulerEnvironment;
import io.wimbrel.scheduler.SchedulerRpcs;

/** Runs the production {@link Scheduler}. Its address is its index in the cluster. */
final class SimulatedScheduler extends SimulatedProcess implements SchedulerRpcs {
  private record LeaseResult(LeaseResponse response, SimulatedClusterGroup.View view) {}

  private final SimulatedCluster cluster;
  private final String address;
  private Scheduler scheduler;

  SimulatedScheduler(SimulatedCluster cluster, int index) {
    super(cluster.time);
    this.cluster = cluster;
    address = Integer.toString(index);
    scheduler = createScheduler();
  }

  private Scheduler createScheduler() {
    var environment =
        new SchedulerEnvironment(cluster.config, this::getClockNanos, this, cluster.checker);
    return new Scheduler(environment, time.getRandom().nextLong() | 1, address);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  void resetState() {
    scheduler = createScheduler();
  }

  @Override
  long runStep() {
    return scheduler.runStep();
  }

  @Override
  void updateView(SimulatedClusterGroup.View view) {
    scheduler.updateCluster(view.hostEventSequence(), Settings.getDefaultInstance());
  }

  @Override
  public void acquireLease(LeaseRequest request, ResultCallback<LeaseResponse> callback) {
    SimulatedClusterGroup group = cluster.group;
    cluster.network.<LeaseResult>callProcess(
        this,
        group,
        TIMEOUT,
        responder ->
            responder.accept(new LeaseResult(group.acquireLease(request), group.createView())),
        result -> {
          if (result != null) {
            group.deliverView(this, result.view());
          }
          callback.handleResult(result == null ? null : result.response());
        });
  }

  @Override
  public void pollShard(PollShardRequest request, ResultCallback<PollShardResponse> callback) {
    SimulatedShard shard = cluster.shards.get(request.getShardId());
    cluster.network.callProcess(
        this,
        shard,
        TIMEOUT,
        responder -> responder.accept(shard.coordinator.pollShard(request)),
        callback);
  }
}
