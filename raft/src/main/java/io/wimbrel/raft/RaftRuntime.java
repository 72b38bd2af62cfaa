package io.wimbrel.raft;

import io.grpc.BindableService;
import io.grpc.Status;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** The Raft replicas of one metadata node. Thread-safe. */
public final class RaftRuntime implements AutoCloseable {
  static {
    // Every path into the library starts in this class.
    LibraryProperties.setProperties();
  }

  private final NodeContext context;
  private final AlertRegistry alerts;
  private final Supplier<Duration> timerDelay;
  private final RaftSettings settings;
  private final int storedGroupCount;
  private final Map<Integer, RaftReplica<?>> replicas = new ConcurrentHashMap<>();
  private final Map<Integer, ReplicaSupervisor<?>> supervisors = new ConcurrentHashMap<>();

  /** The groups that were stopped after an error, and have not started since. */
  private final Set<Integer> stoppedGroups = ConcurrentHashMap.newKeySet();

  // Never shut down, because callbacks arrive after close; its idle daemon threads expire.
  private final Executor executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("raft-callback", true));

  public RaftRuntime(NodeContext context, AlertRegistry alerts) {
    this(context, alerts, TimerDelayMeter.INSTANCE::getMeanDelay, RaftSettings.DEFAULT);
  }

  RaftRuntime(
      NodeContext context,
      AlertRegistry alerts,
      Supplier<Duration> timerDelay,
      RaftSettings settings) {
    this.timerDelay = timerDelay;
    this.context = context;
    this.alerts = alerts;
    this.settings = settings;
    int groupCount = 0;
    for (int groupIndex = 0; groupIndex <= ClusterConfig.MAX_SHARD_COUNT; groupIndex++) {
      var paths = ReplicaPaths.resolvePaths(context.dataDirectory(), groupIndex);
      deleteRetiredReplica(paths);
      if (DurableFiles.exists(paths.root())) {
        groupCount = groupIndex + 1;
      }
    }
    storedGroupCount = groupCount;
  }

  /** Returns the number of groups that this node knows of, from the cluster or from its disk. */
  public int countGroups() {
    return Math.max(storedGroupCount, context.metadata().countGroups(getPlacement()));
  }

  /**
   * Returns the start index for added groups. It exceeds the log of any group that had the same
   * group index before a restore, whose pieces may still be on the hosts.
   */
  public static long chooseStartIndex(long clusterLogIndex) {
    return GroupRebuilder.choosePosition(0, clusterLogIndex, System.currentTimeMillis()).getIndex();
  }

  private void deleteRetiredReplica(ReplicaPaths paths) {
    try {
      String groupName =
          DurableFiles.exists(paths.record())
              ? ReplicaFile.readRecord(paths.record()).getRetiredGroupName()
              : "";
      if (!groupName.isEmpty()) {
        // The record goes last, so that the next start completes an interrupted deletion.
        for (Path path :
            List.of(
                getStateDirectory(context.dataDirectory(), groupName),
                paths.log(),
                paths.snapshots(),
                paths.vote(),
                paths.root())) {
          DurableFiles.deleteTree(path);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot open the replica in " + paths.root() + ": " + e.getMessage(), e);
    }
  }

  /** Returns the directory in which a group's state machine must keep all of its files. */
  public static Path getStateDirectory(Path dataDirectory, String groupName) {
    return dataDirectory.resolve("state", groupName);
  }

  /** Asks every metadata node, and returns the one that a majority of the group follows. */
  public static Optional<Endpoint> findLeader(NodeContext context, int groupIndex) {
    return GroupSurvey.queryNodes(
            context.transport(), context.metadata().getPlacement().nodes(), groupIndex)
        .findLeader()
        .map(leader -> ReplicaStatuses.getAddress(leader.getReplicaId()));
  }

  /** Returns the directory with the logs, snapshots and seeds of all groups. */
  public static Path getRaftDirectory(Path dataDirectory) {
    return dataDirectory.toAbsolutePath().resolve("raft");
  }

  /** Returns where a restore puts the snapshot from which an empty node creates the group. */
  public static Path getSeedDirectory(Path dataDirectory, int groupIndex) {
    return ReplicaPaths.resolvePaths(dataDirectory, groupIndex).seed();
  }

  /**
   * Makes the group that is created from its seed start at an index above logIndex, and at a term
   * above logIndex / 1000, even if the clock is behind.
   */
  public static void writeSeedIndexFloor(Path dataDirectory, int groupIndex, long logIndex)
      throws IOException {
    GroupRebuilder.writeIndexFloor(ReplicaPaths.resolvePaths(dataDirectory, groupIndex), logIndex);
  }

  /** Returns the services that the node's gRPC server must offer. */
  public List<BindableService> getServices() {
    return List.of(new RaftService(this, executor));
  }

  /** Returns whether this node must start the group: it is placed here, or was and has its data. */
  public boolean hostsGroup(int groupIndex) {
    return getPlacement().getGroupNodes(groupIndex).contains(context.listenAddress())
        || !Files.notExists(ReplicaPaths.resolvePaths(context.dataDirectory(), groupIndex).root());
  }

  /** Starts a replica in the background. stateMachine may be called before this method returns. */
  public <R> ReplicatedLog<R> startGroup(
      String groupName, int groupIndex, ReplicatedStateMachine<R> stateMachine) {
    if (replicas.containsKey(groupIndex)) {
      throw new IllegalArgumentException("groupIndex " + groupIndex + " is already started");
    }
    var group = new RaftGroup(groupName, groupIndex, context, settings, executor, timerDelay);
    if (stateMachine.getAppliedIndex() > 0 && !DurableFiles.exists(group.getPaths().record())) {
      throw new IllegalArgumentException(
          "%s has state for %s but %s is missing; empty the directory to rejoin"
              .formatted(context.dataDirectory(), groupName, group.getPaths().record()));
    }
    var replica = new RaftReplica<R>(group);
    replicas.put(groupIndex, replica);
    stoppedGroups.remove(groupIndex);
    supervisors.put(groupIndex, new ReplicaSupervisor<>(replica, stateMachine, alerts));
    return replica;
  }

  /** Returns whether the group has moved to other nodes, so that its replica here has stopped. */
  public boolean isRetired(int groupIndex) {
    RaftReplica<?> replica = replicas.get(groupIndex);
    return replica != null && !replica.getFile().getRecord().getRetiredGroupName().isEmpty();
  }

  /** Returns whether the replica has failed, and should now be stopped and started anew. */
  public boolean isReopeningDue(int groupIndex) {
    ReplicaSupervisor<?> supervisor = supervisors.get(groupIndex);
    return supervisor != null && supervisor.isReopeningDue();
  }

  /** Stops the group's replica, if any. It is failed until it starts with a new state machine. */
  public void stopGroup(int groupIndex) {
    stoppedGroups.add(groupIndex);
    ReplicaSupervisor<?> supervisor = supervisors.remove(groupIndex);
    if (supervisor != null) {
      supervisor.requestStop();
      supervisor.awaitStop();
    }
    replicas.remove(groupIndex);
  }

  /** Deletes a retired replica's files, after which the group can be started anew. */
  public void deleteRetiredGroup(int groupIndex, Runnable stateMachineCloser) {
    Objects.requireNonNull(supervisors.get(groupIndex)).awaitStop();
    stateMachineCloser.run();
    deleteRetiredReplica(ReplicaPaths.resolvePaths(context.dataDirectory(), groupIndex));
    supervisors.remove(groupIndex);
    replicas.remove(groupIndex);
  }

  ReplicaPlacement getPlacement() {
    return context.metadata().getPlacement();
  }

  /** Stops every replica. Afterwards the state machines get no calls, and can be closed. */
  @Override
  public void close() {
    supervisors.values().forEach(ReplicaSupervisor::requestStop);
    supervisors.values().forEach(ReplicaSupervisor::awaitStop);
    replicas.clear();
  }

  RaftReplica<?> getReplica(int groupIndex) {
    RaftReplica<?> replica = replicas.get(groupIndex);
    if (replica == null) {
      throw Status.UNAVAILABLE
          .withDescription(context.name() + " runs no replica of group " + groupIndex)
          .asRuntimeException();
    }
    return replica;
  }

  RaftStatus getStatus(RaftStatusRequest request) {
    var status = RaftStatus.newBuilder().setPlacementVersion(getPlacement().version());
    if (request.getIncludeDiskUsage()) {
      status.setDiskUsage(DiskUsages.measureUsage(context.dataDirectory(), replicas.keySet()));
    }
    if (!request.hasGroupIndex()) {
      Map<Integer, ReplicaStatus> statusByGroup = new TreeMap<>();
      replicas.forEach(
          (index, replica) -> statusByGroup.put(index, replica.getStatus(request.getSyncLog())));
      stoppedGroups.stream()
          .filter(this::hostsGroup)
          .forEach(index ->
              statusByGroup.putIfAbsent(
                  index, ReplicaStatuses.createUnopenedStatus(index, ReplicaStatus.Phase.FAILED)));
      status.addAllReplicas(statusByGroup.values());
    } else if (hostsGroup(request.getGroupIndex())) {
      // Failing before startGroup keeps a node with data from being taken for one without.
      status.addReplicas(getReplica(request.getGroupIndex()).getStatus(request.getSyncLog()));
    }
    return status.build();
  }
}
