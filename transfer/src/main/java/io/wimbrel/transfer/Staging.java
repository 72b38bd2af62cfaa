package io.wimbrel.transfer;

import io.wimbrel.protocol.config.ClusterConfig;

/** How a repair orders safety and completeness; see journal/staged-repair.md. */
public enum Staging {
  /** Rebuilds every missing piece, and commits them together. */
  COMPLETE,
  /** Rebuilds every missing piece, and also commits as soon as the chunk is safe. */
  EARLY_COMMIT,
  /** Rebuilds only until the chunk is safe with a margin. A later repair completes it. */
  SAFE_ONLY;

  /** The margin is this fraction of the pieces that a safe chunk may lack. */
  private static final int MARGIN_DIVISOR = 5;

  /** Returns the health at which the repair ends. */
  public int getTargetHealth(ClusterConfig config) {
    int safeHealth = config.minUploadPieces();
    int marginHealth = safeHealth + Math.ceilDiv(config.totalPieces() - safeHealth, MARGIN_DIVISOR);
    // No repair would complete a chunk that is above the threshold.
    return this == SAFE_ONLY && marginHealth <= config.repairThreshold()
        ? marginHealth
        : config.totalPieces();
  }
}
