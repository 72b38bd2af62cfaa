package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.wimbrel.protocol.v1.EntryHealth;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PathHealth;
import io.wimbrel.protocol.v1.WorstFilesRequest;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void describesOpenUploadThatIsLessHealthyThanSavedFile() {
    shard.putFile("saved", createChunk(2));
    for (String key : new String[] {"saved", "new"}) {
      shard.beginUpload(key, "upload", true);
      shard.uploadPart(key, "upload", 1, createChunk(1));
    }
    assertThat(shard.getPathHealth("saved").getOpenUpload()).isFalse();

    shard.setOnline(false, 1);

    assertThat(shard.getPathHealth("").getChildrenList())
        .hasSize(3)
        .allSatisfy(child -> {
          PathHealth described = shard.getPathHealth(child.getPath());
          assertThat(described.getOpenUpload()).isTrue();
          assertThat(described.getEntry().getHealth()).isEqualTo(shard.getHealth(""));
          assertThat(described.getChunksList()).hasSize(1);
        });
  }

  @Test
  void describesDirectoriesBelowTheDepthOfTheHealthTree() {
    String path = "d/".repeat(40);
    IntStream.range(0, 300).forEach(index -> shard.putFile(path + "a/" + index));
    shard.putFile(path + "sub/deeper/file", createChunk(1));
    shard.beginUpload(path + "open", "upload", true);
    shard.uploadPart(path + "open", "upload", 1, createChunk(2));
    shard.setOnline(false, 1, 2);
    int pieceCount = shard.stateMachine.getConfig().totalPieces();

    assertThat(shard.getHealth(path)).isEqualTo(pieceCount - 2);
    assertThat(shard.getHealth(path + "sub")).isEqualTo(pieceCount - 2);
    assertThat(shard.getPathHealth(path).getChildrenList())
        .extracting(EntryHealth::getPath, EntryHealth::getDirectory, EntryHealth::getHealth)
        .containsExactly(
            tuple(path + "sub/", true, pieceCount - 2),
            tuple(path + "open", false, pieceCount - 1),
            tuple(path + "a/", true, pieceCount));
    assertThat(shard.getPathHealth(path + "absent/").hasEntry()).isFalse();
  }

  @Test
  void namesChunkOnDrainingHostAmongEquallyHealthyOnes() {
    shard.putFile("file", createChunk(2), createChunk(1), createChunk(2));
    assertThat(shard.getPathHealth("file").hasWaitingChunkIndex()).isFalse();

    shard.updateHosts(status -> status.setDraining(true), 1);

    assertThat(shard.getPathHealth("file").getWaitingChunkIndex())
        .isEqualTo(shard.getFile("file").getChunks(1).getChunkIndex());
  }

  @Test
  void successorReportsReadsOfPreviousLeader(@TempDir Path successorDirectory) {
    shard.putFile("file", createChunk(1));
    shard.getFile("file");
    long readCount = shard.replica.getReadCounts().get("client");
    shard.deleteFile("file");
    Map<String, Long> expected = shard.getStatus().getCommittedReadsByPurposeMap();

    try (var successor = new TestShard(successorDirectory)) {
      successor.replayLog(shard);
      assertThat(successor.getStatus().getCommittedReadsByPurposeMap())
          .containsEntry("client", readCount)
          .isEqualTo(expected);
    }
  }

  private NewChunk createChunk(int firstHostId) {
    int pieceCount = shard.stateMachine.getConfig().totalPieces();
    return shard.createChunk(IntStream.range(firstHostId, firstHostId + pieceCount).toArray());
  }
}
