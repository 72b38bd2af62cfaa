package io.wimbrel.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.transfer.RepairResult.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChunkRecoderTest {
  private static final byte[] PLAINTEXT = TransferFixture.createPlaintext(1_000_001);
  private static final long ALL_PIECES = (1L << 30) - 1;

  @AutoClose private final TransferFixture fixture = new TransferFixture(40);
  private final ChunkRepairer repairer = fixture.transfers.getRepairer();
  private final ChunkRecord record = fixture.writeChunk(PLAINTEXT);

  @Test
  void convertsInBothDirectionsUnderANewIdAndLeavesTheOldPieces() {
    ChunkRecord copy = recodeChunk(record, ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    ChunkRecord secondCopy = recodeChunk(copy, ChunkCode.CHUNK_CODE_REED_SOLOMON);

    assertThat(List.of(record, copy, secondCopy))
        .allSatisfy(chunk -> assertThat(fixture.readChunk(chunk)).isEqualTo(PLAINTEXT))
        .extracting(ChunkRecord::getChunkId)
        .doesNotHaveDuplicates();
    assertThat(secondCopy.getSalt()).isNotEqualTo(record.getSalt());
  }

  @Test
  void reportsACorruptSourceAndCopiesTheRightBytes() {
    fixture.injectFault(record, 0, 1, InMemoryHosts.Fault.CORRUPT);
    ChunkRecord copy = recodeChunk(record, ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);

    assertThat(fixture.pieceReports).hasSize(1);
    assertThat(fixture.readChunk(copy)).isEqualTo(PLAINTEXT);
  }

  @Test
  void failsInsteadOfUsingHostsThatAreLowOnSpace() {
    for (int hostId = 1; hostId <= 11; hostId++) {
      fixture.hostRecords.put(
          hostId, fixture.hostRecords.get(hostId).toBuilder().setStoredBytes(10L << 30).build());
    }
    fixture.transfers.updateHosts(fixture.hostRecords.values());

    RepairResult result = startRecoding(record, ChunkCode.CHUNK_CODE_PRODUCT_MATRIX).join();

    assertThat(result.outcome()).isEqualTo(Outcome.UPLOAD_FAILED);
    assertThat(result.changesPieces()).isFalse();
  }

  private ChunkRecord recodeChunk(ChunkRecord source, ChunkCode code) {
    var recoding = startRecoding(source, code).join().commit().getRecoding();
    assertThat(recoding.getOldRecord()).isEqualTo(source);
    assertThat(recoding.getNewChunk().getCode()).isEqualTo(code);
    assertThat(recoding.getNewChunk().getPiecesList()).hasSize(30);
    return TransferFixture.createRecord(recoding.getNewChunk());
  }

  private CompletableFuture<RepairResult> startRecoding(ChunkRecord source, ChunkCode code) {
    BegunRepair.Builder admission =
        BegunRepair.newBuilder()
            .setRecord(source)
            .setLiveMask(ALL_PIECES)
            .setRecodingTarget(code)
            .setRecodingKey(NewChunks.generateKey(TransferFixture.MASTER_KEYS.getKey(1), code));
    return repairer.repairChunk(
        new RepairRequest(TransferFixture.SHARD_ID, 0, admission.build(), 1, 20, 30, 0), _ -> {});
  }
}
