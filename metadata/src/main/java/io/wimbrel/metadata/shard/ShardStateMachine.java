package io.wimbrel.metadata.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.metadata.shard.v1.ShardLogEntry;
import io.wimbrel.metadata.store.MetadataStore;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.v1.ShardReadCounts;
import io.wimbrel.protocol.v1.WriteTicket;
import io.wimbrel.raft.ReplicatedStateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one shard. It reads no clock and draws no random number: equal logs give
 * equal state. After a failure or {@link #close}, calls throw gRPC status UNAVAILABLE.
 */
public final class ShardStateMachine implements ReplicatedStateMachine<ShardResult>, AutoCloseable {
  private final int shardId;
  private final ClusterConfig config;
  private final EventSink events;
  private final ShardStorage storage;
  private final List<ShardListener> listeners = new CopyOnWriteArrayList<>();

  /** Fair, so that back-to-back batches cannot starve refills and grants. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private volatile ApplyContext context;
  private CommandDispatcher dispatcher;
  private volatile long appliedIndex;
  private volatile long writeEpoch;
  private volatile long deletedChunkCount;
  private volatile boolean usageIncomplete;
  private volatile boolean clockStarted;
  private volatile boolean leading;
  private volatile boolean stopped;
  private volatile @Nullable UncheckedIOException healthFailure;
  private volatile long leaderTerm;
  private final AtomicLong ticketCount = new AtomicLong();

  /** Keeps the recorded counts in order. */
  private final Object readCountLock = new Object();

  private Map<String, Long> recordedReadCounts = Map.of();

  /** Opens or creates the replica's state in directory. */
  public ShardStateMachine(int shardId, ClusterConfig config, Path directory, EventSink events) {
    this.shardId = shardId;
    this.config = config;
    this.events = events;
    storage = new ShardStorage(directory, config);
    loadContext();
  }

  private void loadContext() {
    context = new ApplyContext(config, storage, listeners, events);
    dispatcher = new CommandDispatcher(context);
    appliedIndex = storage.getStore().getAppliedIndex();
    writeEpoch = context.counters.getWriteEpoch();
    deletedChunkCount = context.counters.getDeletedChunkCount();
    usageIncomplete = new UsageTable(context).needsCounting();
    clockStarted = context.counters.hasClock();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public List<ShardResult> applyEntries(List<Entry> entries) {
    if (entries.isEmpty()) {
      return List.of();
    }
    List<ShardLogEntry> parsedEntries =
        entries.stream().map(ShardStateMachine::parseEntry).toList();
    requireRunning();
    try {
      requireIntactHealth();
      List<ShardResult> results = new ArrayList<>(entries.size());
      long costBytes = 0;
      for (int index = 0; index < entries.size(); index++) {
        ShardLogEntry entry = parsedEntries.get(index);
        long logIndex = entries.get(index).logIndex();
        results.add(applyEntry(entry, logIndex));
        costBytes += entry.getCommandsList().stream().mapToLong(CommandCosts::estimateBytes).sum();
        if (index == entries.size() - 1 || costBytes >= CommandCosts.TARGET_BYTES) {
          runLocked(() -> commitBatch(logIndex));
          costBytes = 0;
        }
      }
      return results;
    } catch (RuntimeException | Error e) {
      stopAfterFailure(e);
      throw e;
    }
  }

  private static ShardLogEntry parseEntry(Entry entry) {
    try {
      ShardLogEntry parsed = ShardLogEntry.parseFrom(entry.command().duplicate());
      if (parsed.getFormatVersion() < 1) {
        throw new IllegalStateException(
            "format_version of log entry %d must be positive, but was %d"
                .formatted(entry.logIndex(), parsed.getFormatVersion()));
      }
      return parsed;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("log entry " + entry.logIndex() + " is malformed", e);
    }
  }

  private ShardResult applyEntry(ShardLogEntry entry, long logIndex) {
    getStore()
        .raiseFeatureLevel(
            FeatureLevels.fromFormatVersion(entry.getFormatVersion(), ShardStorage.FORMAT_VERSION));
    entry
        .getNewReadsByPurposeMap()
        .forEach((purpose, count) ->
            context.counters.putReadsByPurpose(
                purpose, context.counters.getReadsByPurposeOrDefault(purpose, 0) + count));
    ReadPurpose repairPurpose = leading ? ReadPurpose.REPAIR : ReadPurpose.REPAIR_REPLICATION;
    List<CommandResult> results = new ArrayList<>(entry.getCommandsCount());
    for (ShardCommand command : entry.getCommandsList()) {
      results.add(dispatcher.applyCommand(command, logIndex, repairPurpose));
    }
    if (entry.getCommandsList().stream().anyMatch(ShardCommand::hasCommitRepairs)) {
      recordReadCounts(
          ShardReadCounts.newBuilder()
              .setRepairLogIndex(logIndex)
              .setLeading(repairPurpose == ReadPurpose.REPAIR));
    }
    context.recordChanges(shardId, logIndex);
    return new ShardResult(results);
  }

  /** Records the store's read counts as a trace event, if they have changed. */
  void recordReadCounts() {
    recordReadCounts(ShardReadCounts.newBuilder());
  }

  private void recordReadCounts(ShardReadCounts.Builder event) {
    if (events == EventSink.DISABLED) {
      return;
    }
    synchronized (readCountLock) {
      Map<String, Long> counts = getStore().getReadCounts();
      if (event.getRepairLogIndex() != 0 || !counts.equals(recordedReadCounts)) {
        recordedReadCounts = counts;
        events.recordEvent(() -> event.setShardId(shardId).putAllReadsByPurpose(counts).build());
      }
    }
  }

  private void commitBatch(long logIndex) {
    context.putRow(ShardKeys.COUNTERS, context.counters.build());
    context.batch.commitBatch(logIndex);
    context.runHealthUpdates();
    appliedIndex = logIndex;
    writeEpoch = context.counters.getWriteEpoch();
    deletedChunkCount = context.counters.getDeletedChunkCount();
    usageIncomplete = new UsageTable(context).needsCounting();
    clockStarted = context.counters.hasClock();
    listeners.forEach(listener -> listener.handleBatchApplied(logIndex));
  }

  /** Cached health may be the cause of the failure, so the next start derives it anew. */
  private void stopAfterFailure(Throwable failure) {
    stopped = true;
    try {
      storage.discardCheckpoint();
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  /** Does not take the lock: no entry is applied meanwhile, and refills may proceed. */
  @Override
  public void saveSnapshot(Path directory) throws IOException {
    requireRunning();
    requireIntactHealth();
    try {
      storage.saveSnapshot(directory);
    } catch (RuntimeException e) {
      // A failed flush of the host index can drop entries, so the snapshot must not be retried.
      stopAfterFailure(e);
      throw e;
    }
  }

  @Override
  public void loadSnapshot(Path directory) throws IOException {
    lock.lock();
    try {
      requireRunning();
      stopped = true;
      storage.loadSnapshot(directory);
      loadContext();
      stopped = false;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void verifySnapshot(Path directory, long minAppliedIndex) {
    getStore().verifySnapshot(directory, minAppliedIndex);
  }

  @Override
  public Optional<String> findCorruption() {
    return getStore().findCorruption();
  }

  @Override
  public void markRestored(long logIndex) {
    runLocked(() -> {
      context.counters.setWriteEpoch(logIndex).setMinimumEpoch(logIndex);
      if (context.counters.hasClock()) {
        context.counters.getClockBuilder().clearLastReading();
      }
      commitBatch(logIndex);
    });
  }

  @Override
  public void startLeading(long term) {
    runLocked(() -> {
      leaderTerm = term;
      leading = true;
      listeners.forEach(listener -> listener.startLeading(term));
    });
  }

  @Override
  public void stopLeading() {
    runLocked(() -> {
      if (leading) {
        leading = false;
        listeners.forEach(ShardListener::stopLeading);
      }
    });
  }

  /** Writes a checkpoint, so that the next start replays nothing. Stop the log first. */
  @Override
  public void close() {
    runLocked(() -> {
      try (storage) {
        if (healthFailure != null) {
          storage.discardCheckpoint();
        } else if (!stopped && appliedIndex != storage.getHealth().getCheckpointLogIndex()) {
          storage.writeCheckpoint();
        }
      } catch (IOException e) {
        throw new UncheckedIOException("writing the checkpoint of shard " + shardId + " failed", e);
      } finally {
        stopped = true;
      }
    });
  }

  void addListener(ShardListener listener) {
    runLocked(() -> {
      listeners.add(listener);
      if (leading) {
        listener.startLeading(leaderTerm);
      }
    });
  }

  <T extends @Nullable Object> T callLocked(Function<ShardHealth, T> action) {
    lock.lock();
    try {
      requireRunning();
      return action.apply(storage.getHealth());
    } catch (UncheckedIOException e) {
      healthFailure = e;
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  /** Runs query on a consistent view of the store, without the lock. */
  <T> T queryRows(ReadPurpose purpose, Function<ShardRows, T> query) {
    try (StoreSnapshot snapshot = getStore().openSnapshot()) {
      return query.apply(new ShardRows(snapshot, purpose));
    } catch (RejectedRequestException e) {
      throw RejectedRequestException.createStatusException(e.getMessage());
    }
  }

  /** A query that met a damaged index block stops the replica at its next command. */
  private void requireIntactHealth() {
    UncheckedIOException failure = healthFailure;
    if (failure != null) {
      throw new IllegalStateException(
          "cached health of shard " + shardId + " is damaged; restart the node to rebuild it",
          failure);
    }
  }

  private void requireRunning() {
    if (stopped) {
      throw Status.UNAVAILABLE
          .withDescription("this replica of shard " + shardId + " has stopped")
          .asRuntimeException();
    }
  }

  int getShardId() {
    return shardId;
  }

  ClusterConfig getConfig() {
    return config;
  }

  boolean isStopped() {
    return stopped;
  }

  boolean isLeading() {
    return leading && !stopped;
  }

  /** Returns the last term in which this replica has led, or 0. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  long getWriteEpoch() {
    return writeEpoch;
  }

  /** Call it after a ReadIndex that followed the arrival of the client's request. */
  WriteTicket issueWriteTicket() {
    return WriteTicket.newBuilder()
        .setRequestCount(queryRows(ReadPurpose.CLIENT, ShardRows::readCounters).getRequestCount())
        .setLeaderTerm(leaderTerm)
        .setSequence(ticketCount.incrementAndGet())
        .build();
  }

  boolean isClockStarted() {
    return clockStarted;
  }

  boolean hasUncountedFiles() {
    return usageIncomplete;
  }

  boolean hasDeletedChunks() {
    return deletedChunkCount > 0;
  }

  HostStatusTable getHostTable() {
    return context.publishedHosts;
  }

  MetadataStore getStore() {
    return storage.getStore();
  }
}
