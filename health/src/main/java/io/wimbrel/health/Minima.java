package io.wimbrel.health;

/** Packs true health (low byte) and schedulable health (high byte) into 16 bits. */
final class Minima {
  static final int EMPTY = packMinima(ShardHealth.NO_HEALTH, ShardHealth.NO_HEALTH);

  private Minima() {}

  static int packMinima(int trueHealth, int schedulableHealth) {
    return schedulableHealth << 8 | trueHealth;
  }

  static int getTrue(int minima) {
    return minima & 0xFF;
  }

  static int getSchedulable(int minima) {
    return minima >>> 8;
  }

  /** Returns the component-wise minimum. */
  static int combineMinima(int first, int second) {
    return Math.min(first & 0xFF, second & 0xFF) | Math.min(first & 0xFF00, second & 0xFF00);
  }

  /** Returns whether a child that held either minimum of its parent has increased it. */
  static boolean needsRescan(int parent, int oldChild, int newChild) {
    return (getTrue(oldChild) == getTrue(parent) && getTrue(newChild) > getTrue(oldChild))
        || (getSchedulable(oldChild) == getSchedulable(parent)
            && getSchedulable(newChild) > getSchedulable(oldChild));
  }
}
