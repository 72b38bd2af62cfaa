package io.wimbrel.testkit.scenario;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Computes the hash by which histories identify content: MD5, which is also the S3 ETag. */
public final class ContentHash {
  private final MessageDigest digest;

  public ContentHash() {
    try {
      digest = MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static String hashContent(byte[] content) {
    var hash = new ContentHash();
    hash.addBytes(content);
    return hash.finishHash();
  }

  static String hashFile(Path file) throws IOException {
    var hash = new ContentHash();
    Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), hash.digest));
    return hash.finishHash();
  }

  public void addBytes(byte[] bytes) {
    digest.update(bytes);
  }

  public String finishHash() {
    return HexFormat.of().formatHex(digest.digest());
  }
}
