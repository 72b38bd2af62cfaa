package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Validates the values of a scenario file. Each error names the key and the value. */
final class Checks {
  /** One week. */
  static final double MAX_SECONDS = 604_800;

  private Checks() {}

  static <T> T requirePresent(String key, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException(key + " is required");
    }
    return value;
  }

  static <T extends Number> T requireRange(
      String key, @Nullable T value, double minimum, double maximum) {
    checkRange(key, value, minimum, maximum);
    return requirePresent(key, value);
  }

  /** Returns value in lower case, or the first choice if it is absent. */
  static String requireChoice(String key, @Nullable String value, List<String> choices) {
    String choice = value == null ? choices.getFirst() : value.toLowerCase(Locale.ROOT);
    if (!choices.contains(choice)) {
      throw new IllegalArgumentException(
          "%s must be one of %s, but was '%s'".formatted(key, choices, value));
    }
    return choice;
  }

  /** Returns an immutable copy of values, which is empty if they are absent. */
  static <T> List<T> copyList(String key, @Nullable List<T> values) {
    if (values != null && values.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException(key + " must not contain null");
    }
    return values == null ? List.of() : List.copyOf(values);
  }

  /**
   * Rejects a key that is not a component of type. Jackson does so only after calling the
   * constructor, so it would report a misspelled required key as missing.
   */
  static void requireKnownKeys(JsonNode node, Type type, String path) {
    if (node.isArray()) {
      Type elementType =
          type instanceof ParameterizedType list ? list.getActualTypeArguments()[0] : Object.class;
      for (int index = 0; index < node.size(); index++) {
        requireKnownKeys(
            node.get(index),
            type.equals(InitialHealth.class) ? InitialHealth.Group.class : elementType,
            path + "[" + index + "]");
      }
    } else if (type instanceof Class<?> recordType && recordType.isRecord()) {
      var typesByKey = new LinkedHashMap<String, Type>();
      for (var component : recordType.getRecordComponents()) {
        typesByKey.put(
            component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT),
            component.getGenericType());
      }
      node.forEachEntry((key, value) -> {
        String keyPath = path.isEmpty() ? key : path + "." + key;
        Type valueType = typesByKey.get(key);
        if (valueType == null) {
          throw new IllegalArgumentException(
              "unknown key '" + keyPath + "'; expected one of " + typesByKey.keySet());
        }
        requireKnownKeys(value, valueType, keyPath);
      });
    }
  }
}
