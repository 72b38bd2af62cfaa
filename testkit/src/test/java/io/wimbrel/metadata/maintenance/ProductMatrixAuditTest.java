package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.host.HostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of 30 hosts has one piece of every chunk. */
class ProductMatrixAuditTest {
  private static final int CHUNK_COUNT = 12;
  private static final int[] HOST_IDS = IntStream.rangeClosed(1, 30).toArray();

  @AutoClose private final MaintenanceFixture fixture;

  ProductMatrixAuditTest(@TempDir Path directory) {
    fixture =
        new MaintenanceFixture(
            directory, ConfigFiles.createStandaloneConfig(Map.of("shard_count", 2)));
    fixture.addHosts(HOST_IDS.length - fixture.getSnapshot().getHosts().size());
    for (int chunkId = 1; chunkId <= CHUNK_COUNT; chunkId++) {
      NewChunk chunk = fixture.storeProductMatrixChunk(chunkId, HOST_IDS);
      assertThat(fixture.commitFile("file-" + chunkId, chunk)).isEmpty();
    }
    fixture.reconcileHosts();
  }

  @Test
  void quarantinesSuspectHostThatForgesOnlyContributions() {
    fixture.interceptor =
        (method, hostId, arguments) ->
            method.equals("readContributions") && hostId == 1
                ? CompletableFuture.completedFuture(new byte[(int) arguments.get(3)])
                : null;

    fixture.auditor.reportCorruptHost(1);
    fixture.auditor.reportCorruptHost(2);
    fixture.runJobs(Duration.ofMinutes(2));

    assertThat(fixture.getHost(1).getStatus().getQuarantined()).isTrue();
    assertReleased(2);
  }

  @Test
  void releasesSuspectHostOfAReleaseWithoutContributions() {
    fixture.interceptor =
        (method, _, _) ->
            switch (method) {
              case "computesContributions" -> false;
              case "readContributions" ->
                  CompletableFuture.failedFuture(
                      new HostException(HostException.Code.UNSUPPORTED, "injected"));
              default -> null;
            };

    fixture.updateHost(HostChange.newBuilder().setHostId(1).setFailedAuditCount(1).build());
    fixture.runJobs(Duration.ofMinutes(2));

    assertReleased(1);
  }

  @Test
  void collectionCountsChunkWithDamagedKeyAsUnavailableUntilItIsDeleted() {
    NewChunk damaged =
        fixture.storeProductMatrixChunk(100, HOST_IDS).toBuilder()
            .setWrappedKey(ByteString.copyFrom(new byte[40]))
            .build();
    assertThat(fixture.commitFile("damaged", damaged)).isEmpty();

    fixture.runPass(Mode.COLLECT, 0);

    assertThat(fixture.shard.countUnavailableChunks()).isOne();
    assertThat(fixture.countStoredPieces()).isEqualTo((CHUNK_COUNT + 1) * HOST_IDS.length);

    fixture.deleteFile("damaged");
    assertThat(fixture.commitFile("new", fixture.storeProductMatrixChunk(101, HOST_IDS))).isEmpty();
    fixture.runPass(Mode.COLLECT, 0);

    assertThat(fixture.shard.countUnavailableChunks()).isZero();
  }

  private void assertReleased(int hostId) {
    assertThat(fixture.getHost(hostId).getFailedAuditCount()).isZero();
    assertThat(fixture.getHost(hostId).getStatus().getQuarantined()).isFalse();
  }
}
