package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.StoredPiece;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostStatusTableTest {
  @Test
  void distinguishesHostsThatShareACacheSlot() {
    int stride = 1 << 20;
    var online = HostStatus.newBuilder().setOnline(true);
    HostStatusTable hosts =
        HostStatusTable.EMPTY.withStatuses(
            1,
            List.of(
                online.clone().setHostId(stride).setBootId(1).build(),
                online.clone().setHostId(2 * stride).setBootId(2).setDraining(true).build(),
                online.clone().setHostId(3 * stride).setBootId(3).setQuarantined(true).build()));
    ChunkRecord record =
        ChunkRecord.newBuilder()
            .addAllHostIds(List.of(0, stride, 2 * stride, 3 * stride, 4 * stride))
            .build();
    List<StoredPiece> pieces =
        IntStream.range(0, 5)
            .mapToObj(index ->
                StoredPiece.newBuilder().setHostId(index * stride).setBootId(index).build())
            .toList();

    assertThat(hosts.computeLiveMask(record)).isEqualTo(0b00110);
    assertThat(hosts.computeLiveMask(record.toBuilder().setVerifiedMask(-1).build()))
        .isEqualTo(0b01110);
    assertThat(hosts.computeDrainingMask(record)).isEqualTo(0b00100);
    assertThat(pieces).map(hosts::matchesBootId).containsExactly(false, true, true, true, false);
    assertThat(pieces).map(hosts::isConfirmedLive).containsExactly(false, true, true, false, false);
    assertThat(pieces).noneMatch(HostStatusTable.EMPTY::matchesBootId);
    assertThat(hosts.isConfirmedLive(pieces.get(1).toBuilder().setBootId(2).build())).isFalse();
  }
}
