package io.wimbrel.metadata.shard;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.wimbrel.metadata.shard.v1.WriteOrderRow;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.WriteTicket;
import java.util.Comparator;
import java.util.Objects;

/**
 * Keeps a delayed write from reverting one that started later, by remembering the tickets of the
 * most recent writes, deletions included.
 *
 * <p>A write with a greater ticket was applied after the delayed one began, or else the latter's
 * request_count would be greater. If both are unconditional, the delayed write is therefore
 * linearized immediately before it, where no read could have seen it.
 */
final class WriteOrderTable {
  /** A write that is delayed by more writes than this needs a new ticket. */
  static final int CAPACITY = 1 << 18;

  private static final Comparator<WriteTicket> TICKET_ORDER =
      Comparator.comparingLong(WriteTicket::getRequestCount)
          .thenComparingLong(WriteTicket::getLeaderTerm)
          .thenComparingLong(WriteTicket::getSequence);

  /** One write's position among the writes to its key or part. */
  final class Position {
    private final boolean ordered;
    private final WriteTicket ticket;
    private final boolean conditional;
    private final byte[] rowKey;
    private final WriteOrderRow row;

    private Position(RequestHeader header, byte[] target, boolean conditional) {
      this.conditional = conditional;
      ordered = header.hasWriteTicket() && context.getFeatureLevel() >= FeatureLevels.LEVEL_3;
      ticket = header.getWriteTicket();
      rowKey = Bytes.concat(ShardKeys.WRITE_ORDER, Hashing.sha256().hashBytes(target).asBytes());
      row = ordered ? readRow(rowKey) : WriteOrderRow.getDefaultInstance();
    }

    /** Returns whether the write must succeed without effect. */
    boolean isSuperseded() {
      return !conditional && precedes(row.getLastUnconditionalTicket());
    }

    /** A request_count that is ahead of the shard's was issued before a restore. */
    boolean needsNewTicket() {
      return precedes(row.getLastTicket())
          || precedes(context.counters.getEvictedTicket())
          || (ordered && ticket.getRequestCount() > context.counters.getRequestCount());
    }

    void requireCurrentTicket() {
      if (needsNewTicket()) {
        throw new RejectedRequestException(
            "OperationAborted", "a write that started later may have been committed");
      }
    }

    /** Call it once the write can no longer be rejected. */
    void recordWrite() {
      if (ordered) {
        WriteOrderRow.Builder updated = row.toBuilder().setLastTicket(ticket);
        storeRow(rowKey, conditional ? updated : updated.setLastUnconditionalTicket(ticket));
      }
    }

    private boolean precedes(WriteTicket other) {
      return ordered && TICKET_ORDER.compare(ticket, other) < 0;
    }
  }

  private final ApplyContext context;
  private final int capacity;

  WriteOrderTable(ApplyContext context, int capacity) {
    this.context = context;
    this.capacity = capacity;
  }

  /**
   * A write is conditional if its outcome depends on the current version of key, as that of an
   * append key does.
   */
  Position locateFileWrite(RequestHeader header, String key, boolean conditional) {
    return new Position(
        header,
        ShardKeys.encodePathKey(ShardKeys.FILES, header.getSubscriberId(), key),
        conditional || AppendRules.isRestricted(header, key));
  }

  Position locatePartWrite(RequestHeader header, byte[] uploadKey, int partNumber) {
    return new Position(header, ShardKeys.encodeKey(uploadKey, partNumber), false);
  }

  private WriteOrderRow readRow(byte[] rowKey) {
    return Objects.requireNonNullElse(
        context.rows.findRow(rowKey, WriteOrderRow.parser()), WriteOrderRow.getDefaultInstance());
  }

  private void storeRow(byte[] rowKey, WriteOrderRow.Builder row) {
    long updateIndex = context.counters.getOrderedWriteCount();
    byte[] slotKey =
        ShardKeys.encodeKey(ShardKeys.WRITE_ORDER_SLOTS, (int) (updateIndex % capacity));
    byte[] oldestKey = context.batch.getValue(ReadPurpose.CLIENT, slotKey);
    if (oldestKey != null) {
      WriteOrderRow oldest = readRow(oldestKey);
      if (oldest.getUpdateIndex() == updateIndex - capacity) {
        context.batch.deleteKey(oldestKey);
        if (TICKET_ORDER.compare(context.counters.getEvictedTicket(), oldest.getLastTicket()) < 0) {
          context.counters.setEvictedTicket(oldest.getLastTicket());
        }
      }
    }
    context.batch.putValue(slotKey, rowKey);
    context.putRow(rowKey, row.setUpdateIndex(updateIndex).build());
    context.counters.setOrderedWriteCount(updateIndex + 1);
  }
}
