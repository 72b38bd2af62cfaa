package io.wimbrel.transfer.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.v1.HostBalance;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.TransferFixture;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Provider "old" has the hosts 1 to 40, and provider "new" the hosts 41 to 80. */
class PlacementMovesTest {
  private static final int OLD_HOST_COUNT = 40;

  private final HostTracker tracker =
      new HostTracker(
          ConfigFiles.createStandaloneConfig(Map.of()),
          TaskTimer.createSystemTimer(ForkJoinPool.commonPool()),
          ThreadLocalRandom::current);

  @Test
  void rebalancingUsesOnlyTargetsWithinTheirProviderCap() {
    updateHosts((hostId, status) ->
        status
            .getBalanceBuilder()
            .setProviderCap(hostId <= OLD_HOST_COUNT ? 20 : 12)
            .setRole(
                hostId <= 30
                    ? HostBalance.Role.SOURCE
                    : hostId > 60 ? HostBalance.Role.TARGET : HostBalance.Role.NONE));
    Placement placement = createPlacement(IntStream.rangeClosed(1, 30), 15);

    assertThat(chooseHosts(placement, 15)).hasSize(12).allMatch(hostId -> hostId > 60);
    assertThat(placement.isRoutinePiece(0)).isTrue();
  }

  @Test
  void drainMakesNoChunkDependOnOneProvider() {
    updateHosts(
        (hostId, status) -> status.setDraining(hostId <= 5).setFull(hostId <= OLD_HOST_COUNT));
    IntStream holderIds =
        IntStream.concat(IntStream.rangeClosed(1, 12), IntStream.rangeClosed(41, 58));

    assertThat(chooseHosts(createPlacement(holderIds, 5), 5)).hasSize(2);
  }

  @Test
  void drainOfAWholeProviderMovesEveryPiece() {
    updateHosts((hostId, status) -> status.setDraining(hostId <= OLD_HOST_COUNT));

    assertThat(chooseHosts(createPlacement(IntStream.rangeClosed(26, 55), 15), 15)).hasSize(15);
  }

  private void updateHosts(BiConsumer<Integer, HostStatus.Builder> change) {
    tracker.updateHosts(
        IntStream.rangeClosed(1, 2 * OLD_HOST_COUNT)
            .mapToObj(hostId -> {
              HostRecord.Builder host =
                  TransferFixture.createHostRecord(
                      hostId, hostId <= OLD_HOST_COUNT ? "old" : "new", 1000)
                      .toBuilder();
              change.accept(hostId, host.getStatusBuilder());
              return host.build();
            })
            .toList());
  }

  /** The first movedCount pieces move. */
  private Placement createPlacement(IntStream holderIds, int movedCount) {
    Placement placement = tracker.createPlacement(1000, 4);
    placement.setUrgentPieces(0);
    int[] hostIds = holderIds.toArray();
    for (int index = 0; index < hostIds.length; index++) {
      placement.excludeHost(hostIds[index]);
      if (index < movedCount) {
        placement.movePiece(index, tracker.findHost(hostIds[index]));
      } else {
        placement.addProviderPiece(tracker.findHost(hostIds[index]));
      }
    }
    return placement;
  }

  private static List<Integer> chooseHosts(Placement placement, int pieceCount) {
    return IntStream.range(0, pieceCount)
        .mapToObj(index -> placement.chooseHost(index, System.nanoTime()))
        .filter(Objects::nonNull)
        .map(TrackedHost::getHostId)
        .toList();
  }
}
