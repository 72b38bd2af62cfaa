package io.wimbrel.testkit.cluster;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.SecretFiles;
import io.wimbrel.testkit.hosts.LocalHostProcess;
import io.wimbrel.testkit.util.FileTrees;
import io.wimbrel.testkit.util.Waits;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts, signals and stops the processes of a local cluster, and maintains processes.json. */
public final class ClusterProcesses implements ProcessControl {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(180);
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);

  private final ClusterLayout layout;
  private final Topology topology;
  private final boolean detached;
  private final Map<String, NodeProcess> processes = new LinkedHashMap<>();
  private final Map<Role, ProcessUsage> exitedUsage = new EnumMap<>(Role.class);
  private boolean destroyed;

  ClusterProcesses(ClusterLayout layout, boolean detached) {
    this.layout = layout;
    this.detached = detached;
    topology = Topology.readTopology(layout);
    if (Files.exists(layout.getProcessFile())) {
      for (NodeProcess process : Json.readFile(layout.getProcessFile(), NodeProcess[].class)) {
        processes.put(process.name(), process);
      }
    }
  }

  @Override
  public List<NodeSpec> listNodes() {
    return topology.nodes();
  }

  @Override
  public Endpoint getEndpoint(NodeSpec node) {
    return node.toEndpoint();
  }

  /** Returns the running processes of nodes. */
  public synchronized List<NodeProcess> listProcesses(List<NodeSpec> nodes) {
    return nodes.stream()
        .map(node -> processes.get(node.name()))
        .filter(Objects::nonNull)
        .filter(NodeProcess::isRunning)
        .toList();
  }

  @Override
  public boolean isRunning(NodeSpec node) {
    return !listProcesses(List.of(node)).isEmpty();
  }

  @Override
  public boolean isResponsive(NodeSpec node) {
    return Files.exists(NodeMain.getReadyFile(layout, node))
        && listProcesses(List.of(node)).stream().anyMatch(process -> !process.isPaused());
  }

  @Override
  public synchronized List<String> listCrashedNodes() {
    return processes.values().stream()
        .filter(process -> !process.isRunning())
        .map(NodeProcess::name)
        .toList();
  }

  @Override
  public void startNodes(List<NodeSpec> nodes) {
    launchNodes(nodes);
    awaitNodes(nodes);
  }

  /** Throws if another process listens on a port of stoppedNodes. */
  void checkPortsFree(List<NodeSpec> stoppedNodes) {
    for (NodeSpec node : stoppedNodes) {
      OptionalInt boundPort = listPorts(node).filter(port -> !PortRange.isFree(port)).findFirst();
      if (boundPort.isPresent()) {
        throw new IllegalStateException(
            "cannot resume the cluster in %s: %s needs port %d, which is in use. No data has changed; stop the cluster or process that uses the port, and try again"
                .formatted(layout.directory(), node.name(), boundPort.getAsInt()));
      }
    }
  }

  private IntStream listPorts(NodeSpec node) {
    if (node.role() == Role.HOST) {
      return LocalHostProcess.listSavedPorts(layout.getControlDirectory(node.name()));
    }
    return topology.servesAdminApi(node)
        ? IntStream.of(node.port(), topology.adminPort())
        : IntStream.of(node.port());
  }

  /** Starts those of nodes that are not running, without waiting for them. */
  public synchronized void launchNodes(List<NodeSpec> nodes) {
    if (destroyed) {
      throw new IllegalStateException("the cluster in " + layout.directory() + " is closed");
    }
    ClusterConfig config = ConfigFiles.readConfig(layout.getConfigFile());
    for (NodeSpec node : nodes) {
      if (!isRunning(node)) {
        processes.put(node.name(), launchNode(node, config));
        writeProcessFile();
      }
    }
  }

  private NodeProcess launchNode(NodeSpec node, ClusterConfig config) {
    // Native libraries are extracted here, because a killed JVM does not delete them.
    Path temporaryDirectory = layout.getControlDirectory(node.name()).resolve("tmp");
    var options =
        new ArrayList<>(
            JavaCommands.getNodeOptions(
                node,
                config,
                topology.shortLived(),
                System.getenv().getOrDefault(JavaCommands.OPTIONS_VARIABLE, "")));
    options.add("-Djava.io.tmpdir=" + temporaryDirectory);
    options.add("-XX:ErrorFile=" + layout.getLogFile(node.name() + "-crash-%p"));
    ProcessBuilder builder =
        JavaCommands.createCommand(
                options, node.mainClass(), List.of(layout.directory().toString(), node.name()))
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(layout.getLogFile(node.name()).toFile()));

    if (detached) {
      JavaCommands.detachCommand(builder);
    }
    try {
      FileTrees.deleteTree(temporaryDirectory);
      Files.createDirectories(temporaryDirectory);
      Files.createDirectories(layout.getLogDirectory());
      Files.deleteIfExists(NodeMain.getReadyFile(layout, node));
      Path dataDirectory = Files.createDirectories(layout.getDataDirectory(node.name()));
      return NodeProcess.describeProcess(node, builder.start().pid(), dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + node.name() + ": " + e.getMessage(), e);
    }
  }

  /** Waits until nodes listen. Throws an error with the end of its log if one exits instead. */
  public void awaitNodes(List<NodeSpec> nodes) {
    Waits.waitUntil(
        "the nodes listen; see " + layout.getLogDirectory(),
        START_TIMEOUT,
        () -> nodes.stream().filter(this::hasFinishedStarting).count() == nodes.size());
  }

  /** A node that was killed through this object while it started also counts as finished. */
  private synchronized boolean hasFinishedStarting(NodeSpec node) {
    if (!processes.containsKey(node.name())) {
      return true;
    }
    if (isRunning(node)) {
      return Files.exists(NodeMain.getReadyFile(layout, node));
    }
    Path logFile = layout.getLogFile(node.name());
    try (Stream<String> lines = Files.lines(logFile)) {
      List<String> messages = lines.filter(line -> !line.startsWith("\t")).toList();
      String rejectionPrefix = IllegalArgumentException.class.getName() + ": ";
      if (!messages.isEmpty() && messages.getLast().startsWith(rejectionPrefix)) {
        throw new IllegalArgumentException(
            messages.getLast().replace(rejectionPrefix, node.name() + ": "));
      }
      String tail =
          String.join("\n", messages.subList(Math.max(0, messages.size() - 5), messages.size()));
      throw new IllegalStateException(
          "%s exited during start-up; %s ends with:%n%s".formatted(node.name(), logFile, tail));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void killNodes(List<NodeSpec> nodes) {
    terminateNodes(nodes, Duration.ZERO);
  }

  /** Sends SIGTERM to nodes, and SIGKILL to those that still run after 20 s. */
  public void stopNodes(List<NodeSpec> nodes) {
    terminateNodes(nodes, SHUTDOWN_TIMEOUT);
  }

  private synchronized void terminateNodes(List<NodeSpec> nodes, Duration shutdownTimeout) {
    List<NodeProcess> targets = listProcesses(nodes);
    targets.forEach(
        process -> exitedUsage.merge(process.role(), process.readUsage(), ProcessUsage::addUsage));
    if (shutdownTimeout.isPositive()) {
      targets.forEach(process -> process.sendSignal("TERM"));
      resumeNodes(nodes);
    }
    long killTimeNanos = System.nanoTime() + shutdownTimeout.toNanos();
    Waits.waitUntil(
        "the processes exit",
        shutdownTimeout.plus(SIGNAL_TIMEOUT),
        () -> {
          if (System.nanoTime() - killTimeNanos >= 0) {
            targets.forEach(process -> process.sendSignal("KILL"));
          }
          return targets.stream().noneMatch(NodeProcess::isRunning);
        });
    nodes.forEach(node -> processes.remove(node.name()));
    writeProcessFile();
  }

  /** Sends SIGSTOP to nodes, and waits until all their threads have stopped. */
  public void pauseNodes(List<NodeSpec> nodes) {
    List<NodeProcess> targets = listProcesses(nodes);
    targets.forEach(process -> process.sendSignal("STOP"));
    Waits.waitUntil(
        "the processes pause",
        SIGNAL_TIMEOUT,
        () -> targets.stream().allMatch(NodeProcess::isPaused));
  }

  public void resumeNodes(List<NodeSpec> nodes) {
    listProcesses(nodes).forEach(process -> process.sendSignal("CONT"));
  }

  /** Saves a crash-consistent copy of the node's disk, pausing the node meanwhile. */
  public void saveDisk(NodeSpec node) {
    pauseNodes(List.of(node));
    try {
      FileTrees.copyTree(layout.getDataDirectory(node.name()), getSavedDisk(node));
    } finally {
      resumeNodes(List.of(node));
    }
  }

  /** Replaces the disk of a node that is not running with the copy from {@link #saveDisk}. */
  public void restoreDisk(NodeSpec node) {
    FileTrees.copyTree(getSavedDisk(node), layout.getDataDirectory(node.name()));
  }

  /** Empties the disk of a node that is not running. */
  public void eraseDisk(NodeSpec node) {
    FileTrees.deleteTree(layout.getDataDirectory(node.name()));
  }

  @Override
  public synchronized ProcessUsage readUsage(Role role) {
    return listProcesses(listNodes(role)).stream()
        .map(NodeProcess::readUsage)
        .reduce(exitedUsage.getOrDefault(role, ProcessUsage.NONE), ProcessUsage::addUsage);
  }

  /** Kills every node and deletes the data. No node can be started afterwards. */
  synchronized void destroyCluster() {
    if (!destroyed) {
      destroyed = true;
      killNodes(listNodes());
      layout.listDataPaths().forEach(FileTrees::deleteTree);
    }
  }

  private Path getSavedDisk(NodeSpec node) {
    return layout.getControlDirectory(node.name()).resolve("saved-disk");
  }

  private void writeProcessFile() {
    if (!destroyed) {
      SecretFiles.writeSecretFile(
          layout.getProcessFile(),
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(processes.values()));
    }
  }
}
