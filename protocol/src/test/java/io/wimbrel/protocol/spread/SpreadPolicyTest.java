package io.wimbrel.protocol.spread;

import static io.wimbrel.protocol.spread.DomainLevel.PROVIDER;
import static io.wimbrel.protocol.spread.DomainLevel.REGION;
import static io.wimbrel.protocol.spread.DomainLevel.SUBNET;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Chunks have 30 pieces, of which 10 rebuild them and 20 make them safe. */
class SpreadPolicyTest {
  private final List<HostStatus> hosts = new ArrayList<>();
  private boolean spreadOverSubnets = true;
  private int repairThreshold = 27;

  @ParameterizedTest
  @CsvSource({
    "192.0.2.77:9000, 192.0.2.0/24",
    "'[2001:db8:1:2::7]:9000', 2001:db8:1::/48",
    "'[::ffff:192.0.2.77]:9000', 192.0.2.0/24",
    "Host.Example:9000, host.example"
  })
  void derivesTheSubnetFromTheAddress(String address, String expectedSubnet) {
    assertThat(SUBNET.getDomainName(HostRecord.newBuilder().setAddress(address)))
        .isEqualTo(expectedSubnet);
  }

  @Test
  void oneSubnetAndNoRegionLeaveOnlyTheProviderCap() {
    addHosts(100, 1, 20, 0, 1);

    assertCaps(5, 0, 30);
    assertThat(createPolicy().listRequiredLevels()).containsExactly(PROVIDER);
    assertThat(createPolicy().isEnforced(SUBNET)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, 10", "2, 18", "1, 30"})
  void regionCapIsTheLowestStepThatTheRegionsAllow(int regionCount, int expectedCap) {
    for (int region = 1; region <= regionCount; region++) {
      addHosts(60, 10 * region, 6, region, 1);
    }
    assertCaps(5, expectedCap, 30);
  }

  @Test
  void offlineRegionRaisesTheCapButIsStillRequired() {
    IntStream.rangeClosed(1, 3).forEach(region -> addHosts(40, 10 * region, 4, region, 1));
    hosts.replaceAll(host -> host.toBuilder().setOnline(host.getRegionId() != 3).build());
    assertCaps(5, 18, 30);

    hosts.replaceAll(host -> host.toBuilder().setOnline(host.getRegionId() == 1).build());
    assertCaps(8, 30, 30);
    assertThat(createPolicy().listRequiredLevels()).containsExactly(PROVIDER, REGION);
  }

  @Test
  void providerCapYieldsToTheSafetyOfASubnet() {
    addHosts(70, 1, 7, 0, 1);
    IntStream.rangeClosed(8, 10).forEach(id -> addHosts(10, id, 1, 0, id));

    assertCaps(7, 0, 10);
  }

  @ParameterizedTest
  @CsvSource({"2500, 2500, 18", "3556, 1442, 18", "3556, 450, 18", "3556, 400, 30"})
  void smallerSubnetGetsABoundedLoad(int firstCount, int secondCount, int expectedCap) {
    addHosts(firstCount, 1, 20, 0, 1);
    addHosts(secondCount, 1, 20, 0, 2);

    assertCaps(5, 0, expectedCap);
    assertThat(createPolicy().listRequiredLevels().contains(SUBNET)).isEqualTo(expectedCap < 30);
  }

  @ParameterizedTest
  @CsvSource({"25, 16", "27, 18", "29, 20"})
  void chunkAboveTheRepairThresholdSurvivesTheLargestRegion(int threshold, int expectedCap) {
    addHosts(70, 1, 20, 1, 1);
    addHosts(30, 1, 20, 2, 1);
    repairThreshold = threshold;

    assertCaps(5, expectedCap, 30);
  }

  @Test
  void configurationWaivesSubnets() {
    addHosts(50, 1, 10, 0, 1);
    addHosts(50, 1, 10, 0, 2);
    spreadOverSubnets = false;

    assertCaps(5, 0, 30);
    assertThat(createPolicy().listRequiredLevels()).containsExactly(PROVIDER);
  }

  @Test
  void requiresNoLevelThatConflictsWithAnEarlierOne() {
    addHosts(100, 1, 1, 0, 1);
    addHosts(30, 1, 1, 0, 2);
    addHosts(12, 2, 1, 0, 1);

    assertThat(createPolicy().listRequiredLevels()).containsExactly(PROVIDER);
  }

  @Test
  void placementCapsNeverExceedAttainableCaps() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      hosts.clear();
      for (int group = random.nextInt(1, 12); group > 0; group--) {
        addHosts(
            random.nextInt(1, 30),
            random.nextInt(1, 9),
            random.nextInt(1, 4),
            random.nextInt(4),
            random.nextInt(1, 5));
      }
      hosts.replaceAll(host -> host.toBuilder().setFull(random.nextInt(4) == 0).build());
      SpreadPolicy policy = createPolicy();

      assertThat(policy.computePlacementCaps())
          .matches(caps -> caps.isWithin(policy.getAttainableCaps()));
    }
  }

  private void addHosts(
      int hostCount, int firstProviderId, int providerCount, int regionId, int subnetId) {
    for (int index = 0; index < hostCount; index++) {
      hosts.add(
          HostStatus.newBuilder()
              .setHostId(hosts.size() + 1)
              .setOnline(true)
              .setProviderId(firstProviderId + index % providerCount)
              .setRegionId(regionId)
              .setSubnetId(subnetId)
              .build());
    }
  }

  private SpreadPolicy createPolicy() {
    return new SpreadPolicy(new CapSteps(10, 30, 20, repairThreshold, 5, spreadOverSubnets), hosts);
  }

  private void assertCaps(int providerCap, int regionCap, int subnetCap) {
    var expectedCaps = new DomainCaps(providerCap, regionCap, subnetCap);
    assertThat(createPolicy().getAttainableCaps()).isEqualTo(expectedCaps);
    assertThat(createPolicy().computePlacementCaps()).isEqualTo(expectedCaps);
  }
}
