package io.wimbrel.admin.query;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;

/**
 * A range of UTC days, with both ends.
 *
 * @param total whether each subscriber or host has one row for the whole range
 */
public record BillingPeriod(int firstDay, int lastDay, boolean total) {
  /** An empty to is today, and an empty from is the first day of that month. */
  public static BillingPeriod parsePeriod(String from, String to, boolean total) {
    LocalDate lastDate = to.isEmpty() ? LocalDate.now(ZoneOffset.UTC) : parseDate("to", to);
    LocalDate firstDate = from.isEmpty() ? lastDate.withDayOfMonth(1) : parseDate("from", from);
    if (firstDate.isAfter(lastDate)) {
      throw new IllegalArgumentException(
          "from must not be after to (%s), but was %s".formatted(lastDate, firstDate));
    }
    return new BillingPeriod((int) firstDate.toEpochDay(), (int) lastDate.toEpochDay(), total);
  }

  private static LocalDate parseDate(String name, String text) {
    try {
      LocalDate date = LocalDate.parse(text);
      checkRange("the year of " + name, date.getYear(), 1970, 9999);
      return date;
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "%s must be a date such as 2027-01-31, but was '%s'".formatted(name, text), e);
    }
  }
}
