package io.wimbrel.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.wimbrel.protocol.v1.LogBlock;
import io.wimbrel.protocol.v1.LogRange;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves a replica's committed entries to the backup, and tracks its progress. Thread-safe. */
final class LogExporter {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /** A backup that has been silent for this long delays no truncation. */
  private static final Duration PROGRESS_EXPIRY = Duration.ofMinutes(5);

  private static final Duration READER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private record Progress(long exportedIndex, long timeNanos) {}

  private final RaftLogStorage log;
  private final LongSupplier appliedIndex;
  private final LongSupplier snapshotIndex;
  private volatile @Nullable Progress progress;

  /** The next snapshot truncates the log up to snapshotIndex. */
  LogExporter(RaftLogStorage log, LongSupplier appliedIndex, LongSupplier snapshotIndex) {
    this.log = log;
    this.appliedIndex = appliedIndex;
    this.snapshotIndex = snapshotIndex;
  }

  long getAppliedIndex() {
    return appliedIndex.getAsLong();
  }

  /** The backup has every entry up to exportedIndex. */
  void recordProgress(long exportedIndex) {
    progress = new Progress(exportedIndex, System.nanoTime());
  }

  /** Returns whether the next snapshot would truncate entries that the backup can still read. */
  boolean isReaderBehind() {
    Progress current = progress;
    return current != null
        && System.nanoTime() - current.timeNanos() < PROGRESS_EXPIRY.toNanos()
        && current.exportedIndex() < snapshotIndex.getAsLong()
        && current.exportedIndex() + 1 >= log.getFirstLogIndex();
  }

  /** Gives the backup a limited time to read what the next snapshot truncates. */
  void awaitReader() {
    long deadlineNanos = System.nanoTime() + READER_TIMEOUT.toNanos();
    while (isReaderBehind() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Returns a nonempty prefix of range. */
  LogBlock readBlock(LogRange range) {
    if (range.getLastIndex() > getAppliedIndex()) {
      throw Status.UNAVAILABLE
          .withDescription("entry " + range.getLastIndex() + " is not applied yet")
          .asRuntimeException();
    }
    var block = LogBlock.newBuilder();
    long index = range.getAfterIndex();
    for (long bytes = 0; index < range.getLastIndex() && bytes < BLOCK_BYTES; ) {
      LogEntry entry = readEntry(++index);
      bytes += ENTRY_OVERHEAD_BYTES;
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA && entry.getData().hasRemaining()) {
        bytes += entry.getData().remaining();
        block
            .addCommandsBuilder()
            .setIndex(index)
            .setData(UnsafeByteOperations.unsafeWrap(entry.getData()));
      }
    }
    return block.setRange(range.toBuilder().setLastIndex(index)).build();
  }

  private LogEntry readEntry(long index) {
    try {
      return log.readIntactEntry(index);
    } catch (IOException e) {
      throw Status.OUT_OF_RANGE
          .withDescription(
              "the log starts at index %d: %s".formatted(log.getFirstLogIndex(), e.getMessage()))
          .asRuntimeException();
    }
  }
}
