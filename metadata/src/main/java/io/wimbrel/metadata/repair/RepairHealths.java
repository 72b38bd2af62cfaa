package io.wimbrel.metadata.repair;

import io.wimbrel.health.HealthView;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.protocol.repair.Healths;

/** Converts cached health to the values of the repair protocol. */
final class RepairHealths {
  private RepairHealths() {}

  /** Returns the chunk's health if it exists, is recoverable and needs repair; otherwise NONE. */
  static int getWaitingHealth(HealthView health, int chunkIndex) {
    return chunkIndex >= 0 ? convertMinimum(health.getRepairHealth(chunkIndex)) : Healths.NONE;
  }

  static int convertMinimum(int minimum) {
    return minimum == ShardHealth.NO_HEALTH ? Healths.NONE : minimum;
  }
}
