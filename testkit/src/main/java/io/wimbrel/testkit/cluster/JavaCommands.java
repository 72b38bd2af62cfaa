package io.wimbrel.testkit.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.JvmSettings;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.util.Resources;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Builds the commands that start JVMs with this JVM's runtime and class path. */
public final class JavaCommands {
  /** Extra options for every node, separated by spaces. {name} stands for the node name. */
  static final String OPTIONS_VARIABLE = "WIMBREL_NODE_JAVA_OPTIONS";

  private static final Pattern MAX_HEAP_OPTION =
      Pattern.compile("(?i)(?:-Xmx|-XX:MaxHeapSize=)(\\d{1,15})([kmgt]?)");

  /** These keep the optimizing compiler, without which the Vector API is a hundred times slower. */
  private static final Set<Role> CODING_ROLES = Set.of(Role.WORKER, Role.GATEWAY, Role.HOST);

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
   * Returns the options of a node that shares its machine with a dozen other JVMs, and so gets a
   * smaller heap than a server. They end with userOptions, which are separated by spaces.
   */
  static List<String> getNodeOptions(
      NodeSpec node, ClusterConfig config, boolean shortLived, String userOptions) {
    long maxHeapMib =
        switch (node.role()) {
          case SCHEDULER -> 128;
          case WORKER -> 768 + config.workerMemoryMib() * 3L / 2;
          case GATEWAY -> computeGatewayHeapMib(config.gatewayMemoryMib());
          case ADMIN -> 1536;
          case METADATA, HOST -> 3072;
        };
    List<String> extraOptions =
        Arrays.stream(userOptions.replace("{name}", node.name()).split(" ", -1))
            .filter(option -> !option.isEmpty())
            .toList();
    for (String option : extraOptions) {
      Matcher size = MAX_HEAP_OPTION.matcher(option);
      if (size.matches()) {
        int unitIndex =
            List.of("", "k", "m", "g", "t").indexOf(size.group(2).toLowerCase(Locale.ROOT));
        maxHeapMib = (Long.parseLong(size.group(1)) << (10 * unitIndex)) >> 20;
      }
    }
    var options = new ArrayList<>(List.of("-Xmx" + maxHeapMib + "m", "-XX:-UsePerfData"));
    options.addAll(JvmSettings.listOptions(node.role(), maxHeapMib, extraOptions));
    if (shortLived && !CODING_ROLES.contains(node.role())) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    options.addAll(extraOptions);
    return options;
  }
}
