package io.wimbrel.admin.control;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Parses the names of enum constants in requests. The JSON library would also accept an ordinal.
 */
final class EnumNames {
  private EnumNames() {}

  static <E extends Enum<E>> E parseName(E[] constants, String name) {
    return Stream.of(constants)
        .filter(constant -> Ascii.equalsIgnoreCase(constant.name(), name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "must be one of %s, but was '%s'".formatted(Arrays.toString(constants), name)));
  }
}
