package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.wimbrel.codec.PieceFormat;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.Surplus;
import io.wimbrel.protocol.v1.SurplusRequest;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SurplusQueryTest extends ShardFixture {
  @BeforeEach
  void assignProviders() {
    shard.updateHosts(
        status -> status.setProviderId(100 + status.getHostId()), 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void chargesEachReturnedPieceToItsProviderAtItsOwnSize() {
    putChunkWithSurplus("small", 100, 1);
    putChunkWithSurplus("large", 90_000, 2);
    shard.putChunk("complete", 1, 2, 3, 4, 5, 6);

    assertThat(computeSurplus(2).getSampled()).isFalse();
    assertThat(computeSurplus(2).getBytesByProviderIdMap())
        .isEqualTo(Map.of(101, getPieceBytes(100), 102, getPieceBytes(90_000)));
    shard.setOnline(false, 5);
    assertThat(computeSurplus(2).getBytesByProviderIdMap()).isEmpty();
  }

  @Test
  void samplesLargeSurplusWithoutBiasFromPeriodicChunks() {
    for (int index = 0; index < 800; index++) {
      putChunkWithSurplus("file-" + index, 100, 1 + index % 2);
    }
    long expectedBytes = 400 * getPieceBytes(100);

    Surplus sample = computeSurplus(200);

    assertThat(sample.getSampled()).isTrue();
    assertThat(shard.replica.getReadCounts().get("health_query")).isLessThan(210);
    assertThat(sample.getBytesByProviderIdOrThrow(101))
        .isCloseTo(expectedBytes, withinPercentage(20));
    assertThat(computeSurplus(0).getBytesByProviderIdMap())
        .isEqualTo(Map.of(101, expectedBytes, 102, expectedBytes));
  }

  /** Repairs a chunk while returningHostId is offline. */
  private void putChunkWithSurplus(String key, int length, int returningHostId) {
    shard.putFile(key, shard.createChunk(1, 2, 3, 4, 5, 6).toBuilder().setLength(length).build());
    FileChunk chunk = shard.getFile(key).getChunks(0);
    shard.setOnline(false, returningHostId);
    shard.commitRepair(
        shard
            .createCommit(chunk, 0, 7)
            .setReplacements(0, PieceReplacement.newBuilder().setPiece(shard.createPiece(6, 7))));
    shard.setOnline(true, returningHostId);
  }

  private Surplus computeSurplus(int samplePieces) {
    return new SurplusQuery(shard.stateMachine)
        .computeSurplus(SurplusRequest.newBuilder().setSamplePieces(samplePieces).build());
  }

  private static long getPieceBytes(int chunkLength) {
    return PieceFormat.forChunk(TestShard.CONFIG.toErasureScheme(), chunkLength).getSealedBytes();
  }
}
