package io.wimbrel.transfer.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.link.TaskTimer;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.transfer.TransferFixture;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MultiAddressPlacementTest {
  private static final int MACHINE_HOST_COUNT = 1000;
  private static final int OTHER_HOST_COUNT = 100;

  private final Random random = new Random(1);
  private final HostTracker tracker =
      new HostTracker(
          ConfigFiles.createStandaloneConfig(Map.of()),
          TaskTimer.createSystemTimer(ForkJoinPool.commonPool()),
          () -> random);

  /** The second machine has 10 pieces, which was the cap while the third accepted moves. */
  @Test
  void movesAPieceToAThirdMachineThatDefersRoutineRepair() {
    tracker.updateHosts(
        IntStream.range(0, 60)
            .mapToObj(index -> {
              int machineIndex = index / 20;
              var host =
                  TransferFixture.createHostRecord(index + 1, "provider-" + machineIndex, 1000)
                      .toBuilder();
              host.getStatusBuilder().setDefersRoutineRepair(machineIndex == 2);
              return host.setAddress("192.0.2.%d:%d".formatted(machineIndex + 1, index + 1))
                  .build();
            })
            .toList());
    Placement placement = tracker.createPlacement(1000, 4);
    placement.setUrgentPieces(0);
    IntStream.rangeClosed(1, 30).forEach(placement::excludeHost);
    IntStream.rangeClosed(6, 30).mapToObj(tracker::findHost).forEach(placement::addProviderPiece);
    placement.movePiece(0, tracker.findHost(1));

    assertThat(placement.chooseHost(0, System.nanoTime()))
        .isNotNull()
        .satisfies(host -> assertThat(host.getHostId()).isBetween(41, 60));
    assertThat(placement.isRoutinePiece(0)).isFalse();
  }

  /** One machine lists 1,000 hosts in its /64 prefix, each with its own address and provider. */
  @Test
  void boundsThePiecesOnOneMachineWithManyAddresses() {
    tracker.updateHosts(
        IntStream.rangeClosed(1, MACHINE_HOST_COUNT + OTHER_HOST_COUNT)
            .mapToObj(MultiAddressPlacementTest::createHostRecord)
            .toList());
    Placement placement = tracker.createPlacement(1000, 4);

    long pieceCount =
        IntStream.range(0, 30)
            .mapToObj(index -> placement.chooseHost(index, System.nanoTime()))
            .filter(host -> host.getHostId() <= MACHINE_HOST_COUNT)
            .count();

    assertThat(pieceCount).as("pieces of 30 on one machine").isLessThanOrEqualTo(10);
  }

  private static HostRecord createHostRecord(int hostId) {
    String address =
        hostId <= MACHINE_HOST_COUNT
            ? "[2001:db8::%x]:1".formatted(hostId)
            : "[2001:db8:%x::1]:1".formatted(hostId);
    return TransferFixture.createHostRecord(hostId, "provider-" + hostId, 1000).toBuilder()
        .setAddress(address)
        .build();
  }
}
