package io.wimbrel.testkit.cluster;

/** CPU time, summed over processes, and the peak resident memory of the largest one. */
public record ProcessUsage(double cpuSeconds, double peakRssMib) {
  static final ProcessUsage NONE = new ProcessUsage(0, 0);

  ProcessUsage addUsage(ProcessUsage other) {
    return new ProcessUsage(cpuSeconds + other.cpuSeconds, Math.max(peakRssMib, other.peakRssMib));
  }
}
