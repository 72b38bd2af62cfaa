package io.wimbrel.metadata;

import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.raft.DiskUsages;
import io.wimbrel.raft.RaftRuntime;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Opens the groups that are placed on this node, reopens those that have failed, and deletes those
 * that have moved away.
 */
final class LocalGroups implements AutoCloseable {
  private static final String FAILED_ALERT = "metadata_replica_failed";
  private static final int MAX_OPENING_THREADS = 8;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /**
   * The resources of one group. Its services close before its replica stops, and its storage after.
   */
  record Resources(ResourceStack services, ResourceStack storage) {}

  private final NodeContext context;
  private final RaftRuntime raft;
  private final AlertRegistry alerts;
  private final BiConsumer<Integer, Resources> opener;
  private final Map<Integer, Resources> openGroups = new ConcurrentHashMap<>();

  /** The time of the last failure of each group that could not be opened. */
  private final Map<Integer, Long> failureNanosByGroup = new ConcurrentHashMap<>();

  private boolean closed;

  /** opener opens the state machine of a group index, and starts its replica and services. */
  LocalGroups(
      NodeContext context,
      RaftRuntime raft,
      AlertRegistry alerts,
      BiConsumer<Integer, Resources> opener) {
    this.context = context;
    this.raft = raft;
    this.alerts = alerts;
    this.opener = opener;
  }

  synchronized void updateGroups() {
    if (closed) {
      return;
    }
    openGroups.forEach((groupIndex, resources) -> {
      if (raft.isRetired(groupIndex)) {
        resources.services().close();
        raft.deleteRetiredGroup(groupIndex, resources.storage()::close);
        openGroups.remove(groupIndex);
      } else if (raft.isReopeningDue(groupIndex)) {
        closeGroup(groupIndex, resources);
      }
    });
    openGroups(groupIndex -> isRetryDue(groupIndex) && raft.hostsGroup(groupIndex));
  }

  private boolean isRetryDue(int groupIndex) {
    Long failureNanos = failureNanosByGroup.get(groupIndex);
    return failureNanos == null
        || (System.nanoTime() - failureNanos >= RETRY_DELAY.toNanos()
            && DiskUsages.hasRestartSpace(context.dataDirectory()));
  }

  private void closeGroup(int groupIndex, Resources resources) {
    resources.services().close();
    raft.stopGroup(groupIndex);
    resources.storage().close();
    openGroups.remove(groupIndex);
  }

  /** Opens the groups concurrently, because each waits for its own disk reads and syncs. */
  synchronized void openGroups(IntPredicate selected) {
    try (var executor = Executors.newFixedThreadPool(MAX_OPENING_THREADS)) {
      IntStream.range(0, raft.countGroups())
          .filter(groupIndex -> !openGroups.containsKey(groupIndex) && selected.test(groupIndex))
          .mapToObj(groupIndex -> CompletableFuture.runAsync(() -> openGroup(groupIndex), executor))
          .toList()
          .forEach(Rpcs::await);
    }
  }

  private void openGroup(int groupIndex) {
    var resources = new Resources(new ResourceStack(), new ResourceStack());
    openGroups.put(groupIndex, resources);
    try {
      opener.accept(groupIndex, resources);
      failureNanosByGroup.remove(groupIndex);
    } catch (RuntimeException e) {
      closeGroup(groupIndex, resources);
      failureNanosByGroup.put(groupIndex, System.nanoTime());
      String groupName = MetadataGroups.getGroupName(groupIndex);
      alerts.raiseAlert(
          FAILED_ALERT,
          groupName,
          "%s cannot open its replica of %s: %s. It will retry."
              .formatted(context.name(), groupName, e));
      throw e;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    openGroups.values().forEach(resources -> resources.services().close());
    raft.close();
    openGroups.values().forEach(resources -> resources.storage().close());
  }
}
