package io.wimbrel.gateway.http;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/** A decoded request line and its headers. Header names are lower case. */
public record S3Request(
    String method,
    String path,
    ObjectAddress address,
    Map<String, String> parameters,
    Map<String, String> headers) {
  public static final DateTimeFormatter AMZ_DATE_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  /**
   * Parses a request that arrived through {@link OpaqueTargetConnectionFactory}. The host
   * BUCKET.domain names a bucket.
   */
  public static S3Request parseRequest(Request request, String domain) {
    String[] target = OpaqueTargetConnectionFactory.getTarget(request).split("\\?", 2);
    if (!target[0].startsWith("/")) {
      throw S3Error.INVALID_URI.createException("path must start with '/', but was " + target[0]);
    }
    Map<String, String> headers = new HashMap<>();
    for (HttpField field : request.getHeaders()) {
      headers.merge(
          field.getLowerCaseName(),
          Objects.requireNonNullElse(field.getValue(), ""),
          (first, second) -> first + "," + second);
    }
    String path = PercentEncoding.decodePath(target[0]);
    return new S3Request(
        request.getMethod(),
        path,
        ObjectAddress.parseTarget(headers.getOrDefault("host", ""), path, domain),
        target.length == 2 ? parseQuery(target[1]) : Map.of(),
        headers);
  }

  private static Map<String, String> parseQuery(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : query.split("&", -1)) {
      String[] pair = parameter.split("=", 2);
      String name = PercentEncoding.decodeQueryComponent(pair[0]);
      String value = pair.length == 2 ? PercentEncoding.decodeQueryComponent(pair[1]) : "";
      if (!parameter.isEmpty() && parameters.put(name, value) != null) {
        throw S3Error.INVALID_ARGUMENT.createException("query parameter " + name + " is repeated");
      }
    }
    return parameters;
  }

  /** Parses the value of the header, parameter or element called name. */
  public static long parseInteger(String name, String value, long minimum, long maximum) {
    try {
      long number = Long.parseLong(value.strip());
      if (number < minimum || number > maximum) {
        throw S3Error.INVALID_ARGUMENT.createException(
            "%s must be from %d to %d, but was %d".formatted(name, minimum, maximum, number));
      }
      return number;
    } catch (NumberFormatException e) {
      throw S3Error.INVALID_ARGUMENT.createException(
          name + " must be an integer, but was '" + value + "'");
    }
  }

  /** Parses the ISO 8601 value of the header or element called name. */
  public static Instant parseTimestamp(String name, String value) {
    try {
      OffsetDateTime time = OffsetDateTime.parse(value.strip());
      parseInteger("the year of " + name, Integer.toString(time.getYear()), 1970, 9999);
      return time.toInstant();
    } catch (DateTimeParseException e) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s must be a time such as 2030-01-01T00:00:00Z, but was '%.64s'".formatted(name, value));
    }
  }

  /** Parses the value of the parameter or element called name; the empty string is false. */
  public static boolean parseBoolean(String name, String value) {
    if (!Set.of("", "true", "false").contains(value.toLowerCase(Locale.ROOT))) {
      throw S3Error.INVALID_ARGUMENT.createException(
          name + " must be true or false, but was '" + value + "'");
    }
    return Boolean.parseBoolean(value);
  }

  public @Nullable String findHeader(String name) {
    return headers.get(name);
  }

  /** Returns the header's value, or the empty string when it is absent. */
  public String getHeader(String name) {
    return headers.getOrDefault(name, "");
  }

  /** Returns the parameter's value, or the empty string when it is absent. */
  public String getParameter(String name) {
    return parameters.getOrDefault(name, "");
  }

  public boolean hasParameter(String name) {
    return parameters.containsKey(name);
  }

  public int getNonNegativeParameter(String name, int defaultValue) {
    String value = getParameter(name);
    return value.isEmpty() ? defaultValue : (int) parseInteger(name, value, 0, Integer.MAX_VALUE);
  }
}
