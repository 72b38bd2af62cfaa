package io.wimbrel.protocol.config;

import org.jspecify.annotations.Nullable;

/** Validates numeric configuration keys, options and parameters. */
public final class Ranges {
  private Ranges() {}

  /** Throws IllegalArgumentException if value is present and not from minimum to maximum. */
  public static void checkRange(
      String name, @Nullable Number value, double minimum, double maximum) {
    if (value != null && !(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw new IllegalArgumentException(
          "%s must be from %s to %s, but was %s"
              .formatted(name, formatNumber(minimum), formatNumber(maximum), formatNumber(value)));
    }
  }

  private static String formatNumber(Number value) {
    return value.doubleValue() == (double) value.longValue()
        ? Long.toString(value.longValue())
        : value.toString();
  }
}
