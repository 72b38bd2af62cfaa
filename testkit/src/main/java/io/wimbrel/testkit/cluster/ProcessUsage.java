package io.wimbrel.testkit.cluster;

import java.time.Duration;

/** CPU time, summed over processes, and the peak resident memory of the largest one. */
public record ProcessUsage(double cpuSeconds, double peakRssMib) {
  public static final ProcessUsage NONE = new ProcessUsage(0, 0);

  /** Returns zeros for a process that no longer exists. */
  public static ProcessUsage readUsage(long pid) {
    Duration cpuTime =
        ProcessHandle.of(pid)
            .flatMap(handle -> handle.info().totalCpuDuration())
            .orElse(Duration.ZERO);
    long peakRssKib =
        NodeProcess.readProcFile(pid + "/status")
            .lines()
            .filter(line -> line.startsWith("VmHWM:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum();
    return new ProcessUsage(cpuTime.toMillis() / 1e3, peakRssKib / 1024.0);
  }

  public ProcessUsage addUsage(ProcessUsage other) {
    return new ProcessUsage(cpuSeconds + other.cpuSeconds, Math.max(peakRssMib, other.peakRssMib));
  }
}
