package io.wimbrel.metadata.shard;

import com.google.protobuf.MessageLite;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.store.MetadataStore;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.metadata.store.StoreBatch;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.ShardEntryApplied;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The mutable state that commands share. Used by the applying thread under the shard's lock. */
final class ApplyContext {
  static final long FIRST_EPOCH = 1;

  final ShardHealth health;
  final StoreBatch batch;
  final ShardRows rows;
  final ShardCounters.Builder counters;
  final List<ShardListener> listeners;

  /** The trace of the current entry. Suppliers run only when tracing is enabled. */
  private final List<Supplier<ShardChange.Builder>> changes = new ArrayList<>();

  /** Volatile because {@link Shard#getHostTable} reads it without the lock. */
  volatile HostTable hosts;

  /** The min_upload_pieces of the current command. */
  int minUploadPieces;

  ApplyContext(
      ClusterConfig config,
      MetadataStore store,
      ShardHealth health,
      List<ShardListener> listeners) {

    this.health = health;
    this.listeners = listeners;
    batch = store.createBatch();
    rows = new ShardRows(batch, ReadPurpose.CLIENT);
    var storedRows = new ShardRows(store, ReadPurpose.RECOVERY);
    hosts = storedRows.readHostTable();
    counters = storedRows.readCounters().toBuilder();
    if (counters.getTotalPieces() == 0) {
      counters
          .setDataPieces(config.dataPieces())
          .setTotalPieces(config.totalPieces())
          .setWriteEpoch(FIRST_EPOCH)
          .setMinimumEpoch(FIRST_EPOCH);
    }
  }

  void putRow(byte[] key, MessageLite row) {
    batch.putValue(key, row.toByteArray());
  }

  boolean acceptsEpoch(long epoch) {
    return epoch >= counters.getMinimumEpoch() && epoch <= counters.getWriteEpoch();
  }

  void traceChange(Supplier<ShardChange.Builder> change) {
    changes.add(change);
  }

  /** Records the changes traced since the previous call as the event of one log entry. */
  void recordChanges(EventSink events, int shardId, long logIndex) {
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
