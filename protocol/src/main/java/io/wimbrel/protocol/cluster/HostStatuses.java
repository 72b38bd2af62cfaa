package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.v1.HostStatus;

/** Predicates over a host's status. */
public final class HostStatuses {
  private HostStatuses() {}

  /** Returns whether pieces on the host count toward health. */
  public static boolean isLive(HostStatus status) {
    return status.getOnline() && !status.getQuarantined() && !status.getRemoved();
  }

  /** Returns whether placement may choose the host. */
  public static boolean acceptsPieces(HostStatus status) {
    return isLive(status) && !status.getDraining() && !status.getFull();
  }
}
