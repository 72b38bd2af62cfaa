package io.wimbrel.metadata.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.within;

import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.v1.HostBalance;
import io.wimbrel.protocol.v1.HostBalance.Role;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Chunks have 30 pieces, and max_pieces_per_provider is 5. */
class BalancePlannerTest {
  private static final long HOST_BYTES = 1_000_000;

  private final BalancePlanner planner =
      new BalancePlanner(ConfigFiles.createStandaloneConfig(Map.of()));
  private final List<HostRecord.Builder> hosts = new ArrayList<>();

  @Test
  void asksNoShardWhileSpaceIsAmple() {
    addHosts("old", 10, 40, 1, 0.7);

    assertThat(planner.planChanges(buildHosts(), () -> fail("the shards were asked"))).isEmpty();
  }

  @Test
  void movesNothingInAClusterThatIsEvenlyFull() {
    addHosts("old", 10, 40, 1, 0.95);

    assertThat(applyPlan(computeStripeBytes())).isEmpty();
  }

  @Test
  void movesNothingWhileUploadsCanAvoidTheFullHosts() {
    addHosts("full", 2, 10, 1, 1);
    addHosts("other", 20, 400, 1, 0.3);

    assertThat(applyPlan(computeStripeBytes())).isEmpty();
  }

  @Test
  void makesRoomWithinTheConfiguredCapIfThatSuffices() {
    addHosts("old", 10, 40, 1, 0.95);
    addHosts("new", 1, 30, 8, 0);
    long stripeBytes = computeStripeBytes();

    applyPlan(stripeBytes);

    assertThat(getBalance(0).getRole()).isEqualTo(Role.SOURCE);
    assertThat(getBalance(0).getPieceShare()).isCloseTo(25f / 40, within(0.001f));
    assertThat(getBalance(40).getRole()).isEqualTo(Role.TARGET);
    assertThat(getBalance(40).getProviderCap()).isEqualTo(5);
    assertThat(applyPlan(stripeBytes)).isEmpty();
  }

  @Test
  void raisesTheCapWithTheDataButNeverToDependence() {
    addHosts("old", 10, 40, 1, 0.95);
    addHosts("new", 1, 30, 8, 0);
    long stripeBytes = computeStripeBytes();

    applyPlan(stripeBytes * 5 / 4);
    assertThat(getBalance(40).getProviderCap()).isEqualTo(10);
    applyPlan(stripeBytes * 6 / 5);
    assertThat(getBalance(40).getProviderCap()).isEqualTo(10);
    applyPlan(stripeBytes * 10);
    assertThat(getBalance(40).getProviderCap()).isEqualTo(18);
    applyPlan(stripeBytes / 2);
    assertThat(getBalance(40).getProviderCap()).isEqualTo(5);
  }

  @Test
  void keepsARaisedCapAfterTheMoves() {
    addHosts("old", 10, 40, 1, 0.75);
    addHosts("new", 1, 30, 8, 0.0625);
    long stripeBytes = computeStripeBytes();
    hosts.getFirst().getStatusBuilder().getBalanceBuilder().setRole(Role.SOURCE).setProviderCap(10);

    applyPlan(stripeBytes);

    assertThat(hosts).allMatch(host -> host.getStatus().getBalance().getRole() == Role.NONE);
    assertThat(getBalance(40).getProviderCap()).isEqualTo(10);
  }

  @Test
  void steersUploadsAfterTheMovesUntilNoHostIsOversized() {
    addHosts("old", 10, 40, 1, 0.95);
    addHosts("new", 5, 15, 4, 0);
    long stripeBytes = computeStripeBytes();
    applyPlan(stripeBytes);
    assertThat(getBalance(0).getPieceShare()).isCloseTo(15f / 40, within(0.001f));

    hosts.subList(0, 40).forEach(host -> setStoredBytes(host, stripeBytes * 15 / 40));
    hosts.subList(40, 55).forEach(host -> setStoredBytes(host, stripeBytes));
    applyPlan(stripeBytes);

    assertThat(hosts).allMatch(host -> host.getStatus().getBalance().getRole() == Role.NONE);
    assertThat(hosts)
        .filteredOn(host -> host.getStatus().getBalance().getOversized())
        .isEqualTo(hosts.subList(40, 55));

    addHosts("later", 5, 15, 4, 0);
    applyPlan(stripeBytes);
    assertThat(hosts)
        .allMatch(host -> host.getStatus().getBalance().equals(HostBalance.getDefaultInstance()));
  }

  @Test
  void movesHalfOfAProviderWithoutAFreeByteToTheOnlyOther() {
    addHosts("old", 1, 30, 1, 1);
    hosts.forEach(host -> host.getStatusBuilder().setFull(true));
    addHosts("new", 1, 30, 1, 0);

    applyPlan(computeStripeBytes());

    assertThat(getBalance(0).getPieceShare()).isCloseTo(0.5f, within(0.001f));
    assertThat(getBalance(30))
        .isEqualTo(HostBalance.newBuilder().setRole(Role.TARGET).setProviderCap(15).build());
  }

  @Test
  void leavesOfflineHostsUnchanged() {
    addHosts("old", 10, 40, 1, 0.95);
    addHosts("new", 1, 30, 8, 0);
    hosts.getFirst().getStatusBuilder().setOnline(false);

    assertThat(applyPlan(computeStripeBytes()))
        .hasSize(69)
        .noneMatch(change -> change.getHostId() == 1);
  }

  @Test
  void shedsOnlyTheExcessOfAHostWhoseCapacityWasLowered() {
    addHosts("old", 20, 100, 1, 0.2);
    long stripeBytes = computeStripeBytes();
    HostRecord.Builder host = hosts.getFirst().setCapacityBytes(HOST_BYTES / 10).setFreeBytes(0);

    applyPlan(stripeBytes);
    assertThat(getBalance(0).getRole()).isEqualTo(Role.SOURCE);
    assertThat((double) getBalance(0).getPieceShare() * stripeBytes)
        .isCloseTo(0.08 * HOST_BYTES, within(100.0));
    assertThat(getBalance(1).getRole()).isEqualTo(Role.TARGET);

    setStoredBytes(host, HOST_BYTES * 9 / 100);
    assertThat(applyPlan(stripeBytes)).isEmpty();
    setStoredBytes(host, HOST_BYTES * 8 / 100);
    applyPlan(stripeBytes);
    assertThat(getBalance(0)).isEqualTo(HostBalance.getDefaultInstance());
  }

  @Test
  void raisesTheRegionCapOnlyWhenTheDataNeedsIt() {
    addHosts("old", 8, 40, 1, 0.95);
    addHosts("new", 8, 40, 8, 0);
    hosts.forEach(host ->
        host.getStatusBuilder()
            .setRegionId(
                host.getProvider().startsWith("new") ? 3 : 1 + host.getStatus().getHostId() % 2));
    long stripeBytes = computeStripeBytes();

    applyPlan(stripeBytes);
    assertThat(getBalance(40).getRegionCap()).isEqualTo(10);
    assertThat(getBalance(0).getPieceShare()).isCloseTo(20f / 40, within(0.001f));
    applyPlan(2 * stripeBytes);
    assertThat(getBalance(40).getRegionCap()).isEqualTo(18);
  }

  private void addHosts(
      String name, int providerCount, int hostCount, int sizeFactor, double fill) {
    for (int index = 0; index < hostCount; index++) {
      var host =
          HostRecord.newBuilder()
              .setProvider(name + index % providerCount)
              .setCapacityBytes(sizeFactor * HOST_BYTES);
      host.getStatusBuilder().setHostId(hosts.size() + 1).setOnline(true);
      setStoredBytes(host, Math.round(fill * sizeFactor * HOST_BYTES));
      hosts.add(host);
    }
  }

  private static void setStoredBytes(HostRecord.Builder host, long storedBytes) {
    host.setStoredBytes(storedBytes).setFreeBytes(host.getCapacityBytes() - storedBytes);
  }

  private long computeStripeBytes() {
    return hosts.stream().mapToLong(HostRecord.Builder::getStoredBytes).sum() / 30;
  }

  private List<HostRecord> buildHosts() {
    return hosts.stream().map(HostRecord.Builder::build).toList();
  }

  private List<HostChange> applyPlan(long stripeBytes) {
    List<HostChange> changes = planner.planChanges(buildHosts(), () -> stripeBytes);
    changes.forEach(change ->
        hosts.get(change.getHostId() - 1).getStatusBuilder().setBalance(change.getBalance()));
    return changes;
  }

  private HostBalance getBalance(int hostIndex) {
    return hosts.get(hostIndex).getStatus().getBalance();
  }
}
