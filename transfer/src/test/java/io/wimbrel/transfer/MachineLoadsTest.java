package io.wimbrel.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MachineLoadsTest {
  private static final int COST = 1000;

  private final MachineLoads loads = new MachineLoads();
  private final MachineLoads.Machine first = loads.addHost("first:7400");
  private final MachineLoads.Machine second = loads.addHost("second:7400");

  @Test
  void requestsToOneHostRaiseTheFactorOfItsWholeMachine() {
    loads.addHost("first:7401").addCostInFlight(6 * COST);
    assertThat(first.computeFactor(COST, 0)).isEqualTo(1.75);
    assertThat(second.computeFactor(COST, 0)).isEqualTo(0.25);
  }

  @Test
  void durationLosesWeightWithAge() {
    first.addSample(300, 0);
    second.addSample(100, 0);
    assertThat(first.computeFactor(COST, 0)).isEqualTo(1.5);
    assertThat(first.computeFactor(COST, TimeUnit.SECONDS.toNanos(2))).isEqualTo(1.25);
  }

  @Test
  void machineWithoutHostsLeavesTheMean() {
    first.addCostInFlight(5 * COST);
    first.addSample(300, 0);
    second.addSample(100, 0);
    second.removeHost();
    second.addSample(100, 0);
    assertThat(first.computeFactor(COST, 0)).isCloseTo(1, within(1e-9));
  }
}
