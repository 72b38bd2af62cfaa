package io.wimbrel.testkit.link;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the hosts' links with the kernel's traffic control instead of {@link LinkHandler}, so that
 * real TCP congestion control and packet loss decide the shares. It adds no latency. Thread-safe.
 */
public final class KernelLinks {
  /**
   * Bounds the bursts of segmentation offload, which cross the loopback interface as one packet.
   */
  private static final int OFFLOAD_BYTES = 16 << 10;

  private final int packetBytes;
  private final Set<Integer> limitedPorts = new HashSet<>();

  private KernelLinks(int packetBytes) {
    this.packetBytes = packetBytes;
  }

  /**
   * Configures this process's network namespace. A null congestionControl keeps the default.
   *
   * @throws IllegalArgumentException unless the namespace is new, so that no other program uses it
   */
  public static KernelLinks configureNamespace(int mtu, @Nullable String congestionControl) {
    checkRange("mtu", mtu, 1280, 65_536);
    try {
      if (Files.readAllLines(Path.of("/proc/self/net/fib_trie")).stream()
          .anyMatch(line -> line.contains("LOCAL"))) {
        throw new IllegalArgumentException(
            "kernel links need a new network namespace; start the command with 'unshare --net'");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (congestionControl != null) {
      try {
        Files.writeString(Path.of("/proc/sys/net/ipv4/tcp_congestion_control"), congestionControl);
      } catch (IOException e) {
        throw new IllegalArgumentException(
            "cannot select congestion control '%s' (%s); net.ipv4.tcp_allowed_congestion_control must list it"
                .formatted(congestionControl, e.getMessage()),
            e);
      }
    }
    int packetBytes = Math.max(mtu, OFFLOAD_BYTES);
    runBatch(
        "ip",
        List.of(
            "link set dev lo up mtu %d gso_max_size %d txqueuelen 16384"
                .formatted(mtu, packetBytes)));
    return new KernelLinks(packetBytes);
  }

  /** Limits each port that has no limit yet and a rate above 0. */
  public synchronized void addLimits(Map<Integer, Double> bandwidthMbitByPort) {
    var commands = new ArrayList<String>();
    bandwidthMbitByPort.forEach((port, bandwidthMbit) -> {
      if (bandwidthMbit > 0 && limitedPorts.add(port)) {
        if (limitedPorts.size() == 1) {
          commands.add("qdisc add dev lo root handle 1: htb");
        }
        commands.addAll(describeQueue(2 * limitedPorts.size(), "sport " + port, bandwidthMbit));
        commands.addAll(describeQueue(2 * limitedPorts.size() + 1, "dport " + port, bandwidthMbit));
      }
    });
    runBatch("tc", commands);
  }

  public synchronized void removeLimits() {
    if (!limitedPorts.isEmpty()) {
      runBatch("tc", List.of("qdisc del dev lo root"));
      limitedPorts.clear();
    }
  }

  private List<String> describeQueue(int classNumber, String portMatch, double bandwidthMbit) {
    String classId = "1:" + Integer.toHexString(classNumber);
    long bitsPerSecond = Math.max(Byte.SIZE, Math.round(bandwidthMbit * 1e6));
    long bufferBytes =
        Math.max(2L * packetBytes, Math.round(bitsPerSecond / 8e9 * LinkQueue.BUFFER_NANOS));
    return List.of(
        "class add dev lo parent 1: classid %s htb rate %dbit quantum %d burst %3$d cburst %3$d"
            .formatted(classId, bitsPerSecond, packetBytes),
        "qdisc add dev lo parent %s bfifo limit %d".formatted(classId, bufferBytes),
        "filter add dev lo parent 1: protocol ip prio 1 u32 match ip %s 0xffff classid %s"
            .formatted(portMatch, classId));
  }

  private static void runBatch(String program, List<String> commands) {
    try {
      Path file = Files.write(Files.createTempFile("wimbrel-links", null), commands);
      try {
        Process process =
            new ProcessBuilder(program, "-batch", file.toString())
                .redirectErrorStream(true)
                .start();
        String output = process.inputReader().readAllAsString();
        if (process.onExit().join().exitValue() != 0) {
          throw new IllegalStateException(program + " failed: " + output.strip());
        }
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot run " + program + " of iproute2: " + e.getMessage(), e);
    }
  }
}
