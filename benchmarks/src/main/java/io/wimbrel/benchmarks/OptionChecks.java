package io.wimbrel.benchmarks;

/** Validation of benchmark options. */
public final class OptionChecks {
  private OptionChecks() {}

  /** Throws IllegalArgumentException unless value is between minimum and maximum, inclusive. */
  public static <T extends Comparable<T>> void checkRange(
      String name, T value, T minimum, T maximum) {
    if (value.compareTo(minimum) < 0 || value.compareTo(maximum) > 0) {
      throw new IllegalArgumentException(
          "%s must be between %s and %s, but was %s".formatted(name, minimum, maximum, value));
    }
  }
}
