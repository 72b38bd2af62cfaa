package io.wimbrel.benchmarks.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.HostStatus;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RandomPlacementTest {
  @Test
  void uploadAndRepairKeepEveryChunkWithinTheProviderCap() {
    var placement = new RandomPlacement(createHosts(20), 5);
    for (int chunkIndex = 0; chunkIndex < 1000; chunkIndex++) {
      int[] hostIds = new int[30];
      placement.placePieces(hostIds, (1L << 20) - 1);
      placement.placePieces(hostIds, (1L << 30) - (1L << 20));

      assertThat(hostIds).doesNotContain(0).doesNotHaveDuplicates();
      assertThat(
              Arrays.stream(hostIds)
                  .boxed()
                  .collect(Collectors.groupingBy(hostId -> hostId % 20, Collectors.counting()))
                  .values())
          .allMatch(pieceCount -> pieceCount <= 5);
    }
  }

  @Test
  void exceedsTheCapIfProvidersAreTooFew() {
    assertThat(new RandomPlacement(createHosts(2), 5).placePieces(new int[30], (1L << 30) - 1))
        .hasSize(30);
  }

  private static List<HostStatus> createHosts(int providerCount) {
    return IntStream.rangeClosed(1, 1000)
        .mapToObj(hostId ->
            HostStatus.newBuilder()
                .setHostId(hostId)
                .setOnline(true)
                .setProviderId(1 + hostId % providerCount)
                .build())
        .toList();
  }
}
