package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Context;
import io.wimbrel.protocol.v1.ChunkDeficit;
import io.wimbrel.protocol.v1.FileTotals;
import io.wimbrel.protocol.v1.FileTotalsRequest;
import io.wimbrel.protocol.v1.UnavailableFile;
import io.wimbrel.protocol.v1.UnavailableFilesRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LossQueriesTest extends ShardFixture {
  @Test
  void countsAndListsEveryUnavailableFileAcrossBatches() {
    List<String> expectedKeys = new ArrayList<>();
    for (int index = 100; index < 500; index++) {
      expectedKeys.add(index + "/lost");
      shard.putChunk(index + "/lost", 1, 2, 3, 4);
      shard.putChunk(index + "/readable", 3, 4, 5, 6);
    }
    assertThat(computeTotals(100).getSubscribersList()).isEmpty();
    shard.setOnline(false, 1, 2, 3);

    FileTotals totals = computeTotals(100);
    long fileBytes = shard.getFile("100/lost").getInfo().getSize();
    assertThat(totals.getSubscribers(0).getFileCount()).isEqualTo(800);
    assertThat(totals.getSubscribers(0).getUnavailableFileCount()).isEqualTo(400);
    assertThat(totals.getSubscribers(0).getUnavailableByteCount()).isEqualTo(400 * fileBytes);
    assertThat(totals.getSampled()).isTrue();
    assertThat(totals.getSamplesCount()).isBetween(70, 150);
    assertThat(listKeys("", 300)).isEqualTo(expectedKeys.subList(0, 300));
    assertThat(listKeys(expectedKeys.get(299), 300)).isEqualTo(expectedKeys.subList(300, 400));
  }

  @Test
  void pagesSparseLossWithoutScanAndInTheOrderOfScan() {
    // UTF-8 and UTF-16 order the last two keys differently.
    List<String> expectedKeys = List.of("z", "z/a", "\uFF21", "\uD83D\uDE00");
    expectedKeys.reversed().forEach(key -> shard.putChunk(key, 1, 2, 3, 4));
    for (int index = 0; index < 500; index++) {
      shard.putChunk("other-" + index, 3, 4, 5, 6);
    }
    shard.setOnline(false, 1, 2, 3);

    assertThat(listKeys("", 3)).isEqualTo(expectedKeys.subList(0, 3));
    assertThat(listKeys("z/a", 3)).isEqualTo(expectedKeys.subList(2, 4));
    assertThat(shard.replica.getReadCounts().get("health_query")).isLessThan(50);

    shard.setOnline(false, 4, 5);
    assertThat(listKeys("y", 4)).isEqualTo(expectedKeys);
  }

  @Test
  void stopsScanOfCancelledCall() {
    shard.putChunk("key", 1, 2, 3, 4);
    shard.setOnline(false, 1, 2, 3);
    try (var context = Context.current().withCancellation()) {
      context.cancel(null);
      assertThatThrownBy(() -> context.run(() -> computeTotals(100)))
          .hasMessageContaining("CANCELLED");
    }
  }

  @Test
  void namesOnlyHostsWhoseReturnAddsLivePiece() {
    shard.reportPiece(shard.putChunk("key", 1, 2, 3, 4, 5), 0, false);
    shard.updateHosts(status -> status.setRemoved(true), 2);
    shard.updateHosts(status -> status.setQuarantined(true), 3);
    shard.setOnline(false, 1, 2, 3, 4);

    FileTotals totals = computeTotals(100);
    assertThat(totals.getSampled()).isFalse();
    assertThat(totals.getSamples(0).getChunksList())
        .containsExactly(ChunkDeficit.newBuilder().setMissingPieceCount(1).addHostIds(4).build());
  }

  @Test
  void omitsOpenUploadOverReadableFile() {
    shard.putChunk("key", 3, 4, 5, 6);
    shard.beginUpload("key", "upload", true);
    shard.uploadPart("key", "upload", 1, shard.createChunk(1, 2, 3, 4));
    shard.setOnline(false, 1, 2, 3);

    assertThat(computeTotals(100).getSubscribersList()).isEmpty();
    assertThat(listKeys("", 10)).isEmpty();
  }

  @Test
  void includesUndecodableFile() {
    shard.putChunk("undecodable", 1, 2, 3, 4);
    shard.putChunk("intact", 1, 2, 3, 4);
    shard.stateMachine.callLocked(health -> {
      health.setForcedUnavailable(0, true);
      return null;
    });

    assertThat(listKeys("", 10)).containsExactly("undecodable");
    assertThat(computeTotals(100).getSamples(0).getUndecodable()).isTrue();
  }

  private FileTotals computeTotals(int sampleChunks) {
    return new LossQueries(shard.stateMachine)
        .computeTotals(
            FileTotalsRequest.newBuilder()
                .setAffectedOnly(true)
                .setSampleChunks(sampleChunks)
                .build());
  }

  private List<String> listKeys(String afterKey, int maxFiles) {
    var request =
        UnavailableFilesRequest.newBuilder()
            .setSubscriberId(TestShard.createHeader().getSubscriberId())
            .setAfterKey(afterKey)
            .setMaxFiles(maxFiles);
    return new LossQueries(shard.stateMachine)
        .listUnavailableFiles(request.build()).getFilesList().stream()
            .map(UnavailableFile::getKey)
            .toList();
  }
}
