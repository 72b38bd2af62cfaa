package io.wimbrel.metadata.cluster;

import io.wimbrel.metadata.store.StoreBatch;
import io.wimbrel.protocol.v1.HistoryEntries;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HistoryEntry.ValueCase;
import io.wimbrel.protocol.v1.HistoryRequest;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;

/** The cluster group's history: bounded series, held in memory and written through to the store. */
final class HistoryTable {
  static final byte TABLE = 'y';

  private final StoreBatch batch;
  private final Map<ValueCase, Deque<HistoryEntry>> entriesBySeries =
      new EnumMap<>(ValueCase.class);

  HistoryTable(StoreBatch batch) {
    this.batch = batch;
  }

  static int getCapacity(ValueCase series) {
    return switch (series) {
      case INCIDENT -> 200;
      case ACTION, RECENT_SAMPLE -> 1000;
      case PEAK_SAMPLE -> 7 * 24 * 12;
      case DAILY_TRAFFIC -> 62;
      case VALUE_NOT_SET -> 0;
    };
  }

  /** Adds a stored entry. The entries of a series must be loaded by ascending id. */
  void loadEntry(HistoryEntry entry) {
    getEntries(entry.getValueCase()).addLast(entry);
  }

  /** Applies a write by the rules of HistoryEntry.id, so that a repeated one changes nothing. */
  void putEntry(HistoryEntry candidate) {
    Deque<HistoryEntry> entries = getEntries(candidate.getValueCase());
    int lastId = entries.isEmpty() ? 0 : entries.getLast().getId();
    HistoryEntry entry = candidate;
    if (candidate.getId() == 0) {
      if (entries.stream()
          .anyMatch(other -> other.toBuilder().clearId().build().equals(candidate))) {
        return;
      }
      entry = candidate.toBuilder().setId(lastId + 1).build();
    } else if (candidate.getId() == lastId) {
      entries.removeLast();
    } else if (candidate.getId() != lastId + 1) {
      return;
    }
    entries.addLast(entry);
    batch.putValue(encodeKey(entry), entry.toByteArray());
    if (entries.size() > getCapacity(entry.getValueCase())) {
      batch.deleteKey(encodeKey(entries.removeFirst()));
    }
  }

  HistoryEntries listEntries(HistoryRequest request) {
    var result = HistoryEntries.newBuilder();
    entriesBySeries.forEach((series, entries) -> {
      if (request.getSeriesList().contains(series.getNumber())) {
        entries.reversed().stream().limit(request.getMaxEntries()).forEach(result::addEntries);
      }
    });
    return result.build();
  }

  private Deque<HistoryEntry> getEntries(ValueCase series) {
    return entriesBySeries.computeIfAbsent(series, _ -> new ArrayDeque<>());
  }

  private static byte[] encodeKey(HistoryEntry entry) {
    return ByteBuffer.allocate(2 + Integer.BYTES)
        .put(TABLE)
        .put((byte) entry.getValueCase().getNumber())
        .putInt(entry.getId())
        .array();
  }
}
