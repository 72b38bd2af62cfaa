package io.wimbrel.metadata.placement;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.grpc.Status;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.raft.ClusterSurvey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The two placement changes that add shards: the first creates their groups, and the second
 * activates them.
 */
final class ShardAdditions {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  private ShardAdditions() {}

  /**
   * Returns placement with shardCount shards, of which the new ones are pending. Repeating a
   * request has no effect.
   */
  static ReplicaPlacement addGroups(
      ReplicaPlacement placement, int shardCount, Set<Endpoint> reachableNodes, long startIndex) {
    int placedCount = MetadataGroups.countShards(placement.groups().size());
    if (shardCount == placedCount) {
      return placement;
    }
    if (placement.hasPendingGroups()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the change from %d to %d shards is not complete; see 'wimbrel metadata status'"
                  .formatted(placement.countActiveShards(), placedCount))
          .asRuntimeException();
    }
    checkRange("the total shard count", shardCount, placedCount, ClusterConfig.MAX_SHARD_COUNT);
    List<Endpoint> nodes =
        placement.listActiveNodes().stream().filter(reachableNodes::contains).toList();
    int requiredCount =
        Math.min(ReplicaPlacement.MIN_REPLICA_COUNT, placement.listActiveNodes().size());
    if (nodes.size() < requiredCount) {
      throw Status.UNAVAILABLE
          .withDescription(
              "a new shard needs %d metadata nodes, but only %s answer"
                  .formatted(requiredCount, nodes))
          .asRuntimeException();
    }
    var initial = ReplicaPlacement.createInitial(nodes, placement.sites());
    List<List<Endpoint>> groups = new ArrayList<>(placement.groups());
    while (groups.size() < MetadataGroups.countGroups(shardCount)) {
      groups.add(initial.getGroupNodes(groups.size()));
    }
    return new ReplicaPlacement(
        placement.version(),
        placement.nodes(),
        placement.retiringNodes(),
        groups,
        placement.sites(),
        new ReplicaPlacement.Addition(placement.groups().size(), startIndex, true));
  }

  /**
   * Returns whether every pending shard has a leader and the current host table, without which it
   * would stop repair. Blocks.
   */
  static boolean arePendingShardsReady(
      MetadataClient metadata, ReplicaPlacement placement, ClusterSurvey survey) {
    int[] shardIds =
        IntStream.range(
                placement.countActiveShards(),
                MetadataGroups.countShards(placement.groups().size()))
            .toArray();
    if (!IntStream.of(shardIds)
        .allMatch(
            shardId -> survey.groups().get(MetadataGroups.getGroupIndex(shardId)).hasLeader())) {
      return false;
    }
    long eventSequence = metadata.fetchVersion().getHostEventSequence();
    return IntStream.of(shardIds)
        .mapToObj(shardId ->
            metadata
                .callShard(
                    shardId,
                    ShardHealthServiceGrpc.getGetShardStatusMethod(),
                    ShardRequest.newBuilder().setShardId(shardId).build(),
                    STATUS_TIMEOUT)
                .handle((status, error) ->
                    error == null && status.getHostEventSequence() >= eventSequence))
        .toList()
        .stream()
        .allMatch(Rpcs::await);
  }
}
