package io.wimbrel.benchmarks.policy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates host events that depend only on the options and the seed, never on the policy. */
enum ChurnTrace {
  /** One outage. */
  OUTAGE(1, 1),
  /** Six outages, an hour apart. */
  REPEATED_OUTAGES(6, 1),
  /** One outage, after which churn is four times as high. */
  OVERLOAD(1, 4);

  static final int HOUR_S = 3600;
  private static final int MEAN_OFFLINE_S = HOUR_S;

  enum Status {
    ONLINE,
    OFFLINE,
    REMOVED
  }

  record HostEvent(int hostId, Status status) {}

  private final int outageCount;
  private final int churnFactor;

  ChurnTrace(int outageCount, int churnFactor) {
    this.outageCount = outageCount;
    this.churnFactor = churnFactor;
  }

  int getOutageCount() {
    return outageCount;
  }

  int getLastOutageTime() {
    return (outageCount - 1) * HOUR_S;
  }

  /**
   * Returns events by second; the first outage is at 0. An empty host replaces each removed one.
   */
  ListMultimap<Integer, HostEvent> generateEvents(PolicyBenchmarkOptions options, long seed) {
    var random = new SplittableRandom(seed);
    ListMultimap<Integer, HostEvent> events = ArrayListMultimap.create();
    var onlineHostIds = IntArrayList.toList(IntStream.rangeClosed(1, options.hosts()));
    int lastHostId = options.hosts();
    double failuresPerSecond = options.hosts() * options.churnPercent() / 100 / HOUR_S;
    double remainingInterval = random.nextExponential();
    for (int time = -options.getWarmupSeconds(); time < options.getMeasuredSeconds(); time++) {
      events.get(time).forEach(event -> onlineHostIds.add(event.hostId()));
      boolean outage = time >= 0 && time <= getLastOutageTime() && time % HOUR_S == 0;
      int outageSize = outage ? options.hosts() * options.outagePercent() / 100 : 0;
      int failureCount = outageSize;
      remainingInterval -= failuresPerSecond * (time < 0 ? 1 : churnFactor);
      for (; remainingInterval < 0; remainingInterval += random.nextExponential()) {
        failureCount++;
      }
      for (int i = 0;
          i < failureCount && onlineHostIds.size() > SimulatedCluster.TOTAL_PIECES;
          i++) {
        int hostId = onlineHostIds.removeInt(random.nextInt(onlineHostIds.size()));
        if (i < outageSize || random.nextBoolean()) {
          events.put(time, new HostEvent(hostId, Status.REMOVED));
          events.put(time + 1, new HostEvent(++lastHostId, Status.ONLINE));
        } else {
          events.put(time, new HostEvent(hostId, Status.OFFLINE));
          int returnTime = time + 1 + (int) (MEAN_OFFLINE_S * random.nextExponential());
          events.put(returnTime, new HostEvent(hostId, Status.ONLINE));
        }
      }
    }
    return events;
  }
}
