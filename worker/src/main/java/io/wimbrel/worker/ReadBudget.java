package io.wimbrel.worker;

/**
 * Enforces bounded_reads by admission. Every metadata read that this worker causes is charged,
 * every committed repair earns less than the bound allows, and a repair starts only if its first
 * read is covered. So a fault that ends all repairs in progress wastes only reads that were already
 * earned.
 *
 * <p>No repair can commit without a read, so MIN_RUNNING_COUNT repairs may always run. Their reads
 * are a debt that later commits repay first. Thread-safe.
 */
final class ReadBudget {
  static final int MIN_RUNNING_COUNT = 4;

  /** A clean repair takes 2 reads, and the bound is 4. */
  static final double READS_PER_REPAIR = 3.5;

  /**
   * The part of READS_PER_REPAIR that a repair which stops at safety leaves to its second stage.
   */
  private static final double READS_PER_SECOND_STAGE = 2.75;

  /** Limits how long a worker stays at MIN_RUNNING_COUNT after a long series of failures. */
  private static final double MIN_BALANCE = -100;

  private static final double MAX_BALANCE = 20_000;

  private double balance;

  /** Returns how many more repairs may start while recentCount recent ones are in progress. */
  synchronized int getFreeCount(int recentCount) {
    return Math.max(0, Math.max((int) balance, MIN_RUNNING_COUNT - recentCount));
  }

  void chargeRead() {
    changeBalance(-1);
  }

  /** Reverts the charge for a read that did not take place. */
  void refundRead() {
    changeBalance(1);
  }

  /** Records the first commit of a grant. */
  void recordRepair() {
    changeBalance(READS_PER_REPAIR);
  }

  /** As {@link #recordRepair}, for a grant that may follow one which stopped at safety. */
  void recordSecondStage() {
    changeBalance(READS_PER_SECOND_STAGE);
  }

  /** A later grant completes this repair and earns its reads, which count only once. */
  void chargeSecondStage() {
    changeBalance(-READS_PER_REPAIR);
  }

  /** Charges a second stage if that leaves at least reservedCount reads. */
  synchronized boolean tryChargeSecondStage(int reservedCount) {
    if (balance - READS_PER_SECOND_STAGE < reservedCount) {
      return false;
    }
    changeBalance(-READS_PER_SECOND_STAGE);
    return true;
  }

  private synchronized void changeBalance(double readCount) {
    balance = Math.clamp(balance + readCount, MIN_BALANCE, MAX_BALANCE);
  }
}
