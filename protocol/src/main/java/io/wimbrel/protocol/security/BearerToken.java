package io.wimbrel.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * The tokens of the admin API. The operator's directory has a token, and a bundle only its SHA-256
 * hash, because a node only verifies it.
 */
public enum BearerToken {
  /** Permits queries. */
  ADMIN("admin.token"),

  /** Also permits changes of subscribers. Whoever can create a key can read a subscriber's data. */
  PROVISIONING("provisioning.token");

  private final String fileName;

  BearerToken(String fileName) {
    this.fileName = fileName;
  }

  public String getFileName() {
    return fileName;
  }

  /** Reads the file on each call, so that a token is replaced or withdrawn without a restart. */
  public boolean isValid(Path credentialsDirectory, String candidate) {
    Path digestFile = getDigestFile(credentialsDirectory);
    HashCode candidateDigest = hashToken(candidate.strip());
    try {
      return DurableFiles.exists(digestFile)
          ? candidateDigest.equals(HashCode.fromString(SecretFiles.readHexSecret(digestFile)))
          : DurableFiles.exists(credentialsDirectory.resolve(fileName))
              && candidateDigest.equals(hashToken(readToken(credentialsDirectory)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot verify " + fileName + ": " + e, e);
    }
  }

  public String readToken(Path operatorDirectory) throws IOException {
    return SecretFiles.readHexSecret(operatorDirectory.resolve(fileName));
  }

  static void generateMissingTokens(Path operatorDirectory) {
    for (BearerToken token : values()) {
      Path tokenFile = operatorDirectory.resolve(token.fileName);
      if (!DurableFiles.exists(tokenFile)) {
        SecretFiles.generateHexSecret(tokenFile);
      }
    }
  }

  void writeDigest(Path operatorDirectory, Path bundleDirectory) throws IOException {
    SecretFiles.writeHexSecret(
        getDigestFile(bundleDirectory), hashToken(readToken(operatorDirectory)).asBytes());
  }

  private Path getDigestFile(Path directory) {
    return directory.resolve(fileName + ".sha256");
  }

  private static HashCode hashToken(String token) {
    return Hashing.sha256().hashString(token, UTF_8);
  }
}
