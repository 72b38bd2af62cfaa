package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PathHealth;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthQueriesTest extends ShardFixture {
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
