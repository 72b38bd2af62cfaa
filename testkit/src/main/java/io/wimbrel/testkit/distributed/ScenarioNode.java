package io.wimbrel.testkit.distributed;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.wimbrel.admin.RoleLauncher;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.RpcTransport;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClockSampled;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.testkit.cluster.NetworkTable;
import io.wimbrel.testkit.cluster.NodeNetwork;
import io.wimbrel.testkit.cluster.PartitionedPeers;
import io.wimbrel.testkit.cluster.PieceCounterSampler;
import io.wimbrel.testkit.cluster.ProcessUsage;
import io.wimbrel.testkit.cluster.ResourceSampler;
import io.wimbrel.testkit.distributed.v1.NodeConditions;
import io.wimbrel.testkit.distributed.v1.NodeDirective;
import io.wimbrel.testkit.distributed.v1.NodeFaultServiceGrpc;
import io.wimbrel.testkit.distributed.v1.NodeHeartbeat;
import io.wimbrel.testkit.distributed.v1.NodeRegistryServiceGrpc;
import io.wimbrel.testkit.distributed.v1.NodeRegistryServiceGrpc.NodeRegistryServiceBlockingStub;
import io.wimbrel.testkit.history.EventRecorder;
import io.wimbrel.testkit.hosts.LocalHostProcess;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process of a distributed scenario: a role that records its events and reports to the runner.
 */
public final class ScenarioNode extends NodeFaultServiceGrpc.NodeFaultServiceImplBase {
  /** The status that a shell reports after SIGKILL. */
  public static final int KILLED_EXIT_STATUS = 137;

  private static final Logger LOGGER = LoggerFactory.getLogger(ScenarioNode.class);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RUNNER_TIMEOUT = Duration.ofMinutes(2);

  /** A machine that is lost takes the events of about this time with it. */
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(1);

  /**
   * These follow each other at once, because the slow first ones give loose bounds on the clock.
   */
  private static final int INITIAL_HEARTBEAT_COUNT = 10;

  private final ScenarioNodeOptions options;
  private final RpcTransport transport;
  private final NodeHeartbeat.Builder heartbeat;
  private final List<EventLogSender> earlierLogs = new ArrayList<>();
  private final NetworkTable networkTable = new NetworkTable();
  private final Semaphore heartbeatRequests = new Semaphore(INITIAL_HEARTBEAT_COUNT);
  private PartitionedPeers partitionedPeers = new PartitionedPeers(List.of(), List.of());
  private volatile boolean ready;

  private record Exchange(NodeDirective directive, ClockSampled clockSample) {}

  public ScenarioNode(ScenarioNodeOptions options) {
    this.options = options;
    transport = NodeContext.openClient(options.config()).transport();
    heartbeat =
        NodeHeartbeat.newBuilder()
            .setName(options.name())
            .setAddress(options.address().toString())
            .setIncarnation(EventRecorder.countLogs(options.eventDirectory(), options.name()));
  }

  static Endpoint getControlEndpoint(Endpoint address) {
    return new Endpoint(address.host(), address.port() + 1);
  }

  /** There can be thousands of workers and host processes, so they report less often. */
  static Duration getHeartbeatInterval(Role role) {
    return Duration.ofMillis(role == Role.WORKER || role == Role.HOST ? 1000 : 200);
  }

  /**
   * Waits for the runner, and returns when the scenario is over. The caller must then end the
   * process, because the role is still running.
   */
  public void runNode(Function<EventSink, BindableService> loaderFactory) {
    Exchange exchange = exchangeHeartbeat(Long.MAX_VALUE);
    var recorder = EventRecorder.open(options.eventDirectory(), options.name());
    for (int incarnation = 0; incarnation < heartbeat.getIncarnation(); incarnation++) {
      earlierLogs.add(createLogSender(incarnation));
    }
    EventLogSender log = createLogSender(heartbeat.getIncarnation());
    Thread.ofPlatform()
        .name("event-log-sender")
        .daemon()
        .start(() -> {
          while (true) {
            sendLogs(log, recorder);
            Waits.sleepFor(LOG_INTERVAL);
          }
        });
    try (recorder) {
      boolean started = false;
      while (true) {
        recorder.recordEvent(exchange::clockSample);
        NodeDirective.Action action = exchange.directive().getAction();
        if (action == NodeDirective.Action.STOP) {
          break;
        } else if (action == NodeDirective.Action.HALT) {
          Runtime.getRuntime().halt(KILLED_EXIT_STATUS);
        } else if (action == NodeDirective.Action.RUN && !started) {
          started = true;
          Thread.ofPlatform()
              .name("role-start")
              .start(() -> startRole(recorder, loaderFactory.apply(recorder)));
        }
        awaitNextHeartbeat(exchange.directive());
        heartbeat.setEventCount(recorder.getEventCount());
        exchange = exchangeHeartbeat(RUNNER_TIMEOUT.toNanos());
      }
    }
    sendLogs(log, recorder);
    heartbeat.setEventCount(recorder.getEventCount()).setStopped(true);
    try {
      exchangeHeartbeat(0);
    } catch (IllegalStateException e) {
      LOGGER.debug("The runner exited before it answered the last heartbeat", e);
    }
  }

  private EventLogSender createLogSender(int incarnation) {
    return new EventLogSender(
        options.eventDirectory(),
        options.name(),
        incarnation,
        block ->
            callRunner(
                RUNNER_TIMEOUT.toNanos(),
                stub -> stub.withCompression("gzip").storeEventLog(block)));
  }

  private void sendLogs(EventLogSender log, EventRecorder recorder) {
    earlierLogs.forEach(earlierLog -> earlierLog.sendBytes(Long.MAX_VALUE));
    log.sendBytes(recorder.getByteCount());
  }

  @Override
  public void haltProcess(Empty request, StreamObserver<Empty> response) {
    Runtime.getRuntime().halt(KILLED_EXIT_STATUS);
  }

  @Override
  public void requestHeartbeat(Empty request, StreamObserver<Empty> response) {
    heartbeatRequests.release();
    Rpcs.respond(response, () -> CompletableFuture.completedFuture(request));
  }

  /** Applies the directive's conditions, and returns when the next heartbeat is due. */
  private void awaitNextHeartbeat(NodeDirective directive) {
    NodeConditions conditions = directive.getConditions();
    long pauseNanos = conditions.getPauseEndNs() - directive.getRunnerTimeNs();
    if (conditions.getVersion() != heartbeat.getConditionsVersion()) {
      var peers =
          new PartitionedPeers(
              conditions.getPartitionedRolesList().stream().map(Role::valueOf).toList(),
              conditions.getPartitionedHostPortsList());
      networkTable.adjustCounts(peers, 1);
      networkTable.adjustCounts(partitionedPeers, -1);
      partitionedPeers = peers;
      networkTable.setBandwidthMbit(conditions.getBandwidthMbit());
      heartbeat.setConditionsVersion(conditions.getVersion());
    } else if (conditions.hasPauseEndNs() && pauseNanos > 0) {
      ProcessPause.pauseProcess(Duration.ofNanos(pauseNanos));
    } else {
      var _ =
          Uninterruptibles.tryAcquireUninterruptibly(
              heartbeatRequests, getHeartbeatInterval(options.getRole()));
    }
  }

  private Exchange exchangeHeartbeat(long timeoutNanos) {
    return callRunner(timeoutNanos, this::sendHeartbeat);
  }

  private Exchange sendHeartbeat(NodeRegistryServiceBlockingStub stub) {
    ProcessUsage usage = ProcessUsage.readUsage(ProcessHandle.current().pid());
    NodeHeartbeat request =
        heartbeat
            .setReady(ready)
            .setCpuS(usage.cpuSeconds())
            .setPeakRssMib(usage.peakRssMib())
            .build();
    var sample = ClockSampled.newBuilder().setSentNs(System.nanoTime());
    NodeDirective directive = stub.sendHeartbeat(request);
    sample.setReceivedNs(System.nanoTime()).setRunnerNs(directive.getRunnerTimeNs());
    return new Exchange(directive, sample.build());
  }

  /** Repeats call until the runner answers it, or timeoutNanos have passed. */
  private <T> T callRunner(long timeoutNanos, Function<NodeRegistryServiceBlockingStub, T> call) {
    long startNanos = System.nanoTime();
    var stub =
        NodeRegistryServiceGrpc.newBlockingStub(
            transport.getChannel(options.runnerAddress(), Role.ADMIN));
    while (true) {
      try {
        return call.apply(stub.withDeadlineAfter(HEARTBEAT_TIMEOUT));
      } catch (StatusRuntimeException e) {
        Status.Code code = e.getStatus().getCode();
        if (code == Status.Code.INVALID_ARGUMENT || code == Status.Code.FAILED_PRECONDITION) {
          throw new IllegalArgumentException(e.getStatus().getDescription(), e);
        }
        if (System.nanoTime() - startNanos > timeoutNanos) {
          throw new IllegalStateException(
              "the runner at " + options.runnerAddress() + " does not answer: " + e.getMessage(),
              e);
        }
        Waits.sleepFor(getHeartbeatInterval(options.getRole()));
      }
    }
  }

  private void startRole(EventSink events, BindableService loader) {
    try {
      var services = new ArrayList<BindableService>(List.of(this, loader));
      Path directory = options.dataDirectory();
      if (options.getRole() == Role.HOST) {
        services.add(
            LocalHostProcess.start(directory.resolve("disk"), directory.resolve("control"), events)
                .createControlService());
      } else {
        NodeContext context =
            NodeContext.open(
                options.getRole(),
                options.name(),
                options.config(),
                options.address(),
                directory,
                events,
                new NodeNetwork(networkTable));
        RoleLauncher.startNode(context);
        PieceCounterSampler.start(context);
      }
      ResourceSampler.start(events);
      transport.startAdminServer(getControlEndpoint(options.address()), services);
      ready = true;
      LOGGER.info("{} is running", options.name());
    } catch (Throwable e) {
      LOGGER.error("Node {} failed to start", options.name(), e);
      Runtime.getRuntime().halt(1);
    }
  }
}
