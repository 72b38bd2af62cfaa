package io.wimbrel.gateway.http;

import com.google.common.primitives.Longs;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One requested range, with inclusive bounds. For a suffix, first is -1 and last is its length. */
public record RangeHeader(long first, long last) {
  private static final Pattern SYNTAX =
      Pattern.compile("bytes=(\\d*)-(\\d*)", Pattern.CASE_INSENSITIVE);
  private static final Pattern LIST_SYNTAX =
      Pattern.compile("bytes=[-\\d, \\t]+", Pattern.CASE_INSENSITIVE);
  private static final long MAX_BOUND = Long.MAX_VALUE - 1;

  /** Returns empty for an absent or malformed value, which HTTP lets a server ignore. */
  public static Optional<RangeHeader> parseHeader(String value) {
    if (value.contains(",") && LIST_SYNTAX.matcher(value).matches()) {
      throw S3Error.NOT_IMPLEMENTED.createException("multiple ranges are not supported: " + value);
    }
    Matcher matcher = SYNTAX.matcher(value);
    if (!matcher.matches() || value.endsWith("=-")) {
      return Optional.empty();
    }
    long first = parseBound(matcher.group(1), -1);
    long last = parseBound(matcher.group(2), MAX_BOUND);
    return first > last ? Optional.empty() : Optional.of(new RangeHeader(first, last));
  }

  private static long parseBound(String digits, long defaultValue) {
    if (digits.isEmpty()) {
      return defaultValue;
    }
    return Math.min(MAX_BOUND, Objects.requireNonNullElse(Longs.tryParse(digits), MAX_BOUND));
  }

  public boolean isOpenEnded() {
    return last == MAX_BOUND;
  }

  /** Returns the bytes whose chunk records are worth fetching before the size is known. */
  public ByteRange estimateRange() {
    return first < 0 ? ByteRange.FIRST_BYTE : new ByteRange(first, last - first + 1);
  }

  public ByteRange resolveRange(long objectSize) {
    long offset = first < 0 ? Math.max(0, objectSize - last) : first;
    long end = first < 0 ? objectSize : Math.min(objectSize, last + 1);
    if (offset >= end) {
      throw S3Error.INVALID_RANGE.createException(
          "range must start below the object size %d, but started at %d"
              .formatted(objectSize, offset));
    }
    return new ByteRange(offset, end - offset);
  }
}
