package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.maintenance.recheck.SourceConfirmer;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.testkit.hosts.v1.HostFault.Action;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Piece i of the one chunk is on host i + 1. */
class SourceConfirmerTest {
  @AutoClose private final MaintenanceFixture fixture;

  SourceConfirmerTest(@TempDir Path directory) {
    fixture = new MaintenanceFixture(directory);
    fixture.saveFiles(1, 1);
  }

  @Test
  void onlyAHostThatAnswersProbesButFailsReadsLosesItsPiece() {
    fixture.interceptor =
        (method, hostId, _) ->
            hostId == 3 || (hostId == 2 && method.equals("readPiece"))
                ? CompletableFuture.failedFuture(SimulatedTasks.createTimeout())
                : null;

    assertThat(checkAllSources()).isEqualTo(0b0010);
  }

  @Test
  void marksMissingAndCorruptPieces() {
    fixture.injectFault(2, Action.DROP_PIECES, 1);
    fixture.injectFault(3, Action.CORRUPT, 1);

    assertThat(checkAllSources()).isEqualTo(0b0110);
  }

  /** Returns the resulting unreadable_mask. */
  private long checkAllSources() {
    new SourceConfirmer(fixture.context, fixture.shard).checkSources(0, readRecord(), 0b1111);
    fixture.awaitIdleTasks();
    return readRecord().getUnreadableMask();
  }

  private ChunkRecord readRecord() {
    return fixture.shard.readChunks(ReadPurpose.FSCK, new int[] {0}).getFirst();
  }
}
