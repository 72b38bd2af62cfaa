package io.wimbrel.transfer.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.transfer.TransferFixture;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each step replaces the 20 oldest of 120 hosts, and repairs the chunks with at most 25 pieces. */
class PlacementTurnoverTest {
  private static final int HOST_COUNT = 120;
  private static final int HOSTS_PER_STEP = 20;

  private final Random random = new Random(1);
  private final HostTracker tracker =
      new HostTracker(
          ConfigFiles.createStandaloneConfig(Map.of()),
          TaskTimer.createSystemTimer(ForkJoinPool.commonPool()),
          () -> random);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsThePiecesOnTheOldestHosts(boolean ranked) {
    List<List<Integer>> chunks =
        Stream.<List<Integer>>generate(ArrayList::new).limit(1000).toList();
    var lostCounts = new IntSummaryStatistics();

    for (int step = 0; step < 18; step++) {
      int firstHostId = 1 + step * HOSTS_PER_STEP;
      tracker.updateHosts(
          IntStream.range(firstHostId, firstHostId + HOST_COUNT)
              .mapToObj(hostId ->
                  TransferFixture.createHostRecord(hostId, "provider-" + hostId % 20, 1000))
              .toList());
      for (List<Integer> hostIds : chunks) {
        int previousCount = hostIds.size();
        hostIds.removeIf(hostId -> hostId < firstHostId);
        lostCounts.accept(previousCount - hostIds.size());
        if (hostIds.size() <= 25) {
          addMissingPieces(hostIds, ranked);
        }
      }
    }

    assertThat(lostCounts.getMax())
        .as("pieces lost in one step: %s", lostCounts)
        .isLessThanOrEqualTo(8);
  }

  private void addMissingPieces(List<Integer> hostIds, boolean ranked) {
    Placement placement = tracker.createPlacement(1000, 1);
    for (int hostId : hostIds) {
      placement.excludeHost(hostId);
      placement.addProviderPiece(tracker.findHost(hostId));
    }
    if (ranked) {
      placement.rankHosts(
          placement.sampleCandidates(2 * (30 - hostIds.size()) + 6, System.nanoTime()));
    }
    while (hostIds.size() < 30) {
      hostIds.add(placement.chooseHost(hostIds.size(), System.nanoTime()).getHostId());
    }
  }
}
