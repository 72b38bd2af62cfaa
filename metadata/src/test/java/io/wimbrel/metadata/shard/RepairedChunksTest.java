package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.RepairCommit;
import org.junit.jupiter.api.Test;

/** repaired_chunks counts each completed repair once. The threshold is 5 of 6 pieces. */
class RepairedChunksTest extends ShardFixture {
  @Test
  void commitAfterTheCompletingOneIsNoFurtherRepair() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4, 5);
    shard.commitRepair(shard.createCommit(chunk, 5, 6));
    RepairCommit.Builder later = shard.createCommit(chunk, 5, 7);
    later.getReplacementsBuilder(0).getPieceBuilder().setPieceIndex(6);
    shard.commitRepair(later);

    assertThat(shard.getStatus().getRepairCommits()).isEqualTo(2);
    assertThat(shard.getStatus().getRepairedChunks()).isOne();
  }

  @Test
  void firstStageThatReturningHostsMakeTheLastIsACommitButNoCompletedRepair() {
    FileChunk chunk = shard.putChunk("a", 1, 2, 3, 4, 5);
    shard.setOnline(false, 1, 2);
    shard.commitRepair(shard.createCommit(chunk, 5, 6));
    shard.setOnline(true, 1, 2);

    assertThat(shard.getHealth("a")).isEqualTo(6);
    assertThat(shard.getStatus().getRepairCommits()).isOne();
    assertThat(shard.getStatus().getRepairedChunks()).isZero();
  }
}
