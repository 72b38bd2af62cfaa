package io.wimbrel.codec;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;

/** Experiment: parameters that every process rereads from one file. */
public final class Variants {
  private static final Path FILE = Path.of(System.getProperty("java.io.tmpdir"), "wimbrel-variant");
  public static volatile int loops;
  public static volatile int slots;
  public static volatile int tick;
  public static volatile int x;

  static {
    Thread.ofPlatform().daemon().start(Variants::pollFile);
  }

  private Variants() {}

  public static void selectVariant(String variant) {
    try {
      Files.writeString(FILE, variant.replace(',', '\n'));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void pollFile() {
    while (true) {
      LockSupport.parkNanos(200_000_000);
      var values = new Properties();
      try {
        values.load(new StringReader(Files.readString(FILE)));
      } catch (IOException e) {
        continue;
      }
      loops = Integer.parseInt(values.getProperty("loops", "0"));
      slots = Integer.parseInt(values.getProperty("slots", "0"));
      tick = Integer.parseInt(values.getProperty("tick", "0"));
      x = Integer.parseInt(values.getProperty("x", "0"));
    }
  }
}
