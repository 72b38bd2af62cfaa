package io.wimbrel.metadata.backup;

import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.IssuedRecords.Counters;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Writes the changes of the issued records to a {@link KeyDirectory}. Not thread-safe. */
final class KeyWriter {
  /** The recorded log index is rounded up to this. */
  private static final long LOG_INDEX_STEP = 100_000;

  /** The recorded clock lags by one to two steps, so that a correct clock is never behind it. */
  private static final long CLOCK_STEP_MICROS = 10_000_000;

  private final KeyDirectory directory;
  private final String writerName;
  private List<Subscriber> writtenSubscribers = List.of();
  private Counters writtenCounters;

  KeyWriter(BackupTarget target, Endpoint nodeAddress) throws IOException {
    directory = new KeyDirectory(target);
    writerName = nodeAddress.toString().replace(':', '-');
    writtenCounters = directory.readCounters();
  }

  /** Returns whether anything has changed. */
  boolean writeChanges(IssuedRecords issued) throws IOException {
    boolean changed = !issued.subscribers().equals(writtenSubscribers);
    if (changed) {
      directory.updateFiles(issued.subscribers());
      writtenSubscribers = issued.subscribers();
    }
    // The clock bounds the log indexes of the shards, which a recovery derives from it.
    long clockIndex = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    Counters counters =
        writtenCounters.mergeCounters(
            new Counters(
                issued.counters().nextHostId(),
                issued.counters().nextSubscriberId(),
                Math.max(
                    Math.ceilDiv(issued.counters().logIndex(), LOG_INDEX_STEP) * LOG_INDEX_STEP,
                    (clockIndex / CLOCK_STEP_MICROS - 1) * CLOCK_STEP_MICROS)));
    if (!counters.equals(writtenCounters)) {
      directory.writeCounters(writerName, counters);
      writtenCounters = counters;
      changed = true;
    }
    return changed;
  }
}
