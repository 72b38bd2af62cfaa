package io.wimbrel.metadata.shard;

import com.google.protobuf.Parser;
import io.wimbrel.health.ShardHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Visits rows together with cached health, and holds the shard's lock for one batch at a time. */
record BatchedScan(ShardStateMachine stateMachine, ShardRows rows) {
  private static final int BATCH_ROW_COUNT = 256;

  /** Runs afterBatch, without the lock, after each batch of the rows under prefix. */
  <T> void scanTable(
      byte[] prefix, Parser<T> parser, BiConsumer<ShardHealth, T> visitor, Runnable afterBatch) {
    List<byte[]> rowKeys = new ArrayList<>();
    do {
      ShardScans.checkNotCancelled();
      byte[] startKey = rowKeys.isEmpty() ? prefix : ShardKeys.getSuccessor(rowKeys.getLast());
      rowKeys.clear();
      stateMachine.callLocked(health -> {
        rows.scanRows(
            prefix,
            startKey,
            parser,
            (rowKey, row) -> {
              visitor.accept(health, row);
              rowKeys.add(rowKey);
              return rowKeys.size() < BATCH_ROW_COUNT;
            });
        return true;
      });
      afterBatch.run();
    } while (rowKeys.size() == BATCH_ROW_COUNT);
  }
}
