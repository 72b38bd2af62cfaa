package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkKey;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairKeysTest {
  private final MasterKeyRing ring =
      MasterKeyRing.fromKeys(
          List.of(
              new MasterKey(1, Secrets.generateBytes(32)),
              new MasterKey(2, Secrets.generateBytes(32))));

  @ParameterizedTest
  @CsvSource({
    "1, CHUNK_CODE_REED_SOLOMON",
    "2, CHUNK_CODE_REED_SOLOMON",
    "1, CHUNK_CODE_PRODUCT_MATRIX",
    "2, CHUNK_CODE_PRODUCT_MATRIX"
  })
  void answerHasTheKeyWithWhichTheChunkWasWritten(int version, ChunkCode code) {
    ChunkKey key = NewChunks.generateKey(ring.getKey(version), code);
    BegunRepair answer = addKeys(createRepair(code, key));
    assertThat(answer.getChunkKey()).isEqualTo(key.getPlaintext());
    assertThat(answer.hasRecodingKey()).isFalse();
  }

  @Test
  void refusedRepairHasNoKey() {
    var refusal = BegunRepair.newBuilder().setLeaseHeld(true);
    assertThat(addKeys(refusal)).isEqualTo(refusal.build());
  }

  @Test
  void damagedKeyAndUnknownVersionYieldAnEmptyKey() {
    ChunkCode code = ChunkCode.CHUNK_CODE_PRODUCT_MATRIX;
    ChunkKey key = NewChunks.generateKey(ring.getKey(1), code);
    for (int version : List.of(2, 3)) {
      BegunRepair answer =
          addKeys(createRepair(code, key.toBuilder().setKeyVersion(version).build()));
      assertThat(answer.hasChunkKey()).isTrue();
      assertThat(answer.getChunkKey()).isEmpty();
    }
  }

  @Test
  void eachRecodingAttemptHasItsOwnKey() {
    ChunkCode code = ChunkCode.CHUNK_CODE_REED_SOLOMON;
    ChunkCode target = ChunkCode.CHUNK_CODE_PRODUCT_MATRIX;
    BegunRepair.Builder repair =
        createRepair(code, NewChunks.generateKey(ring.getKey(1), code)).setRecodingTarget(target);
    ChunkKey copyKey = addKeys(repair).getRecodingKey();
    assertThat(copyKey.getPlaintext())
        .isNotEqualTo(addKeys(repair).getRecodingKey().getPlaintext());
    assertThat(addKeys(createRepair(target, copyKey)).getChunkKey())
        .isEqualTo(copyKey.getPlaintext());
  }

  private static BegunRepair.Builder createRepair(ChunkCode code, ChunkKey key) {
    return BegunRepair.newBuilder()
        .setRecord(NewChunks.createRecord(NewChunks.createChunk(0, 100, code, key)));
  }

  private BegunRepair addKeys(BegunRepair.Builder repair) {
    return RepairKeys.addKeys(BeginRepairsResponse.newBuilder().addRepairs(repair).build(), ring)
        .getRepairs(0);
  }
}
