package io.wimbrel.transfer.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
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

  @Test
  void repairUsesTheFewOtherHostsBeforeAChunkDependsOnOneProvider() {
    updateHosts((hostId, status) -> status.setFull(hostId <= OLD_HOST_COUNT - 3));
    IntStream holderIds =
        IntStream.concat(IntStream.rangeClosed(1, 7), IntStream.rangeClosed(41, 60));

    assertThat(chooseHosts(createPlacement(holderIds, 0), 3)).containsExactlyInAnyOrder(38, 39, 40);
  }

  @Test
  void dependentChunkMovesPiecesOnlyOutOfItsProvider() {
    updateHosts((hostId, status) -> status.setFull(hostId <= OLD_HOST_COUNT - 2));
    IntStream holderIds =
        IntStream.concat(IntStream.rangeClosed(41, 63), IntStream.rangeClosed(1, 7));

    assertThat(chooseHosts(createPlacement(holderIds, 3), 3)).containsExactlyInAnyOrder(39, 40);
  }

  @Test
  void newChunkMeetsTheCapsOfProvidersAndSubnets() {
    assignDomains(/* subnets= */ true, /* regions= */ false);

    assertPlacementsWithin(new DomainCaps(7, 30, 10), 100);
  }

  @Test
  void newChunkMeetsTheCapsOfProvidersAndRegions() {
    assignDomains(/* subnets= */ false, /* regions= */ true);

    assertPlacementsWithin(new DomainCaps(5, 18, 30), 100);
  }

  @Test
  void newChunkMeetsTheCapsOfOverlappingSubnetsAndRegions() {
    assignDomains(/* subnets= */ true, /* regions= */ true);

    assertPlacementsWithin(new DomainCaps(7, 18, 10), 500_000);
  }

  private void assignDomains(boolean subnets, boolean regions) {
    updateHosts((hostId, status) ->
        status
            .setProviderId(1 + hostId % 10)
            .setSubnetId(subnets ? Math.max(1, hostId % 10 - 5) : 0)
            .setRegionId(regions ? 1 + hostId / 10 % 2 : 0));
  }

  private void assertPlacementsWithin(DomainCaps expectedCaps, int trialCount) {
    for (int trial = 0; trial < trialCount; trial++) {
      List<Integer> hostIds = chooseHosts(createPlacement(IntStream.empty(), 0), 30);
      DomainCounts counts =
          DomainCounts.countHosts(
              hostIds.stream().map(hostId -> tracker.findHost(hostId).getRecord().getStatus()));

      assertThat(hostIds).hasSize(30);
      assertThat(DomainCaps.computeCaps(counts::getLargestCount))
          .matches(caps -> caps.isWithin(expectedCaps));
    }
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
