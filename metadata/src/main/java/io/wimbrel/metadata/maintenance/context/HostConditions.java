package io.wimbrel.metadata.maintenance.context;

import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;

/** What both audits and reconciliation conclude from the records of a host. */
public final class HostConditions {
  private HostConditions() {}

  public static boolean isSuspect(HostRecord host) {
    return host.getFailedAuditCount() > 0 || host.getStatus().getQuarantined();
  }

  /** Returns whether a host restarted, or left and returned, between two of its statuses. */
  public static boolean hasReturnedBetween(HostStatus earlier, HostStatus later) {
    return later.getEventSequence() > earlier.getEventSequence()
        && earlier.getBootId() != 0
        && (later.getBootId() != earlier.getBootId()
            || (later.getOnline() && !earlier.getOnline())
            || earlier.equals(
                later.toBuilder().setEventSequence(earlier.getEventSequence()).build()));
  }
}
