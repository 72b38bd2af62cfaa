package io.wimbrel.benchmarks.returns;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The hosts of one trace. Their events depend only on the trace and the seed. */
final class HostPopulation {
  static final int DAY_MINUTES = 24 * 60;
  static final int HOST_COUNT = 5000;
  static final int OUTAGE_HOST_COUNT = 400;
  static final int PROVIDER_COUNT = 50;

  private static final double FAILURES_PER_MINUTE = 0.02 * HOST_COUNT / 60;
  private static final double ABSENCE_SIGMA = 1.5;
  private static final int UNRELIABLE_HOST_INTERVAL = 5;
  private static final int UNRELIABLE_FAILURE_FACTOR = 16;

  private final ReturnTrace trace;
  private final SplittableRandom random;

  /** Element i has id i + 1. */
  private final List<ModelHost> allHosts = new ArrayList<>();

  /** The hosts that are online or will return. A new host replaces each other one. */
  private final List<ModelHost> currentHosts = new ArrayList<>();

  /** Views of currentHosts. */
  private final List<List<ModelHost>> hostsByProvider = new ArrayList<>();

  private final ListMultimap<Integer, ModelHost> returnsByMinute = ArrayListMultimap.create();
  private double remainingFailureInterval;

  /** The first n providers have sqrt(n / PROVIDER_COUNT) of the hosts: from 14% to 1% each. */
  HostPopulation(ReturnTrace trace, SplittableRandom random) {
    this.trace = trace;
    this.random = random;
    for (int provider = 0; provider < PROVIDER_COUNT; provider++) {
      while (currentHosts.size() < computeFirstHostIndex(provider + 1)) {
        currentHosts.add(createHost(provider, currentHosts.size() % UNRELIABLE_HOST_INTERVAL == 0));
      }
    }
    for (int provider = 0; provider < PROVIDER_COUNT; provider++) {
      hostsByProvider.add(
          currentHosts.subList(
              computeFirstHostIndex(provider), computeFirstHostIndex(provider + 1)));
    }
  }

  ModelHost getHost(int hostId) {
    return allHosts.get(hostId - 1);
  }

  List<ModelHost> listOnlineHosts() {
    return currentHosts.stream().filter(ModelHost::isOnline).toList();
  }

  ModelHost sampleHost(RandomGenerator sampler) {
    return currentHosts.get(sampler.nextInt(HOST_COUNT));
  }

  ModelHost sampleHostByProvider(RandomGenerator sampler) {
    List<ModelHost> hosts = hostsByProvider.get(sampler.nextInt(PROVIDER_COUNT));
    return hosts.get(sampler.nextInt(hosts.size()));
  }

  /** Returns OUTAGE_HOST_COUNT online hosts, taken provider by provider in random order. */
  List<ModelHost> sampleProviderOutage(RandomGenerator sampler) {
    var providers = new ArrayList<>(hostsByProvider);
    Collections.shuffle(providers, sampler);
    return providers.stream()
        .flatMap(List::stream)
        .filter(ModelHost::isOnline)
        .limit(OUTAGE_HOST_COUNT)
        .toList();
  }

  /** Applies the events of minute, and passes each host that left or returned to listener. */
  void applyEvents(int minute, Consumer<ModelHost> listener) {
    for (ModelHost host : returnsByMinute.removeAll(minute)) {
      host.setOnline(true, minute);
      listener.accept(host);
    }
    remainingFailureInterval -= FAILURES_PER_MINUTE;
    for (; remainingFailureInterval < 0; remainingFailureInterval += random.nextExponential()) {
      listener.accept(failHost(sampleFailingHost(trace == ReturnTrace.UNEVEN_HOSTS), minute));
    }
    if (random.nextInt(DAY_MINUTES) != 0) {
      return;
    }
    if (trace == ReturnTrace.PROVIDER_OUTAGES) {
      sampleProviderOutage(random).forEach(host -> listener.accept(failHost(host, minute)));
    } else {
      for (int count = 0; count < OUTAGE_HOST_COUNT; count++) {
        listener.accept(failHost(sampleFailingHost(false), minute));
      }
    }
  }

  private ModelHost sampleFailingHost(boolean byReliability) {
    while (true) {
      ModelHost host = sampleHost(random);
      if (host.isOnline()
          && (!byReliability
              || host.unreliable
              || random.nextInt(UNRELIABLE_FAILURE_FACTOR) == 0)) {
        return host;
      }
    }
  }

  private ModelHost failHost(ModelHost host, int minute) {
    host.setOnline(false, minute);
    if (random.nextDouble() < trace.returnFraction) {
      double absence = trace.medianAbsenceMinutes * Math.exp(ABSENCE_SIGMA * random.nextGaussian());
      host.returnMinute = minute + (int) Math.ceil(absence);
      returnsByMinute.put(host.returnMinute, host);
    } else {
      host.returnMinute = ModelHost.NEVER;
      List<ModelHost> peers = hostsByProvider.get(host.provider);
      peers.set(peers.indexOf(host), createHost(host.provider, host.unreliable));
    }
    return host;
  }

  private ModelHost createHost(int provider, boolean unreliable) {
    allHosts.add(new ModelHost(allHosts.size() + 1, provider, random.nextDouble(), unreliable));
    return allHosts.getLast();
  }

  private static int computeFirstHostIndex(int provider) {
    return (int) (HOST_COUNT * Math.sqrt((double) provider / PROVIDER_COUNT));
  }
}
