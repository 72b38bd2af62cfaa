package io.wimbrel.benchmarks.returns;

import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Models of the choice of a piece's host. Hosts never fill up. */
public enum PlacementModel {
  /** A random host. */
  UNIFORM,
  /** As UNIFORM, but up to 4 hosts are compared, until one is faster than the median. */
  FAST_HOSTS,
  /** A random host of a random provider among those with the fewest pieces. */
  MOST_PROVIDERS;

  private static final int MAX_COMPARED_HOSTS = 4;
  private static final int MAX_PIECES_PER_PROVIDER = 5;

  /** The provider cap rises by one after this many samples without an eligible host. */
  private static final int SAMPLES_PER_CAP = 200;

  ModelHost chooseHost(
      HostPopulation hosts,
      Predicate<ModelHost> holdsPiece,
      int[] pieceCountsByProvider,
      RandomGenerator random) {
    ModelHost best = sampleHost(hosts, holdsPiece, pieceCountsByProvider, random);
    for (int count = 1;
        this == FAST_HOSTS && count < MAX_COMPARED_HOSTS && best.speedQuantile < 0.5;
        count++) {
      ModelHost host = sampleHost(hosts, holdsPiece, pieceCountsByProvider, random);
      best = host.speedQuantile > best.speedQuantile ? host : best;
    }
    return best;
  }

  private ModelHost sampleHost(
      HostPopulation hosts,
      Predicate<ModelHost> holdsPiece,
      int[] pieceCountsByProvider,
      RandomGenerator random) {
    int cap = this == MOST_PROVIDERS ? 1 : MAX_PIECES_PER_PROVIDER;
    for (int sample = 0; ; sample++) {
      ModelHost host =
          this == MOST_PROVIDERS ? hosts.sampleHostByProvider(random) : hosts.sampleHost(random);
      if (host.isOnline()
          && pieceCountsByProvider[host.provider] < cap + sample / SAMPLES_PER_CAP
          && !holdsPiece.test(host)) {
        return host;
      }
    }
  }
}
