package io.wimbrel.benchmarks.policy;

import static io.wimbrel.protocol.config.Ranges.checkRange;

/**
 * Parameters that every policy shares.
 *
 * @param outagePercent the percentage of hosts that each outage removes
 * @param churnPercent the percentage of hosts that go offline per hour; half of them return
 * @param bandwidth piece downloads and uploads per hour, divided by the chunk count
 * @param detectionS the detection delay of every policy in the equal-detection runs
 * @param warmupHours simulated time before the first outage, which is not measured
 * @param hours simulated time from the first outage on
 * @param repeats the number of consecutive seeds
 */
public record PolicyBenchmarkOptions(
    int chunks,
    int hosts,
    int outagePercent,
    double churnPercent,
    double bandwidth,
    int detectionS,
    int warmupHours,
    int hours,
    int repeats,
    long seed) {
  public PolicyBenchmarkOptions {
    checkRange("--chunks", chunks, 1, 50_000_000);
    checkRange("--hosts", hosts, 200, 100_000);
    checkRange("--outage-percent", outagePercent, 0, 50);
    checkRange("--churn-percent", churnPercent, 0.0, 10.0);
    checkRange("--bandwidth", bandwidth, 0.0, 1000.0);
    checkRange("--detection-s", detectionS, 0, 86_400);
    checkRange("--warmup-hours", warmupHours, 0, 1000);
    checkRange("--hours", hours, ChurnTrace.REPEATED_OUTAGES.getOutageCount(), 1000);
    checkRange("--repeats", repeats, 1, 100);
  }

  int getWarmupSeconds() {
    return warmupHours * ChurnTrace.HOUR_S;
  }

  int getMeasuredSeconds() {
    return hours * ChurnTrace.HOUR_S;
  }
}
