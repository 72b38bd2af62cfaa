package io.wimbrel.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last data entries appended to a log. SOFAJRaft needs their terms for every append, heartbeat
 * and ReadIndex round, and would read and checksum a whole entry each time. Thread-safe.
 */
final class RecentEntries {
  private static final int CAPACITY = 4;

  /** An entry that has not left memory since its checksum was computed. Peers still verify it. */
  private static final class CachedEntry extends LogEntry {
    CachedEntry(LogEntry entry) {
      super(entry.getType());
      setId(entry.getId());
      setData(entry.sliceData());
      if (entry.hasChecksum()) {
        setChecksum(entry.getChecksum());
      }
    }

    @Override
    public boolean isCorrupted() {
      return false;
    }
  }

  private final @Nullable LogEntry[] entries = new LogEntry[CAPACITY];

  synchronized void addEntry(LogEntry entry) {
    entries[Math.floorMod(entry.getId().getIndex(), CAPACITY)] =
        entry.getType() == EntryType.ENTRY_TYPE_DATA ? new CachedEntry(entry) : null;
  }

  synchronized @Nullable LogEntry findEntry(long logIndex) {
    LogEntry entry = entries[Math.floorMod(logIndex, CAPACITY)];
    return entry != null && entry.getId().getIndex() == logIndex ? entry : null;
  }

  synchronized void clearEntries() {
    Arrays.fill(entries, null);
  }
}
