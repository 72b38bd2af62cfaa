package io.wimbrel.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.host.HostClient;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SecondPieceRepairTest {
  @AutoClose private final TransferFixture fixture = new TransferFixture(60);

  @Test
  void rebuildsFromTenPiecesOnNineHosts() {
    byte[] plaintext = TransferFixture.createPlaintext(12_345);
    ChunkRecord record = fixture.writeChunk(plaintext);
    var key = new PieceKey(TransferFixture.SHARD_ID, record.getChunkId(), 9);
    HostRecord holder =
        HostRecord.newBuilder()
            .setStatus(HostStatus.newBuilder().setHostId(record.getHostIds(0)))
            .build();
    fixture
        .hosts
        .writePiece(
            holder,
            key,
            1,
            fixture.hosts.getPiece(record.getHostIds(9), key),
            Priority.CLIENT,
            HostClient.WriteMode.CACHED,
            HostClient.NO_DEADLINE)
        .join();
    fixture.takeOffline(record, 9, 30);

    RepairResult result =
        fixture.startRepair(record.toBuilder().setHostIds(9, record.getHostIds(0)).build()).join();

    assertThat(result.commit().getReplacementsList()).hasSize(20);
    fixture.takeOffline(record, 0, 9);
    assertThat(fixture.readChunk(TransferFixture.applyCommit(record, result))).isEqualTo(plaintext);
  }
}
