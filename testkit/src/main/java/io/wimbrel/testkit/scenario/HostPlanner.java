package io.wimbrel.testkit.scenario;

import static java.util.Objects.requireNonNullElse;

import io.wimbrel.testkit.hosts.v1.HostSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws the providers and classes of a scenario's hosts. */
final class HostPlanner {
  private final Scenario.Hosts hosts;
  private final Distribution providers;

  /** The last index stands for the hosts that belong to no class and have no limits. */
  private final Distribution classes;

  HostPlanner(Scenario.Hosts hosts) {
    this.hosts = hosts;
    providers = Distribution.createZipf(hosts.providers(), hosts.providerZipf());
    double[] fractions =
        hosts.classes().stream().mapToDouble(Scenario.HostClass::fraction).toArray();
    double[] weights = Arrays.copyOf(fractions, fractions.length + 1);
    weights[fractions.length] = Math.max(0, 1 - Arrays.stream(fractions).sum());
    classes = new Distribution(weights);
  }

  /** Returns the initial hosts, with exact numbers per provider and per class. */
  List<HostSpec> planHosts(RandomGenerator random) {
    List<Integer> providerIndexes = shuffleIndexes(providers.splitPositive(hosts.count()), random);
    List<Integer> classIndexes = shuffleIndexes(classes.splitTotal(hosts.count()), random);
    return IntStream.range(0, hosts.count())
        .mapToObj(index -> createSpec(providerIndexes.get(index), classIndexes.get(index)))
        .toList();
  }

  /** Returns a host that joins later. */
  HostSpec drawHost(RandomGenerator random) {
    return createSpec(providers.drawIndex(random), classes.drawIndex(random));
  }

  private HostSpec createSpec(int providerIndex, int classIndex) {
    var spec = HostSpec.newBuilder().setProvider("provider-" + providerIndex);
    if (hosts.regions() > 0) {
      spec.setRegion("region-" + providerIndex % hosts.regions());
    }
    if (classIndex < hosts.classes().size()) {
      Scenario.HostClass hostClass = hosts.classes().get(classIndex);
      spec.setLatencyMs(hostClass.latencyMs())
          .setBandwidthMbit(requireNonNullElse(hostClass.bandwidthMbit(), 0.0))
          .setDiskSeekMs(hostClass.diskSeekMs())
          .setDiskMbPerS(hostClass.diskMbPerS())
          .setCapacityBytes(
              Math.round(requireNonNullElse(hostClass.capacityMib(), 0.0) * (1 << 20)));
    }
    return spec.build();
  }

  private static List<Integer> shuffleIndexes(int[] counts, RandomGenerator random) {
    var indexes = new ArrayList<Integer>();
    for (int index = 0; index < counts.length; index++) {
      indexes.addAll(Collections.nCopies(counts[index], index));
    }
    Collections.shuffle(indexes, random);
    return indexes;
  }
}
