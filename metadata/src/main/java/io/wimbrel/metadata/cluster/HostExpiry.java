package io.wimbrel.metadata.cluster;

import com.google.common.collect.Lists;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.metadata.cluster.v1.ExpireHosts;
import io.wimbrel.metadata.cluster.v1.HostExpiryPass;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardHosts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the cluster group's leader: deletes the records of hosts that are gone for good. A pass runs
 * every host_expiry_s. It deletes the hosts that have been offline or removed since before the
 * previous pass, and on which no shard records a piece.
 */
public final class HostExpiry {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostExpiry.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_REQUEST_HOSTS = 100;

  private final NodeContext context;
  private final ClusterReplica replica;

  private HostExpiry(NodeContext context, ClusterReplica replica) {
    this.context = context;
    this.replica = replica;
  }

  public static PeriodicTask start(NodeContext context, ClusterReplica replica) {
    return PeriodicTask.start(
        "host-expiry", CHECK_INTERVAL, new HostExpiry(context, replica)::runPassIfDue);
  }

  private void runPassIfDue() {
    long nowMs = System.currentTimeMillis();
    HostExpiryPass previousPass = replica.stateMachine().getHostExpiryPass();
    // The absolute value keeps a pass from a clock that was ahead from suppressing later ones.
    if (!replica.isLeader()
        || Math.abs(nowMs - previousPass.getTimeMs())
            < TimeUnit.SECONDS.toMillis(context.config().hostExpiryS())) {
      return;
    }
    var command = ExpireHosts.newBuilder().setPreviousPass(previousPass).setTimeMs(nowMs);
    for (List<Integer> hostIds :
        Lists.partition(replica.stateMachine().listExpirableHosts(), MAX_REQUEST_HOSTS)) {
      command.addAllHostIds(selectEmptyHosts(hostIds));
    }
    Rpcs.await(
        replica.proposeCommand(
            ClusterCommand.newBuilder().setExpireHosts(command), ClusterVersion.class));
    LOGGER.info("Expired the records of {} hosts", command.getHostIdsCount());
  }

  private List<Integer> selectEmptyHosts(List<Integer> candidateIds) {
    List<Integer> hostIds = candidateIds;
    for (int shardId = 0;
        shardId < replica.stateMachine().getShardCount() && !hostIds.isEmpty();
        shardId++) {
      var request = ShardHosts.newBuilder().setShardId(shardId).addAllHostIds(hostIds).build();
      hostIds =
          Rpcs.await(
                  context
                      .metadata()
                      .callShard(
                          shardId, ShardHealthServiceGrpc.getSelectEmptyHostsMethod(), request))
              .getHostIdsList();
    }
    return hostIds;
  }
}
