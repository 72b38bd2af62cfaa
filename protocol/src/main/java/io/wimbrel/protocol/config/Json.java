package io.wimbrel.protocol.config;

import com.google.common.primitives.Primitives;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/** JSON with snake_case keys. Unknown keys, duplicate keys and truncated numbers are errors. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  private static final Map<Class<?>, String> SCALAR_DESCRIPTIONS =
      Map.of(
          Integer.class,
          "a 32-bit integer",
          Long.class,
          "a 64-bit integer",
          Double.class,
          "a number",
          Boolean.class,
          "true or false");

  private Json() {}

  /** Reads file as type, or throws an IllegalArgumentException that names the file and key. */
  public static <T> T readFile(Path file, Class<T> type) {
    if (!Files.isReadable(file)) {
      throw new IllegalArgumentException(file + ": the file does not exist or is not readable");
    }
    try {
      T value = MAPPER.readValue(file, type);
      if (value == null) {
        throw new IllegalArgumentException(file + ": expected a JSON object, but found null");
      }
      return value;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + ": " + describeError(e), e);
    }
  }

  /** Replaces file with value, atomically and durably. */
  public static void writeFile(Path file, Object value) {
    try {
      DurableFiles.writeFile(file, MAPPER.writeValueAsBytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  /** Converts a map or tree to type, or throws an IllegalArgumentException that names the key. */
  public static <T> T convertValue(Object values, Class<T> type) {
    try {
      return MAPPER.convertValue(values, type);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(describeError(e), e);
    }
  }

  static String describeError(JacksonException error) {
    String key =
        error.getPath().stream()
            .map(step ->
                step.getPropertyName() == null
                    ? "[" + step.getIndex() + "]"
                    : "." + step.getPropertyName())
            .collect(Collectors.joining())
            .replaceFirst("^\\.", "");
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown key '" + key + "'; expected one of " + unknown.getKnownPropertyIds();
    }
    String prefix = key.isEmpty() ? "" : key + ": ";
    if (error.getCause() instanceof IllegalArgumentException cause) {
      return prefix + cause.getMessage();
    }
    if (error instanceof InvalidFormatException invalid) {
      String expected = SCALAR_DESCRIPTIONS.get(Primitives.wrap(invalid.getTargetType()));
      if (expected != null) {
        return "%s must be %s, but was '%s'".formatted(key, expected, invalid.getValue());
      }
    }
    int line = error.getLocation() == null ? -1 : error.getLocation().getLineNr();
    return prefix + error.getOriginalMessage() + (line > 0 ? " (line " + line + ")" : "");
  }
}
