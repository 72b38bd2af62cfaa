package io.wimbrel.metadata.shard;

import com.google.protobuf.MessageLite;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.store.MetadataStore;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreBatch;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The mutable state that commands share, confined to the applying thread. Commands buffer their
 * store writes and health updates here, so that they need not hold the shard's lock while they
 * read.
 */
final class ApplyContext {
  static final long FIRST_EPOCH = 1;

  final StoreBatch batch;
  final ShardRows rows;
  final ShardCounters.Builder counters;
  final List<ShardListener> listeners;
  final CapSteps capSteps;

  /** Cached health as of the last committed batch. Commands change it only by deferred updates. */
  final ShardHealth health;

  private final MetadataStore store;
  private final EventSink events;

  /** The trace of the current entry. Suppliers run only when tracing is enabled. */
  private final List<Supplier<ShardChange.Builder>> changes = new ArrayList<>();

  private final ArrayDeque<Consumer<ShardHealth>> healthUpdates = new ArrayDeque<>();

  /** The host statuses as of the current command. */
  HostStatusTable hosts;

  /** The host statuses that cached health reflects. Any thread may read it. */
  volatile HostStatusTable publishedHosts;

  /** The leader's time when it proposed the current command. */
  long proposedAtMs;

  /** The min_upload_pieces of the current command. */
  int minUploadPieces;

  /** The most chunks that the current command removes from one file. */
  int maxRemovedChunks;

  ApplyContext(
      ClusterConfig config, ShardStorage storage, List<ShardListener> listeners, EventSink events) {
    store = storage.getStore();
    health = storage.getHealth();
    this.events = events;
    capSteps = CapSteps.fromConfig(config);

    this.listeners = listeners;
    batch = store.createBatch();
    rows = new ShardRows(batch, ReadPurpose.CLIENT);
    var storedRows = new ShardRows(store, ReadPurpose.RECOVERY);
    hosts = storedRows.readHostTable();
    publishedHosts = hosts;
    counters = storedRows.readCounters().toBuilder();
    if (counters.getTotalPieces() == 0) {
      counters
          .setDataPieces(config.dataPieces())
          .setTotalPieces(config.totalPieces())
          .setWriteEpoch(FIRST_EPOCH)
          .setMinimumEpoch(FIRST_EPOCH);
    }
  }

  /** Returns the feature level as of the current command. It is equal on all replicas. */
  int getFeatureLevel() {
    return store.getFeatureLevel();
  }

  void putRow(byte[] key, MessageLite row) {
    batch.putValue(key, row.toByteArray());
  }

  /** Runs update, after those deferred before it, when the batch commits under the lock. */
  void deferHealthUpdate(Consumer<ShardHealth> update) {
    healthUpdates.add(update);
  }

  void runHealthUpdates() {
    while (!healthUpdates.isEmpty()) {
      healthUpdates.remove().accept(health);
    }
  }

  boolean acceptsEpoch(long epoch) {
    return epoch >= counters.getMinimumEpoch() && epoch <= counters.getWriteEpoch();
  }

  boolean isTracing() {
    return events != EventSink.DISABLED;
  }

  void traceChange(Supplier<ShardChange.Builder> change) {
    changes.add(change);
  }

  /** Records the changes traced since the previous call as the event of one log entry. */
  void recordChanges(int shardId, long logIndex) {
    if (changes.isEmpty()) {
      return;
    }
    events.recordEvent(() -> {
      var event =
          ShardEntryApplied.newBuilder()
              .setShardId(shardId)
              .setLogIndex(logIndex)
              .setPreviousLogIndex(counters.getLastChangeLogIndex());
      changes.forEach(change -> event.addChanges(change.get()));
      return event.build();
    });
    counters.setLastChangeLogIndex(logIndex);
    changes.clear();
  }
}
