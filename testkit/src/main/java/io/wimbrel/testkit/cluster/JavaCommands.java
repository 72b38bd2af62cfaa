package io.wimbrel.testkit.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.util.Resources;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds the commands that start JVMs with this JVM's runtime and class path. */
public final class JavaCommands {
  /** Extra options for every node, separated by spaces. {name} stands for the node name. */
  private static final String OPTIONS_VARIABLE = "WIMBREL_NODE_JAVA_OPTIONS";

  private JavaCommands() {}

  /** Returns a command that runs mainClass with config/jvm.options and jvmOptions. */
  public static ProcessBuilder createCommand(
      List<String> jvmOptions, String mainClass, List<String> arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("/jvm.options"));
    command.addAll(jvmOptions);
    command.add(mainClass);
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    // The environment keeps the long class path out of process listings.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  /** Without memoryMib, the gateway derives its budget from this heap. */
  private static long computeGatewayHeapMib(int memoryMib) {
    long machineMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return memoryMib == 0 ? Math.min(machineMib / 2, 4096) : 768 + memoryMib * 3L / 2;
  }

  private static List<String> readOptions(String resource) {
    return Resources.readText(resource).lines().filter(line -> line.startsWith("-")).toList();
  }

  /** Moves the process to its own session, where signals from the terminal do not reach it. */
  static void detachCommand(ProcessBuilder builder) {
    builder.command().addFirst("setsid");
  }

  /**
   * Returns heap and collector options for a node that shares its machine with a dozen other JVMs.
   * The defaults would size every JVM's heap and thread pools for the whole machine.
   */
  static List<String> getNodeOptions(NodeSpec node, ClusterConfig config, boolean shortLived) {
    long maxHeapMib =
        switch (node.role()) {
          case SCHEDULER -> 128;
          case WORKER -> 768 + config.workerMemoryMib() * 3L / 2;
          case GATEWAY -> computeGatewayHeapMib(config.gatewayMemoryMib());
          case ADMIN -> 1536;
          case METADATA, HOST -> 3072;
        };
    // A growing young generation causes page faults just when load rises; see journal/start-up.md.
    long youngMib =
        switch (node.role()) {
          case SCHEDULER -> 48;
          case WORKER -> 384;
          case GATEWAY, ADMIN, METADATA, HOST -> 256;
        };
    int collectorThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    var options =
        new ArrayList<>(
            List.of(
                "-Xmx" + maxHeapMib + "m",
                "-Xms" + 2 * youngMib + "m",
                "-Xmn" + youngMib + "m",
                "-XX:MetaspaceSize=128m",
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=" + collectorThreadCount,
                "-XX:-UsePerfData"));
    if (node.role() != Role.WORKER) {
      // Client requests wait for these pauses; see journal/restore-latency.md.
      options.addAll(List.of("-XX:InitialTenuringThreshold=1", "-XX:MaxTenuringThreshold=1"));
      // One optimizing compiler thread would delay a new worker's full throughput by about 2 s.
      options.add("-XX:CICompilerCount=2");
    }
    if (node.role() == Role.GATEWAY) {
      options.addAll(readOptions("/jvm-gateway.options"));
    }
    // Piece transfers keep the optimizing compiler: AES-GCM and the Vector API depend on it.
    if (shortLived && node.role() != Role.WORKER && node.role() != Role.GATEWAY) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    String extraOptions =
        System.getenv().getOrDefault(OPTIONS_VARIABLE, "").replace("{name}", node.name());
    Arrays.stream(extraOptions.split(" ", -1))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }
}
