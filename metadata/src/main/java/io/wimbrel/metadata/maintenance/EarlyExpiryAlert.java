package io.wimbrel.metadata.maintenance;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** One shard's alert about deleted trash that a backup may need. Thread-safe. */
final class EarlyExpiryAlert {
  private static final String NAME = "trash_expired_early";

  private final MaintenanceContext context;
  private final String subject;
  private final LongSupplier clockNanos;
  private long endTimeNanos;

  EarlyExpiryAlert(MaintenanceContext context, String subject, LongSupplier clockNanos) {
    this.context = context;
    this.subject = subject;
    this.clockNanos = clockNanos;
  }

  /** The alert lasts for one backup interval, because later backups need none of that trash. */
  synchronized void raiseAlert(int hostId) {
    endTimeNanos =
        clockNanos.getAsLong() + TimeUnit.SECONDS.toNanos(context.config().backupIntervalS());
    context
        .alerts()
        .raiseAlert(
            NAME,
            subject,
            "To repair chunks at risk, %s lowered the redundancy of deleted files that a metadata backup may need, most recently on host %d"
                .formatted(subject, hostId));
  }

  synchronized void clearIfDue() {
    if (clockNanos.getAsLong() - endTimeNanos >= 0) {
      context.alerts().clearAlert(NAME, subject);
    }
  }
}
