package io.wimbrel.testkit.util;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Reads class path resources. */
public final class Resources {
  private Resources() {}

  public static String readText(String name) {
    try (InputStream input = Resources.class.getResourceAsStream(name)) {
      return new String(requireNonNull(input, name).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
