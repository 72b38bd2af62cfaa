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

/** One machine lists 1,000 hosts in its /64 prefix, each with its own address and provider. */
class MultiAddressPlacementTest {
  private static final int MACHINE_HOST_COUNT = 1000;
  private static final int OTHER_HOST_COUNT = 100;

  @Test
  void boundsThePiecesOnOneMachineWithManyAddresses() {
    var random = new Random(1);
    var tracker =
        new HostTracker(
            ConfigFiles.createStandaloneConfig(Map.of()),
            TaskTimer.createSystemTimer(ForkJoinPool.commonPool()),
            () -> random);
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
