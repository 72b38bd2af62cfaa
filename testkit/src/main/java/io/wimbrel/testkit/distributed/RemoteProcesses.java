package io.wimbrel.testkit.distributed;

import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.ScenarioFinished;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.cluster.ProcessControl;
import io.wimbrel.testkit.cluster.ProcessUsage;
import io.wimbrel.testkit.distributed.v1.EventLogBlock;
import io.wimbrel.testkit.distributed.v1.NodeConditions;
import io.wimbrel.testkit.distributed.v1.NodeDirective;
import io.wimbrel.testkit.distributed.v1.NodeFaultServiceGrpc;
import io.wimbrel.testkit.distributed.v1.NodeHeartbeat;
import io.wimbrel.testkit.distributed.v1.NodeRegistryServiceGrpc;
import io.wimbrel.testkit.util.ConcurrentCalls;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tracks {@link ScenarioNode} processes by their heartbeats. It starts no process: the operator's
 * supervisor restarts a killed node, which then waits for {@link #startNodes}.
 */
public final class RemoteProcesses extends NodeRegistryServiceGrpc.NodeRegistryServiceImplBase
    implements ProcessControl {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(30);
  private static final int SILENT_HEARTBEAT_COUNT = 5;
  private static final int MAX_LISTED_NAMES = 20;

  private final RpcTransport transport;
  private final Path eventDirectory;
  private final List<NodeSpec> specs;
  private final Map<String, RemoteNode> nodesByName = new HashMap<>();
  private volatile boolean stopping;

  RemoteProcesses(RpcTransport transport, ClusterOptions options, Path eventDirectory) {
    this.eventDirectory = eventDirectory;
    this.transport = transport;
    specs =
        Stream.of(Role.values())
            .flatMap(role ->
                IntStream.range(0, options.getProcessCount(role))
                    .mapToObj(index ->
                        new NodeSpec(role, role + "-" + index, 0, ScenarioNode.class.getName())))
            .toList();
    specs.forEach(spec -> nodesByName.put(spec.name(), new RemoteNode()));
  }

  @Override
  public void sendHeartbeat(NodeHeartbeat heartbeat, StreamObserver<NodeDirective> response) {
    Rpcs.respond(response, () -> CompletableFuture.completedFuture(createDirective(heartbeat)));
  }

  @Override
  public void storeEventLog(EventLogBlock block, StreamObserver<Empty> response) {
    Rpcs.respond(
        response,
        () -> {
          getNode(block.getName()).recordContact();
          EventLogSender.writeBlock(eventDirectory, block);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  private NodeDirective createDirective(NodeHeartbeat heartbeat) {
    RemoteNode node = getNode(heartbeat.getName());
    NodeDirective.Action action = node.acceptHeartbeat(heartbeat);
    return NodeDirective.newBuilder()
        .setAction(stopping ? NodeDirective.Action.STOP : action)
        .setConditions(node.getConditions())
        .setRunnerTimeNs(System.nanoTime())
        .build();
  }

  @Override
  public List<NodeSpec> listNodes() {
    return specs;
  }

  @Override
  public Endpoint getEndpoint(NodeSpec node) {
    return getNode(node).getEndpoint();
  }

  /** Returns the channel to the node's fault and loader services. */
  public Channel getControlChannel(NodeSpec node) {
    return transport.getChannel(ScenarioNode.getControlEndpoint(getEndpoint(node)), Role.ADMIN);
  }

  @Override
  public boolean isRunning(NodeSpec node) {
    return getNode(node).isRunning();
  }

  @Override
  public boolean isResponsive(NodeSpec node) {
    return getNode(node).isReady();
  }

  /**
   * Returns whether a node that was not killed has missed five heartbeats in a row, or has
   * restarted while its failure was expected.
   */
  public boolean isSilent(NodeSpec node) {
    return getNode(node)
        .isSilentFor(
            ScenarioNode.getHeartbeatInterval(node.role()).multipliedBy(SILENT_HEARTBEAT_COUNT));
  }

  @Override
  public List<String> listCrashedNodes() {
    return listNames(specs, RemoteNode::hasRestartedUnexpectedly);
  }

  @Override
  public boolean isLost(NodeSpec node) {
    return getNode(node).hasNoContactFor(LOSS_TIMEOUT);
  }

  /** Returns when the node has reported again, or is lost. */
  public void awaitHeartbeat(NodeSpec node) {
    long startNanos = System.nanoTime();
    Waits.waitUntil(
        node.name() + " reports",
        START_TIMEOUT,
        () -> getNode(node).hasReportedSince(startNanos) || isLost(node));
  }

  @Override
  public void startNodes(List<NodeSpec> nodes) {
    nodes.forEach(node -> getNode(node).allowStart());
    awaitNodes(
        nodes, "started", node -> node.hasFinishedStarting() || node.hasNoContactFor(LOSS_TIMEOUT));
  }

  @Override
  public void killNodes(List<NodeSpec> nodes) {
    ConcurrentCalls.callTargets(
        nodes,
        node -> {
          boolean reachable = !isSilent(node);
          getNode(node).markKilled();
          if (reachable) {
            // The call fails when the process exits and its connection closes.
            callNode(node, NodeFaultServiceGrpc.getHaltProcessMethod());
          }
        });
  }

  /** Begins (delta 1) or ends (delta -1) a period in which machines of role may fail. */
  public void adjustExpectedFailures(Role role, int delta) {
    listNodes(role).forEach(node -> getNode(node).adjustExpectedFailures(delta));
  }

  /** Makes nodes stop themselves for duration. The returned action waits until they run again. */
  public Runnable pauseNodes(List<NodeSpec> nodes, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    changeConditions(nodes, (_, conditions) -> conditions.setPauseEndNs(endNanos));
    return () -> awaitResponse(nodes, "resumed", RemoteNode::isPaused);
  }

  /** Returns once the change is in effect on those of nodes that run. */
  void changeConditions(
      Collection<NodeSpec> nodes, BiConsumer<NodeSpec, NodeConditions.Builder> change) {
    for (NodeSpec node : nodes) {
      boolean reachable = isResponsive(node) && !isSilent(node);
      getNode(node).changeConditions(conditions -> change.accept(node, conditions));
      if (reachable) {
        // A node that pauses may not answer.
        Thread.startVirtualThread(
            () -> callNode(node, NodeFaultServiceGrpc.getRequestHeartbeatMethod()));
      }
    }
    awaitResponse(nodes, "applied their conditions", RemoteNode::hasPendingConditions);
  }

  private void awaitResponse(
      Collection<NodeSpec> nodes, String state, Predicate<RemoteNode> pending) {
    Waits.waitUntil(
        "the nodes have " + state,
        START_TIMEOUT,
        () -> nodes.stream().allMatch(node -> !pending.test(getNode(node)) || isSilent(node)));
  }

  /** Ignores a failure, because the response to the node's next heartbeat has the same effect. */
  private void callNode(NodeSpec node, MethodDescriptor<Empty, Empty> method) {
    Rpcs.callUnary(getControlChannel(node), method, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .exceptionally(_ -> Empty.getDefaultInstance())
        .join();
  }

  @Override
  public ProcessUsage readUsage(Role role) {
    return streamLastHeartbeats(listNodes(role))
        .map(heartbeat -> new ProcessUsage(heartbeat.getCpuS(), heartbeat.getPeakRssMib()))
        .reduce(ProcessUsage.NONE, ProcessUsage::addUsage);
  }

  /** Makes every node deliver its event logs and exit, and returns what the logs must contain. */
  public ScenarioFinished stopNodes() {
    stopping = true;
    awaitNodes(
        specs,
        "stopped",
        node -> !node.isRegistered() || node.hasStopped() || node.hasNoContactFor(LOSS_TIMEOUT));
    var finished = ScenarioFinished.newBuilder();
    for (NodeSpec spec : specs) {
      List<NodeHeartbeat> heartbeats = getNode(spec).listLastHeartbeats();
      finished.putIncarnationCounts(spec.name(), heartbeats.size());
      heartbeats.forEach(heartbeat ->
          finished.putRemoteEventCounts(
              spec.name() + "." + heartbeat.getIncarnation(), heartbeat.getEventCount()));
      if (!heartbeats.isEmpty() && !getNode(spec).hasStopped()) {
        finished.addLostLogs(spec.name() + "." + heartbeats.getLast().getIncarnation());
      }
    }
    return finished.build();
  }

  private void awaitNodes(List<NodeSpec> nodes, String state, Predicate<RemoteNode> condition) {
    try {
      Waits.waitUntil(
          "all nodes have " + state,
          START_TIMEOUT,
          () -> nodes.stream().map(this::getNode).allMatch(condition));
    } catch (IllegalStateException e) {
      List<String> names = listNames(nodes, condition.negate());
      throw new IllegalStateException(
          "%s; %d have not, including %s"
              .formatted(
                  e.getMessage(), names.size(), names.stream().limit(MAX_LISTED_NAMES).toList()),
          e);
    }
  }

  private List<String> listNames(List<NodeSpec> nodes, Predicate<RemoteNode> condition) {
    return nodes.stream()
        .filter(node -> condition.test(getNode(node)))
        .map(NodeSpec::name)
        .toList();
  }

  private Stream<NodeHeartbeat> streamLastHeartbeats(List<NodeSpec> nodes) {
    return nodes.stream().flatMap(node -> getNode(node).listLastHeartbeats().stream());
  }

  private RemoteNode getNode(NodeSpec node) {
    return getNode(node.name());
  }

  private RemoteNode getNode(String name) {
    RemoteNode node = nodesByName.get(name);
    if (node == null) {
      throw new IllegalArgumentException("the scenario's cluster has no node " + name);
    }
    return node;
  }
}
