package io.wimbrel.metadata.shard;

import com.google.common.primitives.Bytes;
import io.wimbrel.metadata.shard.v1.WriteResult;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.RequestHeader;
import java.util.function.Consumer;

/** Remembers the results of the most recent client writes, so that a retry applies once. */
final class RequestTable {
  /** At 10,000 writes per second this covers 100 s; a client retries for 20 s. */
  static final int CAPACITY = 1 << 20;

  private static final int MAX_REQUEST_ID_BYTES = 32;

  private final ApplyContext context;
  private final int capacity;

  RequestTable(ApplyContext context, int capacity) {
    this.context = context;
    this.capacity = capacity;
  }

  /**
   * Runs write unless the request id is known. Rejections are remembered too: a delayed duplicate
   * must not succeed after the client was told that the write failed.
   */
  CommandResult applyOnce(RequestHeader header, Consumer<WriteResult.Builder> write) {
    byte[] key = Bytes.concat(ShardKeys.REQUESTS, header.getRequestId().toByteArray());
    WriteResult earlier = context.rows.findRow(key, WriteResult.parser());
    if (earlier != null) {
      return new CommandResult.ClientWrite(earlier);
    }
    var builder = WriteResult.newBuilder();
    try {
      RejectedRequestException.requireRange(
          "request_id length", header.getRequestId().size(), 1, MAX_REQUEST_ID_BYTES);
      RejectedRequestException.requireRange(
          "subscriber_id", header.getSubscriberId(), 1, Integer.MAX_VALUE);
      requireRecent(header);
      write.accept(builder);
    } catch (RejectedRequestException e) {
      builder.setError(e.getMessage());
    }
    WriteResult result = builder.build();
    storeResult(key, result);
    return new CommandResult.ClientWrite(result);
  }

  /** A result is evicted only after capacity later ones, so a recent request is not a duplicate. */
  private void requireRecent(RequestHeader header) {
    long laterCount = context.counters.getRequestCount() - header.getObservedRequestCount();
    if (header.hasObservedRequestCount()
        && laterCount > capacity
        && context.getFeatureLevel() >= FeatureLevels.LEVEL_3) {
      throw new RejectedRequestException(
          "ServiceUnavailable",
          "the request was delayed by %d writes, but the shard remembers only %d",
          laterCount,
          capacity);
    }
  }

  private void storeResult(byte[] key, WriteResult result) {
    long requestCount = context.counters.getRequestCount();
    byte[] slotKey = ShardKeys.encodeKey(ShardKeys.REQUEST_SLOTS, (int) (requestCount % capacity));
    byte[] evictedKey = context.batch.getValue(ReadPurpose.CLIENT, slotKey);
    if (evictedKey != null) {
      context.batch.deleteKey(evictedKey);
    }
    context.batch.putValue(slotKey, key);
    context.putRow(key, result);
    context.counters.setRequestCount(requestCount + 1);
  }
}
