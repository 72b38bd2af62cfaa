package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A chunk is wholly at provider 1, and provider 2 has as many empty hosts. */
class AttainableCapTest {
  private static final int TOTAL_PIECES = 4;

  @Test
  void chunkAtOneOfTwoProvidersIsMisplaced() {
    assertChunkMisplaced(HostStatus.getDefaultInstance());
  }

  @Test
  void chunkAtNearlyFullProviderIsMisplaced() {
    assertChunkMisplaced(HostStatus.newBuilder().setDefersRoutineRepair(true).build());
  }

  private static void assertChunkMisplaced(HostStatus sourceStatus) {
    List<HostStatus> statuses =
        IntStream.rangeClosed(1, 2 * TOTAL_PIECES)
            .mapToObj(hostId ->
                (hostId <= TOTAL_PIECES ? sourceStatus.toBuilder() : HostStatus.newBuilder())
                    .setHostId(hostId)
                    .setOnline(true)
                    .setProviderId(hostId <= TOTAL_PIECES ? 1 : 2)
                    .build())
            .toList();
    var rules = new SpreadRules(HostStatusTable.EMPTY.withStatuses(1, statuses), 2, TOTAL_PIECES);
    var policy = new SpreadPolicy(new CapSteps(2, TOTAL_PIECES, 3, 3, 1, true), statuses);
    ChunkRecord record = ChunkRecord.newBuilder().addAllHostIds(List.of(1, 2, 3, 4)).build();

    assertThat(rules.computeRequiredCaps(record).providerCap())
        .isGreaterThan(policy.getAttainableCaps().providerCap());
  }
}
