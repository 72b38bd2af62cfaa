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
    return new ProcessUsage(cpuTime.toMillis() / 1e3, readStatusKib(pid, "VmHWM") / 1024.0);
  }

  /** Returns a memory size from /proc/PID/status, or 0 for a process that no longer exists. */
  public static long readStatusKib(long pid, String key) {
    return NodeProcess.readProcFile(pid + "/status")
        .lines()
        .filter(line -> line.startsWith(key + ":"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  public ProcessUsage addUsage(ProcessUsage other) {
    return new ProcessUsage(cpuSeconds + other.cpuSeconds, Math.max(peakRssMib, other.peakRssMib));
  }
}
