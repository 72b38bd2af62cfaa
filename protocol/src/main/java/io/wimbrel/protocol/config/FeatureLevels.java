package io.wimbrel.protocol.config;

/**
 * Feature levels. A replicated command, stored format or RPC of a level may be used only after the
 * cluster has committed that level. A committed level never decreases, except by a restore.
 */
public final class FeatureLevels {
  /** The level of all builds that predate feature levels. */
  public static final int LEVEL_1 = 1;

  public static final int LEVEL_2 = 2;

  public static final int LEVEL_3 = 3;

  public static final int LEVEL_4 = 4;

  private FeatureLevels() {}

  /** Returns the highest level of this build, which also supports every lower one. */
  public static int getSupportedLevel() {
    return LEVEL_4;
  }

  /** Throws IllegalArgumentException if this build cannot use subject, which has featureLevel. */
  public static void requireSupportedLevel(String subject, int featureLevel) {
    if (featureLevel > getSupportedLevel()) {
      throw new IllegalArgumentException(
          describeUnsupportedLevel(subject, featureLevel, getSupportedLevel()));
    }
  }

  public static String describeUnsupportedLevel(
      String subject, int featureLevel, int supportedLevel) {
    return "%s has feature level %d, but this build supports at most level %d; install a newer build"
        .formatted(subject, featureLevel, supportedLevel);
  }

  /** Returns the version of a metadata format at featureLevel. Each level adds one version. */
  public static int toFormatVersion(int featureLevel, int level1Version) {
    return level1Version + featureLevel - LEVEL_1;
  }

  /** Returns the feature level at which a metadata format has formatVersion. */
  public static int fromFormatVersion(int formatVersion, int level1Version) {
    return LEVEL_1 + Math.max(0, formatVersion - level1Version);
  }
}
