package io.wimbrel.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PieceIndexOrderTest {
  private static final long LOST_SEQUENCE = 5;

  private final Map<Integer, HostStatus> statuses = new HashMap<>();
  private final BegunRepair.Builder repair = BegunRepair.newBuilder();
  private final PieceIndexOrder order =
      new PieceIndexOrder(10, 40, statuses::get, LOST_SEQUENCE, 0);

  @BeforeEach
  void createChunk() {
    repair.getRecordBuilder().setCode(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX);
    IntStream.range(0, 30).forEach(this::addLivePiece);
  }

  @Test
  void listsVacantSpareIndexesBeforeThoseOfOfflineHostsAndNoLiveOne() {
    addLivePiece(41);
    addPiece(40, HostStatus.newBuilder().setEventSequence(LOST_SEQUENCE + 2));
    addPiece(43, HostStatus.newBuilder().setEventSequence(LOST_SEQUENCE + 1));
    addPiece(47, HostStatus.newBuilder().setEventSequence(LOST_SEQUENCE));
    addLivePiece(48);
    repair.setDrainingMask(1L << 48);

    assertThat(order.listSpareIndexes(repair)).containsExactly(42, 44, 45, 46, 47, 43, 40);
  }

  @Test
  void reedSolomonChunkHasNoSpareIndex() {
    repair.getRecordBuilder().setCode(ChunkCode.CHUNK_CODE_REED_SOLOMON);

    assertThat(order.listSpareIndexes(repair)).isEmpty();
  }

  @Test
  void routineRepairUsesSpareIndexOnlyToOverwriteOrMovePiece() {
    addPiece(40, HostStatus.newBuilder().setEventSequence(LOST_SEQUENCE));
    addLivePiece(41);
    repair.setDrainingMask(1L << 41);
    addPiece(42, HostStatus.newBuilder().setOnline(true));
    repair.getRecordBuilder().setUnreadableMask(1L << 42);

    assertThat(order.addPreferredIndexes(repair).getPreferredIndexesList())
        .containsExactly(42, 41, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39);
  }

  private void addLivePiece(int pieceIndex) {
    addPiece(pieceIndex, HostStatus.newBuilder().setOnline(true));
    repair.setLiveMask(repair.getLiveMask() | 1L << pieceIndex);
  }

  private void addPiece(int pieceIndex, HostStatus.Builder status) {
    int hostId = pieceIndex + 1;
    statuses.put(hostId, status.setHostId(hostId).build());
    ChunkLocations.setHostId(repair.getRecordBuilder(), pieceIndex, hostId);
  }
}
