package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardAdditionsTest {
  private static final List<Endpoint> NODES =
      IntStream.rangeClosed(1, 5).mapToObj(port -> new Endpoint("127.0.0.1", port)).toList();
  private static final ReplicaPlacement ONE_SHARD =
      new ReplicaPlacement(7, NODES, NODES.subList(0, 1), List.of(NODES, NODES), Sites.NONE);

  private final ReplicaPlacement pending =
      ShardAdditions.addGroups(ONE_SHARD, 3, Set.copyOf(NODES.subList(0, 4)), 1000);

  @Test
  void placesPendingGroupsOnReachableNodesThatAreNotRetiring() {
    assertThat(pending.groups().subList(2, 4))
        .allSatisfy(nodes -> assertThat(nodes).hasSameElementsAs(NODES.subList(1, 4)));
    assertThat(pending.countActiveShards()).isEqualTo(1);
    assertThat(pending.completeAddition().countActiveShards()).isEqualTo(3);
  }

  @Test
  void repeatedRequestHasNoEffect() {
    for (ReplicaPlacement placement : List.of(pending, pending.completeAddition())) {
      assertThat(ShardAdditions.addGroups(placement, 3, Set.copyOf(NODES), 2000))
          .isEqualTo(placement);
    }
  }

  @Test
  void recordAndFileKeepTheAddition() {
    assertThat(ReplicaPlacement.fromRecord(pending.toRecord())).isEqualTo(pending);
    assertThat(
            Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(pending), ReplicaPlacement.class))
        .isEqualTo(pending);
  }

  @Test
  void fileWithoutAnAdditionHasOnlyTheKeysOfEarlierBuilds() {
    assertThat(Json.MAPPER.valueToTree(ONE_SHARD).propertyNames())
        .isSubsetOf("version", "nodes", "retiring_nodes", "groups", "sites");
  }

  @Test
  void refusesImpossibleRequests() {
    Set<Endpoint> nodes = Set.copyOf(NODES);
    assertThatThrownBy(() -> ShardAdditions.addGroups(pending, 4, nodes, 2000))
        .hasMessageContaining("from 1 to 3 shards is not complete");
    assertThatThrownBy(() -> ShardAdditions.addGroups(pending.completeAddition(), 2, nodes, 2000))
        .hasMessageContaining("total shard count");
    assertThatThrownBy(() -> ShardAdditions.addGroups(ONE_SHARD, 1025, nodes, 2000))
        .hasMessageContaining("1024");
    assertThatThrownBy(
            () -> ShardAdditions.addGroups(ONE_SHARD, 2, Set.copyOf(NODES.subList(0, 3)), 2000))
        .hasMessageContaining("needs 3 metadata nodes");
  }
}
