package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.ScenarioHostsAdded;
import io.wimbrel.testkit.hosts.HostControlClient;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.hosts.v1.HostState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Adds hosts to the host processes of a local cluster, registers them and injects host faults. */
public final class ClusterHosts implements AutoCloseable {
  private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterProcesses processes;
  private final ClusterClient client;
  private final EventSink events;
  private final int firstPort;
  private final Map<NodeSpec, HostControlClient> controls = new LinkedHashMap<>();

  ClusterHosts(
      ClusterLayout layout,
      ClusterProcesses processes,
      ClusterClient client,
      EventSink events,
      int firstPort) {
    this.processes = processes;
    this.client = client;
    this.events = events;
    this.firstPort = firstPort;
    for (NodeSpec node : processes.listNodes(Role.HOST)) {
      controls.put(node, new HostControlClient(layout.getControlDirectory(node.name())));
    }
  }

  /** Returns the control client of a host process, which also reports piece counts. */
  public HostControlClient getControl(NodeSpec process) {
    return requireNonNull(controls.get(process), process.name());
  }

  /** Returns the registered hosts of the processes that are neither killed nor paused, by id. */
  public List<LocalHost> listHosts() {
    Map<ByteString, Integer> hostIds = getHostIdsByIdentity();
    var hosts = new ArrayList<LocalHost>();
    for (NodeSpec process : listResponsiveProcesses()) {
      for (HostState state : getControl(process).listHosts()) {
        Integer hostId = hostIds.get(state.getRecord().getIdentity());
        if (hostId != null) {
          hosts.add(
              new LocalHost(
                  hostId,
                  state.getPort(),
                  state.getRecord().getProvider(),
                  process,
                  state.getOffline()));
        }
      }
    }
    hosts.sort(Comparator.comparingInt(LocalHost::hostId));
    return hosts;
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

  /** As {@link #addHosts(List)}, in the given host processes only. */
  public synchronized List<LocalHost> addHosts(List<HostSpec> specs, List<NodeSpec> hostProcesses) {
    var hostCounts = new LinkedHashMap<NodeSpec, Integer>();
    hostProcesses.forEach(
        process -> hostCounts.put(process, getControl(process).listHosts().size()));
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
      while (!PortRange.isFree(port)) {
        port++;
      }
      NodeSpec process =
          Collections.min(hostCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
      hostCounts.merge(process, 1, Integer::sum);
      specsByProcess
          .computeIfAbsent(process, _ -> new ArrayList<>())
          .add(spec.toBuilder().setPort(port++).build());
    }
    var hosts = new ArrayList<LocalHost>();
    specsByProcess.forEach((process, processSpecs) ->
        hosts.addAll(registerHosts(process, getControl(process).addHosts(processSpecs))));
    return hosts;
  }

  /** Registers the hosts that have a new identity, after a wipe or the loss of a disk. */
  public synchronized void registerNewHosts() {
    Set<ByteString> identities = getHostIdsByIdentity().keySet();
    for (NodeSpec process : listResponsiveProcesses()) {
      List<HostRecord> records =
          getControl(process).listHosts().stream()
              .map(HostState::getRecord)
              .filter(host -> !identities.contains(host.getIdentity()))
              .toList();
      if (!records.isEmpty()) {
        registerHosts(process, records);
      }
    }
  }

  /** Applies fault, whose ports are ignored. After a wipe, call {@link #registerNewHosts}. */
  public void injectFault(List<LocalHost> hosts, HostFault fault) {
    hosts.stream()
        .collect(
            Collectors.groupingBy(
                LocalHost::process, Collectors.mapping(LocalHost::port, Collectors.toList())))
        .entrySet()
        .stream()
        .map(entry ->
            CompletableFuture.runAsync(
                () ->
                    getControl(entry.getKey())
                        .injectFault(
                            fault.toBuilder().clearPorts().addAllPorts(entry.getValue()).build()),
                Thread::startVirtualThread))
        .toList()
        .forEach(Rpcs::await);
  }

  /** Applies a permanent fault without parameters, such as OFFLINE, FULL or CLEAR. */
  public void injectFault(Collection<Integer> hostIds, HostFault.Action action) {
    injectFault(findHosts(hostIds), HostFault.newBuilder().setAction(action).build());
  }

  /** Enables or disables the latency and bandwidth limits of the hosts' specs. */
  public void setShaping(boolean enabled) {
    ClusterConfig config = client.getConfig();
    int sealedBytes =
        PieceFormat.forChunk(config.toErasureScheme(), config.dataPieces() * config.pieceBytes())
            .getSealedBytes();
    listResponsiveProcesses()
        .forEach(
            process -> getControl(process).setShaping(enabled, sealedBytes - config.pieceBytes()));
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
            .map(host ->
                requireNonNull(client.getView().getSnapshot().findHost(host.hostId())).getStatus())
            .allMatch(
                status -> status.getRemoved() || (status.getOnline() && status.getBootId() != 0));
  }

  private List<LocalHost> registerHosts(NodeSpec process, List<HostRecord> records) {
    List<HostRecord> registered =
        client
            .callCluster(
                ClusterServiceGrpc.getRegisterHostsMethod(),
                HostList.newBuilder().addAllHosts(records).build())
            .getHostsList();
    var added = ScenarioHostsAdded.newBuilder().setProcessName(process.name());
    registered.forEach(host ->
        added
            .addHostIds(host.getStatus().getHostId())
            .addProviders(host.getProvider())
            .addAddresses(host.getAddress()));
    events.recordEvent(() -> HostIdentities.createRegistrationEvent(registered));
    events.recordEvent(added::build);
    client.refreshSnapshot();
    return registered.stream()
        .map(host ->
            new LocalHost(
                host.getStatus().getHostId(),
                Endpoint.parse(host.getAddress()).port(),
                host.getProvider(),
                process,
                false))
        .toList();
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
