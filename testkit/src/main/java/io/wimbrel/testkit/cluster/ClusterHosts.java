package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.ScenarioHostsAdded;
import io.wimbrel.testkit.hosts.HostControlClient;
import io.wimbrel.testkit.hosts.ProcessUnreachableException;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.hosts.v1.HostState;
import io.wimbrel.testkit.link.KernelLinks;
import io.wimbrel.testkit.util.ConcurrentCalls;
import io.wimbrel.testkit.util.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds hosts to the host processes of a cluster, registers them and injects host faults. */
public final class ClusterHosts implements AutoCloseable {
  private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(10);

  private record PendingFault(NodeSpec process, HostFault fault, long startNanos) {}

  private final Queue<PendingFault> pendingFaults = new ConcurrentLinkedQueue<>();
  private final ProcessControl processes;
  private final ClusterClient client;
  private final EventSink events;
  private final int firstPort;
  private final IntUnaryOperator portAllocator;
  private final Map<NodeSpec, HostControlClient> controls = new LinkedHashMap<>();
  private final Map<Integer, Double> bandwidthMbitByPort = new HashMap<>();
  private @Nullable KernelLinks kernelLinks;
  private boolean shaped;

  /** For each new host, portAllocator receives the lowest acceptable port and returns its port. */
  public ClusterHosts(
      Function<NodeSpec, HostControlClient> controlFactory,
      ProcessControl processes,
      ClusterClient client,
      EventSink events,
      int firstPort,
      IntUnaryOperator portAllocator) {
    this.processes = processes;
    this.client = client;
    this.events = events;
    this.firstPort = firstPort;
    this.portAllocator = portAllocator;
    for (NodeSpec node : processes.listNodes(Role.HOST)) {
      controls.put(node, controlFactory.apply(node));
    }
  }

  synchronized void setKernelLinks(@Nullable KernelLinks links) {
    kernelLinks = links;
  }

  /** Returns the control client of a host process, which also reports piece counts. */
  public HostControlClient getControl(NodeSpec process) {
    return requireNonNull(controls.get(process), process.name());
  }

  /** Returns the registered hosts of the processes that are neither killed nor paused, by id. */
  public List<LocalHost> listHosts() {
    Map<ByteString, Integer> hostIds = getHostIdsByIdentity();
    var hosts = new ArrayList<LocalHost>();
    listHostStates(listResponsiveProcesses())
        .forEach((process, states) -> {
          for (HostState state : states) {
            Integer hostId = hostIds.get(state.getRecord().getIdentity());
            if (hostId != null) {
              hosts.add(
                  new LocalHost(
                      hostId,
                      state.getPort(),
                      state.getRecord().getProvider(),
                      state.getRecord().getRegion(),
                      process,
                      state.getOffline()));
            }
          }
        });
    hosts.sort(Comparator.comparingInt(LocalHost::hostId));
    return hosts;
  }

  private Map<NodeSpec, List<HostState>> listHostStates(List<NodeSpec> hostProcesses) {
    return callReachableProcesses(hostProcesses, process -> getControl(process).listHosts());
  }

  /** Omits the processes whose machines have failed. */
  private static <R> Map<NodeSpec, R> callReachableProcesses(
      Collection<NodeSpec> hostProcesses, Function<NodeSpec, R> call) {
    var results = new LinkedHashMap<NodeSpec, R>();
    ConcurrentCalls.mapTargets(
            hostProcesses,
            process -> {
              try {
                return Optional.of(call.apply(process));
              } catch (ProcessUnreachableException _) {
                return Optional.<R>empty();
              }
            })
        .forEach((process, result) -> result.ifPresent(value -> results.put(process, value)));
    return results;
  }

  List<Integer> listPorts(List<NodeSpec> hostProcesses) {
    return listHostStates(hostProcesses).values().stream()
        .flatMap(List::stream)
        .map(HostState::getPort)
        .toList();
  }

  /** Returns the hosts with these ids, or throws IllegalArgumentException for an unknown one. */
  public List<LocalHost> findHosts(Collection<Integer> hostIds) {
    var missingIds = new TreeSet<>(hostIds);
    List<LocalHost> hosts =
        listHosts().stream().filter(host -> missingIds.remove(host.hostId())).toList();
    if (!missingIds.isEmpty()) {
      throw new IllegalArgumentException("no running host process serves host ids " + missingIds);
    }
    return hosts;
  }

  /** Starts and registers empty hosts, in the processes that serve the fewest, on free ports. */
  public List<LocalHost> addHosts(List<HostSpec> specs) {
    return addHosts(specs, listResponsiveProcesses());
  }

  /**
   * As {@link #addHosts(List)}, in the given host processes only. It omits the hosts of a machine
   * that fails meanwhile.
   */
  public synchronized List<LocalHost> addHosts(List<HostSpec> specs, List<NodeSpec> hostProcesses) {
    var hostCounts = new LinkedHashMap<NodeSpec, Integer>();
    listHostStates(hostProcesses)
        .forEach((process, states) -> hostCounts.put(process, states.size()));
    if (hostCounts.isEmpty() && !hostProcesses.isEmpty()) {
      return List.of();
    }
    int capacity =
        hostCounts.values().stream()
            .mapToInt(count -> ClusterOptions.MAX_HOSTS_PER_PROCESS - count)
            .sum();
    if (specs.size() > capacity) {
      throw new IllegalArgumentException(
          "the running host processes can serve %d more hosts, but count was %d"
              .formatted(capacity, specs.size()));
    }
    int port =
        client.getView().getSnapshot().getHosts().stream()
            .mapToInt(host -> Endpoint.parse(host.getAddress()).port() + 1)
            .max()
            .orElse(firstPort);
    var specsByProcess = new LinkedHashMap<NodeSpec, List<HostSpec>>();
    for (HostSpec spec : specs) {
      port = portAllocator.applyAsInt(port);
      bandwidthMbitByPort.put(port, spec.getBandwidthMbit());
      NodeSpec process =
          Collections.min(hostCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
      hostCounts.merge(process, 1, Integer::sum);
      specsByProcess
          .computeIfAbsent(process, _ -> new ArrayList<>())
          .add(
              (kernelLinks == null
                      ? spec.toBuilder()
                      : spec.toBuilder().clearLatencyMs().clearBandwidthMbit())
                  .setHostName(processes.getEndpoint(process).host())
                  .setPort(port++)
                  .build());
    }
    updateKernelLinks();
    return registerHosts(
        callReachableProcesses(
            specsByProcess.keySet(),
            process -> getControl(process).addHosts(requireNonNull(specsByProcess.get(process)))));
  }

  /** Registers the hosts that have a new identity, after a wipe or the loss of a disk. */
  public synchronized void registerNewHosts() {
    Set<ByteString> identities = getHostIdsByIdentity().keySet();
    listHostStates(listResponsiveProcesses())
        .forEach((process, states) -> {
          List<HostRecord> records =
              states.stream()
                  .map(HostState::getRecord)
                  .filter(host -> !identities.contains(host.getIdentity()))
                  .toList();
          if (!records.isEmpty()) {
            registerHosts(Map.of(process, records));
          }
        });
  }

  /** Applies fault, whose ports are ignored. After a wipe, call {@link #registerNewHosts}. */
  public void injectFault(List<LocalHost> hosts, HostFault fault) {
    Map<NodeSpec, List<Integer>> portsByProcess =
        hosts.stream()
            .collect(
                Collectors.groupingBy(
                    LocalHost::process, Collectors.mapping(LocalHost::port, Collectors.toList())));
    long startNanos = System.nanoTime();
    ConcurrentCalls.callTargets(
        portsByProcess.entrySet(),
        entry ->
            deliverFault(
                entry.getKey(),
                fault.toBuilder().clearPorts().addAllPorts(entry.getValue()).build(),
                startNanos));
  }

  /** Applies the rest of each fault that a failed machine missed. */
  public void deliverPendingFaults() {
    for (PendingFault pending : List.copyOf(pendingFaults)) {
      long nowNanos = System.nanoTime();
      long durationMs = pending.fault().getDurationMs();
      long remainingMs =
          durationMs - TimeUnit.NANOSECONDS.toMillis(nowNanos - pending.startNanos());
      if (pendingFaults.remove(pending) && (durationMs == 0 || remainingMs > 0)) {
        deliverFault(
            pending.process(),
            pending.fault().toBuilder().setDurationMs(Math.max(0, remainingMs)).build(),
            nowNanos);
      }
    }
  }

  public boolean hasPendingFaults() {
    return pendingFaults.stream().anyMatch(pending -> !processes.isLost(pending.process()));
  }

  private void deliverFault(NodeSpec process, HostFault fault, long startNanos) {
    try {
      getControl(process).injectFault(fault);
    } catch (ProcessUnreachableException _) {
      pendingFaults.add(new PendingFault(process, fault, startNanos));
    }
  }

  /** Applies a permanent fault without parameters, such as OFFLINE, FULL or CLEAR. */
  public void injectFault(Collection<Integer> hostIds, HostFault.Action action) {
    injectFault(findHosts(hostIds), HostFault.newBuilder().setAction(action).build());
  }

  /** Enables or disables the latency and bandwidth limits of the hosts' specs. */
  public synchronized void setShaping(boolean enabled) {
    shaped = enabled;
    updateKernelLinks();

    callReachableProcesses(
        listResponsiveProcesses(),
        process -> {
          getControl(process).setShaping(enabled);
          return true;
        });
  }

  private void updateKernelLinks() {
    if (kernelLinks != null && shaped) {
      kernelLinks.addLimits(bandwidthMbitByPort);
    } else if (kernelLinks != null) {
      kernelLinks.removeLimits();
    }
  }

  /** Waits until the cluster considers every host online that answers and is not removed. */
  public void awaitOnline() {
    Waits.waitUntil("all hosts are online", ClusterClient.READY_TIMEOUT, createOnlineCondition());
  }

  /** As {@link #awaitOnline}, but returns after 10 s: an earlier fault may keep a host too slow. */
  void awaitReturningHosts() {
    BooleanSupplier online = createOnlineCondition();
    long deadlineNanos = System.nanoTime() + RETURN_TIMEOUT.toNanos();
    Waits.waitUntil(
        "the hosts return",
        ClusterClient.READY_TIMEOUT,
        () -> online.getAsBoolean() || System.nanoTime() - deadlineNanos > 0);
  }

  private BooleanSupplier createOnlineCondition() {
    List<LocalHost> hosts = listHosts().stream().filter(host -> !host.offline()).toList();
    return () ->
        hosts.stream()
            .filter(host -> !processes.isLost(host.process()))
            .map(host ->
                requireNonNull(client.getView().getSnapshot().findHost(host.hostId())).getStatus())
            .allMatch(
                status -> status.getRemoved() || (status.getOnline() && status.getBootId() != 0));
  }

  /** Uses one request, because every process of the cluster receives each change to the hosts. */
  private List<LocalHost> registerHosts(Map<NodeSpec, List<HostRecord>> recordsByProcess) {
    var request = HostList.newBuilder();
    recordsByProcess.values().forEach(request::addAllHosts);
    List<HostRecord> registered =
        client
            .callCluster(ClusterServiceGrpc.getRegisterHostsMethod(), request.build())
            .getHostsList();
    events.recordEvent(() -> HostIdentities.createRegistrationEvent(registered));
    var hosts = new ArrayList<LocalHost>();
    recordsByProcess.forEach((process, records) -> {
      var added = ScenarioHostsAdded.newBuilder().setProcessName(process.name());
      for (HostRecord host : registered.subList(hosts.size(), hosts.size() + records.size())) {
        int hostId = host.getStatus().getHostId();
        int port = Endpoint.parse(host.getAddress()).port();
        added
            .addHostIds(hostId)
            .addProviders(host.getProvider())
            .addAddresses(host.getAddress())
            .addCapacitiesBytes(host.getCapacityBytes())
            .addBandwidthsMbit(bandwidthMbitByPort.getOrDefault(port, 0.0));
        hosts.add(
            new LocalHost(hostId, port, host.getProvider(), host.getRegion(), process, false));
      }
      events.recordEvent(added::build);
    });
    client.refreshSnapshot();
    return hosts;
  }

  private Map<ByteString, Integer> getHostIdsByIdentity() {
    return client.getView().getSnapshot().getHosts().stream()
        .collect(
            Collectors.toMap(
                HostRecord::getIdentity, host -> host.getStatus().getHostId(), Math::max));
  }

  /** Returns the host processes that are neither killed nor paused. */
  public List<NodeSpec> listResponsiveProcesses() {
    return controls.keySet().stream().filter(processes::isResponsive).toList();
  }

  @Override
  public void close() {
    controls.values().forEach(HostControlClient::close);
  }
}
