package io.wimbrel.transfer.fleet;

import io.wimbrel.protocol.link.MovingAverage;
import io.wimbrel.protocol.link.TrafficClass;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * How much longer transfers took than the hosts' load reports predicted, by traffic class. A report
 * is only a hint, so this factor corrects the reports of a host that lies or has a slow disk.
 */
public final class ReportError {
  private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Average(double factor, long timeNanos) {}

  private final double sampleWeight;
  private final Map<TrafficClass, Average> averages = new EnumMap<>(TrafficClass.class);

  ReportError(double sampleWeight) {
    this.sampleWeight = sampleWeight;
  }

  /** Returns the factor, which is at least 1 and returns to 1 without samples. */
  public synchronized double getFactor(TrafficClass trafficClass, long nowNanos) {
    Average average = averages.get(trafficClass);
    return average == null
        ? 1
        : Math.max(
            1,
            1 + (average.factor() - 1) * Math.exp((average.timeNanos() - nowNanos) / DECAY_NANOS));
  }

  synchronized void addSample(TrafficClass trafficClass, double factor, long nowNanos) {
    double average =
        MovingAverage.addSample(getFactor(trafficClass, nowNanos), factor, sampleWeight);
    averages.put(trafficClass, new Average(average, nowNanos));
  }
}
