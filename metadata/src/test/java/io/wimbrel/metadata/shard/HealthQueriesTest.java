package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.WorstFilesRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HealthQueriesTest extends ShardFixture {
  @Test
  void reportsUndecodableChunkAsUnavailable() {
    shard.putChunk("undecodable", 1, 2, 3, 4);
    shard.putChunk("intact", 1, 2, 3, 4);
    shard.stateMachine.callLocked(health -> {
      health.setForcedUnavailable(0, true);
      return null;
    });
    var queries = new HealthQueries(shard.stateMachine);
    var request = WorstFilesRequest.newBuilder().setMaxHealth(1).setMaxEntries(10);

    assertThat(queries.listWorstFiles(request.build()).getEntriesList()).isEmpty();
    assertThat(queries.listWorstFiles(request.setIncludeUndecodable(true).build()).getEntriesList())
        .extracting(EntryHealth::getPath)
        .containsExactly("undecodable");
    assertThat(queries.getShardStatus("node").getUndecodableChunksByHealthMap())
        .isEqualTo(Map.of(4, 1L));
  }
}
