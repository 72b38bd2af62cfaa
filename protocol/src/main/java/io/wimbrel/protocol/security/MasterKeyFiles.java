package io.wimbrel.protocol.security;

import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The master keys in a credentials directory: master.key is version 1, and master-N.key version N.
 * Each file has 64 hexadecimal digits, and never changes.
 */
public final class MasterKeyFiles {
  private static final Pattern FILE_NAME =
      Pattern.compile("master(?:-([2-9]|[1-9]\\d{1,4}))?\\.key");

  private MasterKeyFiles() {}

  public static String getFileName(int version) {
    return version == MasterKey.FIRST_VERSION ? "master.key" : "master-" + version + ".key";
  }

  /** Returns the keys by version; none if directory does not exist. */
  public static NavigableMap<Integer, MasterKey> readKeys(Path directory) {
    NavigableMap<Integer, MasterKey> keys = new TreeMap<>();
    try {
      for (Path file : DurableFiles.listOptionalDirectory(directory)) {
        Matcher name = FILE_NAME.matcher(file.getFileName().toString());
        if (name.matches()) {
          int version =
              name.group(1) == null ? MasterKey.FIRST_VERSION : Integer.parseInt(name.group(1));
          keys.put(version, readKey(file, version));
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read the master keys in " + directory + ": " + e, e);
    }
    return keys;
  }

  /** Returns once key is durable. Throws IllegalArgumentException if its file holds another key. */
  public static void writeKey(Path directory, MasterKey key) {
    Path file = directory.resolve(getFileName(key.getVersion()));
    try {
      if (!DurableFiles.exists(file)) {
        DurableFiles.createDirectories(directory);
        SecretFiles.writeHexSecret(file, key.getBytes());
      }
      requireSameKey(file.toString(), readKey(file, key.getVersion()), key);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }

  /** Throws IllegalArgumentException unless found, which source has, is the expected key. */
  public static void requireSameKey(String source, MasterKey found, MasterKey expected) {
    if (!MessageDigest.isEqual(found.getBytes(), expected.getBytes())) {
      throw new IllegalArgumentException(
          "master key version %d must have the id %016x, but %s has a key with the id %016x"
              .formatted(expected.getVersion(), expected.computeId(), source, found.computeId()));
    }
  }

  private static MasterKey readKey(Path file, int version) throws IOException {
    return new MasterKey(version, HexFormat.of().parseHex(SecretFiles.readHexSecret(file)));
  }
}
