package io.wimbrel.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.ShardReadCounts;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The read of a repair commit counts once, also if its leader fails before it applies the entry.
 */
final class LeaderlessReadsTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsTheReadOfACommitOnce(boolean leaderApplies, @TempDir Path directory) {
    var history = new TestHistory(directory);
    history.addChunk(1, 15);
    history.beginRepair(1, 15);
    history.countReads("metadata-0", 1);
    history.replacePieces(1, 15, 29);
    history.addEvent("metadata-1", createCounts("repair_replication", 1));
    if (leaderApplies) {
      history.addEvent("metadata-0", createCounts("repair", 2).setLeading(true));
    }
    history.addEvent("metadata-2", createCounts("repair_replication", 1));

    assertThat(history.assertViolations().metadataReadsPerRepair()).isEqualTo(2);
  }

  private static ShardReadCounts.Builder createCounts(String purpose, long readCount) {
    return ShardReadCounts.newBuilder().setRepairLogIndex(9).putReadsByPurpose(purpose, readCount);
  }
}
