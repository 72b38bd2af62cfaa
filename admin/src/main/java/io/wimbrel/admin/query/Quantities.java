package io.wimbrel.admin.query;

/** Formats counts in messages for operators. */
public final class Quantities {
  private Quantities() {}

  /** Returns, for example, "1 chunk" or "2,500 chunks". */
  public static String formatCount(long count, String singularNoun) {
    return "%,d %s%s".formatted(count, singularNoun, count == 1 ? "" : "s");
  }
}
