package io.wimbrel.benchmarks.health;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Memory of this process after a full garbage collection.
 *
 * @param anonymousBytes resident heap and native memory, without the page cache
 * @param liveHeapBytes reachable objects
 * @param peakRssBytes the greatest resident size so far, uncollected garbage included
 */
record ProcessMemory(long anonymousBytes, long liveHeapBytes, long peakRssBytes) {
  private static final String MIN_FREE_RATIO = "MinHeapFreeRatio";
  private static final String MAX_FREE_RATIO = "MaxHeapFreeRatio";
  private static final int UNCOMMIT_DELAY_MS = 1500;

  /** Collects garbage, lets the JVM return all but 10% of free heap, and reads the sizes. */
  static ProcessMemory measureMemory() throws IOException, InterruptedException {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String minimumRatio = options.getVMOption(MIN_FREE_RATIO).getValue();
    String maximumRatio = options.getVMOption(MAX_FREE_RATIO).getValue();
    options.setVMOption(MIN_FREE_RATIO, "0");
    options.setVMOption(MAX_FREE_RATIO, "10");
    System.gc();
    options.setVMOption(MAX_FREE_RATIO, maximumRatio);
    options.setVMOption(MIN_FREE_RATIO, minimumRatio);
    long liveHeapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    // G1 uncommits regions on a background thread.
    Thread.sleep(UNCOMMIT_DELAY_MS);
    List<String> status = Files.readAllLines(Path.of("/proc/self/status"));
    return new ProcessMemory(
        parseBytes(status, "RssAnon:"), liveHeapBytes, parseBytes(status, "VmHWM:"));
  }

  private static long parseBytes(List<String> status, String key) {
    String line = status.stream().filter(text -> text.startsWith(key)).findFirst().orElseThrow();
    return 1024 * Long.parseLong(line.replaceAll("\\D", ""));
  }
}
