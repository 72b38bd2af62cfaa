package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.raft.ReplicaListing.Row;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaListingTest extends GroupTestBase {
  @Test
  void listsPlacedReplicasThatAreNotOpen() {
    startGroup();
    group.getMember(2).runtime().stopGroup(0);

    List<Row> rows = ReplicaListing.queryReplicas(group.getMember(0).context()).replicas();

    assertThat(rows)
        .filteredOn(row -> row.groupIndex() == 0)
        .extracting(Row::phase)
        .containsExactly("active", "active", "failed");
    assertThat(rows)
        .filteredOn(row -> row.groupIndex() == 1)
        .extracting(Row::phase)
        .containsExactly("starting", "starting", "starting");
  }

  @Test
  void listingWithoutLeaderIsNoBaseline() {
    var beforeRestore =
        new ReplicaListing(List.of(createRow("unknown", 0)), List.of(), Sites.NONE, List.of());
    var afterRestore =
        new ReplicaListing(
            List.of(createRow("leader", 9), createRow("follower", 0)),
            List.of(),
            Sites.NONE,
            List.of());

    assertThat(afterRestore.hasCaughtUp(beforeRestore)).isFalse();
  }

  private static Row createRow(String role, long appliedIndex) {
    return new Row(0, "cluster", Endpoint.parse("127.0.0.1:7100"), "active", role, 1, appliedIndex);
  }
}
