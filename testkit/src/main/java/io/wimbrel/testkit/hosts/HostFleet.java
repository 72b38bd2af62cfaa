package io.wimbrel.testkit.hosts;

import io.wimbrel.host.HostDirectory;
import io.wimbrel.host.server.PieceServer;
import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.piece.HostListFile;
import io.wimbrel.protocol.security.SecretFiles;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostWiped;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostProcessState;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.hosts.v1.HostStates;
import io.wimbrel.testkit.hosts.v1.Shaping;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The hosts of one process and their faults, which it saves so that they survive a restart. */
final class HostFleet implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  private record RunningHost(
      HostSpec spec, HostRecord record, FaultyHost handler, PieceServer.Listener listener) {}

  private final Path stateFile;
  private final EventSink events;
  private final HostDirectory directory;
  private final PieceServer server;
  private final TrafficMeter meter;

  /** In the order of the host list. */
  private final Map<Integer, RunningHost> hostsByPort = new LinkedHashMap<>();

  private final List<HostFault> faults = new ArrayList<>();
  private Shaping shaping = Shaping.getDefaultInstance();

  HostFleet(Path dataDirectory, Path stateFile, EventSink events) {
    this.stateFile = stateFile;
    this.events = events;
    meter = new TrafficMeter(events);
    directory = new HostDirectory(dataDirectory, events);
    server = new PieceServer();
  }

  /** Starts the hosts of the state file, if there is one. */
  synchronized void restoreState() throws IOException {
    HostProcessState state = readState(stateFile);
    shaping = state.getShaping();
    meter.setRecording(shaping.getEnabled());
    faults.addAll(state.getFaultsList());
    addHosts(state.getHostsList());
  }

  /** Returns an empty state if stateFile does not exist. */
  static HostProcessState readState(Path stateFile) throws IOException {
    if (!Files.exists(stateFile)) {
      return HostProcessState.getDefaultInstance();
    }
    var state = HostProcessState.parseFrom(Files.readAllBytes(stateFile));
    if (state.getFormatVersion() != FORMAT_VERSION) {
      throw new IOException(
          stateFile + ": format_version must be 1, but was " + state.getFormatVersion());
    }
    return state;
  }

  synchronized List<HostRecord> addHosts(List<HostSpec> specs) {
    List<HostRecord> records = new ArrayList<>();
    for (HostSpec spec : specs) {
      RunningHost host = hostsByPort.get(spec.getPort());
      records.add(
          host != null
              ? host.record
              : startHost(spec, directory.getOrCreateIdentity(hostsByPort.size())));
    }
    saveState();
    return records;
  }

  synchronized HostStates listHosts() {
    var states = HostStates.newBuilder();
    hostsByPort.forEach((port, host) -> {
      HostIndex.Usage usage = host.handler.getIndex().getUsage();
      states
          .addHostsBuilder()
          .setPort(port)
          .setRecord(host.record)
          .setOffline(host.handler.getConditions().offline())
          .setPieceCount(usage.pieceCount())
          .setPieceBytes(usage.pieceBytes())
          .setTrashBytes(usage.trashBytes());
    });
    return states.build();
  }

  synchronized void setShaping(Shaping newShaping) {
    shaping = newShaping;
    meter.setRecording(shaping.getEnabled());
    hostsByPort.forEach((port, host) -> applyFaults(port, host.handler));
    saveState();
  }

  synchronized List<HostRecord> injectFault(HostFault fault) {
    checkFault(fault);
    List<RunningHost> targets =
        fault.getPortsList().stream().distinct().map(this::getHost).toList();
    long nowMs = System.currentTimeMillis();
    switch (fault.getAction()) {
      case OFFLINE, SLOW, FLAP, CORRUPT, FULL ->
          faults.add(fault.toBuilder().setStartedAtMs(nowMs).build());
      case DROP_PIECES ->
          targets.forEach(
              host -> host.handler.dropPieces(key -> HostConditions.selectsPiece(fault, key)));
      case EVADE_AUDITS -> {
        targets.forEach(host -> host.handler.dropPieces(_ -> true));
        faults.add(fault.toBuilder().setStartedAtMs(nowMs).build());
      }
      case CLEAR -> clearFaults(fault.getPortsList());
      case WIPE -> {
        clearFaults(fault.getPortsList());
        targets.forEach(this::wipeHost);
      }
      default ->
          throw new IllegalArgumentException("action must be set, but was " + fault.getAction());
    }
    faults.removeIf(
        existing -> existing.getPortsCount() == 0 || HostConditions.getEndMs(existing) <= nowMs);
    fault.getPortsList().forEach(port -> applyFaults(port, getHost(port).handler));
    saveState();
    return fault.getPortsList().stream().map(port -> getHost(port).record).toList();
  }

  @Override
  public synchronized void close() {
    meter.close();
    server.close();
    directory.close();
  }

  private static void checkFault(HostFault fault) {
    if (fault.getAction() == HostFault.Action.FLAP && fault.getPeriodMs() < 1) {
      throw new IllegalArgumentException(
          "period_ms must be positive, but was " + fault.getPeriodMs());
    }
    if (!(fault.getFraction() >= 0 && fault.getFraction() <= 1)) {
      throw new IllegalArgumentException(
          "fraction must be from 0 to 1, but was " + fault.getFraction());
    }
    if (!(fault.getDurationMs() >= 0
        && fault.getLatencyMs() >= 0
        && fault.getBandwidthMbit() >= 0)) {
      throw new IllegalArgumentException(
          "duration_ms, latency_ms and bandwidth_mbit must not be negative, but were %d, %s and %s"
              .formatted(fault.getDurationMs(), fault.getLatencyMs(), fault.getBandwidthMbit()));
    }
  }

  private RunningHost getHost(int port) {
    RunningHost host = hostsByPort.get(port);
    if (host == null) {
      throw new IllegalArgumentException("this process has no host on port " + port);
    }
    return host;
  }

  private HostRecord startHost(HostSpec spec, HostRecord identity) {
    HostListFile.checkProvider(spec.getProvider());
    long capacityBytes =
        spec.getCapacityBytes() > 0 ? spec.getCapacityBytes() : DEFAULT_CAPACITY_BYTES;

    PieceStore store = directory.getStore();
    var handler =
        new FaultyHost(
            server,
            store,
            store.openHost(HostIdentities.getDiskId(identity), capacityBytes),
            spec,
            meter,
            events);
    applyFaults(spec.getPort(), handler);
    String hostName =
        spec.getHostName().isEmpty()
            ? InetAddress.getLoopbackAddress().getHostAddress()
            : spec.getHostName();
    // The port of an Endpoint cannot be 0, and does not affect the interface.
    InetAddress bindAddress = new Endpoint(hostName, 1).toBindAddress().getAddress();
    PieceServer.Listener listener =
        server.openListener(
            new InetSocketAddress(bindAddress, spec.getPort()),
            hostsByPort.size(),
            identity,
            directory.openSecrets(identity),
            handler);
    HostRecord record =
        identity.toBuilder()
            .setAddress(hostName + ":" + listener.port())
            .setProvider(spec.getProvider())
            .setRegion(spec.getRegion())
            .setCapacityBytes(capacityBytes)
            .build();
    hostsByPort.put(
        listener.port(),
        new RunningHost(
            spec.toBuilder().setPort(listener.port()).build(), record, handler, listener));
    return record;
  }

  private void wipeHost(RunningHost host) {
    // A link that is down would keep the old connections open.
    host.handler.setFaults(shaping, List.of());
    host.listener.close();
    HostRecord identity = HostIdentities.createIdentity();
    events.recordEvent(() ->
        HostWiped.newBuilder()
            .setOldDiskId(HostIdentities.getDiskId(host.record))
            .setNewDiskId(HostIdentities.getDiskId(identity))
            .build());
    host.handler.dropPieces(_ -> true);
    startHost(host.spec, identity);
  }

  private void clearFaults(List<Integer> ports) {
    Set<Integer> cleared = Set.copyOf(ports);
    faults.replaceAll(fault ->
        fault.toBuilder()
            .clearPorts()
            .addAllPorts(
                fault.getPortsList().stream().filter(port -> !cleared.contains(port)).toList())
            .build());
  }

  private void applyFaults(int port, FaultyHost handler) {
    handler.setFaults(
        shaping, faults.stream().filter(fault -> fault.getPortsList().contains(port)).toList());
  }

  private void saveState() {
    var state =
        HostProcessState.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setShaping(shaping)
            .addAllFaults(faults);
    hostsByPort.values().forEach(host -> state.addHosts(host.spec));
    SecretFiles.writeSecretFile(stateFile, state.build().toByteArray());
    directory.saveHosts(hostsByPort.values().stream().map(RunningHost::record).toList());
  }
}
