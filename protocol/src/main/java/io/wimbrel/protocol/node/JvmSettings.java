package io.wimbrel.protocol.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The collector and compiler options of each role, for servers, scenario nodes and local clusters.
 * They follow those of jvm.options.
 */
public final class JvmSettings {
  private JvmSettings() {}

  /**
   * Prints the options of the role in the first argument, one per line, or nothing if there is no
   * such role. The launcher runs this with the node's other JVM options, so the heap is the node's.
   */
  public static void main(String[] arguments) {
    List<String> otherOptions = ManagementFactory.getRuntimeMXBean().getInputArguments();
    Stream.of(Role.values())
        .filter(role -> role.toString().equals(arguments[0]))
        .flatMap(role -> listOptions(role, getMaxHeapMib(), otherOptions).stream())
        .forEach(System.out::println);
  }

  /** Returns this JVM's -Xmx, of which Runtime.maxMemory omits a survivor space. */
  public static long getMaxHeapMib() {
    return Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxHeapSize")
                .getValue())
        >> 20;
  }

  /**
   * Returns options that fit a heap of maxHeapMib. A collector, young generation or initial heap in
   * otherOptions stands.
   */
  public static List<String> listOptions(Role role, long maxHeapMib, List<String> otherOptions) {
    var options = new ArrayList<>(List.of("-XX:MetaspaceSize=128m"));
    if (!hasOption(otherOptions, "-XX:\\+Use(Serial|G1|Z|Shenandoah)GC")) {
      options.add("-XX:+UseParallelGC");
      options.add(
          "-XX:ParallelGCThreads="
              + Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
      if (!hasOption(otherOptions, "-Xmn.*|-XX:(Max)?New(Size|Ratio)=.*")) {
        // A growing young generation causes page faults when load rises; see journal/start-up.md.
        long youngMib = Math.min(getYoungMib(role), maxHeapMib * 3 / 8);
        options.add("-Xmn" + youngMib + "m");
        if (!hasOption(otherOptions, "-Xms.*|-XX:Initial(HeapSize|RAMPercentage)=.*")) {
          options.add("-Xms" + 2 * youngMib + "m");
        }
      }
      if (role != Role.WORKER) {
        // Client requests wait for these pauses; see journal/restore-latency.md.
        options.addAll(List.of("-XX:InitialTenuringThreshold=1", "-XX:MaxTenuringThreshold=1"));
      }
    }
    if (role != Role.WORKER) {
      // One optimizing compiler thread would delay a new worker's full throughput by about 2 s.
      options.add("-XX:CICompilerCount=2");
    }
    if (role == Role.METADATA) {
      // Each scan leaves freed cache blocks in other malloc arenas; see journal/loss-report.md.
      options.add("-XX:TrimNativeHeapInterval=60000");
    }
    if (role == Role.GATEWAY) {
      // A gateway's code runs continuously, so it restores the JDK's inlining limits.
      options.addAll(
          List.of("-XX:MaxInlineLevel=15", "-XX:FreqInlineSize=325", "-XX:InlineSmallCode=2500"));
    }
    return options;
  }

  private static long getYoungMib(Role role) {
    return switch (role) {
      case SCHEDULER -> 48;
      case WORKER -> 1024; // Outlasts the unpooled buffers of small repairs in progress.
      case GATEWAY, ADMIN, METADATA, HOST -> 256;
    };
  }

  private static boolean hasOption(List<String> options, String pattern) {
    return options.stream().anyMatch(option -> option.matches(pattern));
  }
}
