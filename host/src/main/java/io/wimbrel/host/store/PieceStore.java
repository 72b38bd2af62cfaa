package io.wimbrel.host.store;

import static io.wimbrel.host.store.RankedQueue.CLIENT_RANK;
import static io.wimbrel.host.store.RankedQueue.MAINTENANCE_RANK;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Durable piece storage for the hosts of one process, with group commit. Thread-safe. */
public final class PieceStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PieceStore.class);
  public static final int DEFAULT_SEGMENT_BYTES = 256 << 20;
  private static final int MAX_BATCH_BYTES = 16 << 20;
  private static final long HOUSEKEEPING_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Background writes wait this long after a small batch, so that more of them share an fsync. */
  private static final long BACKGROUND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(24);

  private static final int SMALL_BATCH_BYTES = 256 << 10;

  private final FileChannel lockFile;
  private final DiskAccess disk;
  private final Path directory;
  private final int segmentBytes;
  private final PieceLog log;
  private final DiskLoadMeter diskMeter = new DiskLoadMeter(System::nanoTime);
  private final LogIndex index;
  private final LogWriter writer;
  private final IndexJournal journal;
  private final StoreMaintenance maintenance;
  private final RankedQueue<PieceWrite> writes = new RankedQueue<>();
  private final StateChangeQueue stateChanges;
  private final AtomicLong fileSystemFreeBytes = new AtomicLong();
  private final Thread writerThread = new Thread(this::runWriter, "piece-log-writer");
  private volatile long garbageBytes;
  private volatile boolean delayingWrites;
  private volatile boolean closed;

  private PieceStore(
      DiskAccess disk,
      Path directory,
      FileChannel lockFile,
      int segmentBytes,
      InstantSource clock,
      EventSink events)
      throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.lockFile = lockFile;
    this.segmentBytes = segmentBytes;
    journal = new IndexJournal(NumberedFiles.ofIndex(disk, directory));
    log = new PieceLog(NumberedFiles.ofSegments(disk, directory), segmentBytes, journal);
    index = new LogIndex(log, journal);
    writer = new LogWriter(log, index, events);
    stateChanges = new StateChangeQueue(index, journal, clock, events);
    var recovery = new LogRecovery(log, index, journal);
    try {
      recovery.recoverLog(new HintFiles(disk, directory));
    } catch (IOException | RuntimeException e) {
      journal.close();
      log.close();
      throw e;
    }
    maintenance = new StoreMaintenance(log, index, journal, recovery, stateChanges, clock);
    measureFreeSpace();
    writerThread.start();
  }

  public static PieceStore open(Path directory, EventSink events) {
    return open(
        DiskAccess.SYSTEM, directory, DEFAULT_SEGMENT_BYTES, InstantSource.system(), events);
  }

  /** Opens or creates the log in directory. The clock times the trash and maintenance. */
  public static PieceStore open(
      DiskAccess disk, Path directory, int segmentBytes, InstantSource clock, EventSink events) {
    try {
      DurableFiles.createDirectories(directory);
      var lockFile =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      try {
        if (lockFile.tryLock() == null) {
          throw new OverlappingFileLockException();
        }
        return new PieceStore(disk, directory, lockFile, segmentBytes, clock, events);
      } catch (IOException | RuntimeException e) {
        lockFile.close();
        throw e;
      }
    } catch (OverlappingFileLockException e) {
      throw new IllegalStateException(directory + " is in use by another host process", e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the piece log in " + directory + ": " + e, e);
    }
  }

  /** Returns the index of the host with this disk id, which is empty for a new host. */
  public HostIndex openHost(long diskId, long capacityBytes) {
    HostIndex host = index.getHost(diskId);
    host.setCapacityBytes(capacityBytes);
    return host;
  }

  public boolean hasPieces() {
    return index.hasPieces();
  }

  public HostSpace getSpace(HostIndex host) {
    return host.getSpace(getAvailableBytes());
  }

  /** Returns whether the host would refuse the largest piece that it has been offered. */
  public boolean isFull(HostIndex host) {
    return closed
        || host.getSpace(fileSystemFreeBytes.get()).freeBytes() < host.getLargestPieceBytes();
  }

  /**
   * Returns whether the host would refuse that piece from a routine repair, in favor of uploads.
   */
  public boolean defersRoutineRepair(HostIndex host) {
    return getSpace(host).defersRoutineRepair(host.getLargestPieceBytes());
  }

  /** Queues a write. The caller bounds the bytes in progress. */
  public void writePiece(PieceWrite write) {
    if (closed) {
      write.callback().accept(Frame.Type.STORAGE_ERROR);
    } else if (write.payload().remaining() > fileSystemFreeBytes.get()
        || !write.host().tryReserveBytes(write, getAvailableBytes())) {
      write.callback().accept(Frame.Type.FULL);
    } else {
      writes.addRequest(write.rank(), write);
      if (write.rank() == CLIENT_RANK || !delayingWrites) {
        LockSupport.unpark(writerThread);
      }
    }
  }

  public DiskLoadMeter getDiskMeter() {
    return diskMeter;
  }

  /**
   * Returns up to length bytes from offset, to be released; null if the piece is absent, or trashed
   * and includeTrash is false.
   */
  public @Nullable PieceRange openRange(
      HostIndex host, PieceKey key, long offset, long length, boolean includeTrash)
      throws IOException {
    while (!closed) {
      PieceTable.Entry entry = host.findReadableEntry(key, includeTrash);
      if (entry == null) {
        return null;
      }
      // The segment is gone only if compaction has moved the piece since the look-up.
      Segment segment = log.findSegment(entry.location());
      if (segment != null && segment.tryRetain()) {
        long start = Math.min(offset, entry.length());
        try {
          return new PieceRange(
              segment,
              start + Segment.getOffset(entry.location()) + RecordHeader.BYTES,
              Math.min(length, entry.length() - start));
        } catch (IOException e) {
          segment.release();
          throw e;
        }
      }
    }
    throw new IOException("the piece store is closed");
  }

  /** Applies change durably, and returns the pieces that met its condition, as they were before. */
  public CompletableFuture<List<InventoryEntry>> changePieces(
      HostIndex host, List<PieceKey> keys, StateChange change) {
    var result = new CompletableFuture<List<InventoryEntry>>();
    stateChanges.addRequest(new StateChangeQueue.Request(host, keys, change, result));
    LockSupport.unpark(writerThread);
    if (closed) {
      result.completeExceptionally(new IOException("the piece store is closed"));
    }
    return result;
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(writerThread);
    Uninterruptibles.joinUninterruptibly(writerThread);
    maintenance.close();
    journal.close();
    log.close();
    try {
      lockFile.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runWriter() {
    long housekeepingTimeNanos = System.nanoTime();
    try {
      while (!closed || !stateChanges.isEmpty()) {
        if (System.nanoTime() - housekeepingTimeNanos >= 0) {
          housekeepingTimeNanos = System.nanoTime() + HOUSEKEEPING_NANOS;
          measureFreeSpace();
          maintenance.handleTick(fileSystemFreeBytes.get());
        }
        int batchBytes = writeBatch();
        if (closed) {
          stateChanges.applyBatch();
        } else if (!maintenance.runStep() && batchBytes < SMALL_BATCH_BYTES) {
          awaitWork(batchBytes > 0);
        }
      }
    } finally {
      closed = true;
    }
  }

  private void awaitWork(boolean afterBatch) {
    delayingWrites = afterBatch;
    long deadlineNanos =
        System.nanoTime() + (afterBatch ? BACKGROUND_DELAY_NANOS : HOUSEKEEPING_NANOS);
    while (!closed
        && !writes.hasRequest(afterBatch ? CLIENT_RANK : MAINTENANCE_RANK)
        && stateChanges.isEmpty()
        && deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
    delayingWrites = false;
  }

  private int writeBatch() {
    List<PieceWrite> batch = new ArrayList<>();
    int batchBytes = 0;
    for (PieceWrite write = writes.pollRequest(MAINTENANCE_RANK);
        write != null;
        write = batchBytes < MAX_BATCH_BYTES ? writes.pollRequest(MAINTENANCE_RANK) : null) {
      batch.add(write);
      batchBytes += RecordHeader.getRecordBytes(write.payload().remaining());
    }
    if (!batch.isEmpty()) {
      fileSystemFreeBytes.addAndGet(-batchBytes);
      // Adjacent uncached records share a direct write.
      batch.sort(Comparator.comparing(PieceWrite::uncached));
      writer.writeBatch(batch);
    }
    return batchBytes;
  }

  /** Includes the garbage, which compaction frees before the file system is full. */
  private long getAvailableBytes() {
    return fileSystemFreeBytes.get() + garbageBytes;
  }

  /** Keeps two segments of space free, so that compaction can run on a full disk. */
  private void measureFreeSpace() {
    garbageBytes = log.sumSegments(Segment::getGarbageBytes);
    try {
      fileSystemFreeBytes.set(disk.getUsableBytes(directory) - 2L * segmentBytes);
    } catch (IOException e) {
      LOG.warn("Cannot measure the free space of {}: {}", directory, e.toString());
    }
  }
}
