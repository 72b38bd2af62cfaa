package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.v1.HostBalance;
import io.wimbrel.protocol.v1.HostStatus;

/** Functions of a host's status. */
public final class HostStatuses {
  private HostStatuses() {}

  /** Returns whether pieces on the host count toward health. */
  public static boolean isLive(HostStatus status) {
    return status.getOnline() && !status.getQuarantined() && !status.getRemoved();
  }

  /** Returns whether the host is meant to hold pieces, even if it is offline or full. */
  public static boolean isMember(HostStatus status) {
    return !status.getRemoved() && !status.getDraining();
  }

  /** Returns whether placement may choose the host. */
  public static boolean acceptsPieces(HostStatus status) {
    return isLive(status) && !status.getDraining() && !status.getFull();
  }

  /** Returns whether rebalancing moves pieces away from the host. */
  public static boolean isBalanceSource(HostStatus status) {
    return status.getBalance().getRole() == HostBalance.Role.SOURCE && isLive(status);
  }

  /** Returns whether rebalancing may choose the host. */
  public static boolean isBalanceTarget(HostStatus status) {
    return status.getBalance().getRole() == HostBalance.Role.TARGET && acceptsRoutineRepair(status);
  }

  /** Returns whether placement may choose the host for a piece that its chunk is safe without. */
  public static boolean acceptsRoutineRepair(HostStatus status) {
    return acceptsPieces(status) && !status.getDefersRoutineRepair();
  }
}
