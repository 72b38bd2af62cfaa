package io.wimbrel.protocol.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;

/** The values of erasure_code, which selects the code of new chunks. */
public enum ErasureCodeName {
  PRODUCT_MATRIX,
  REED_SOLOMON;

  @JsonCreator
  public static ErasureCodeName parseName(String text) {
    return Arrays.stream(values())
        .filter(name -> name.toString().equals(text))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "expected one of %s, but was '%s'".formatted(Arrays.toString(values()), text)));
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
