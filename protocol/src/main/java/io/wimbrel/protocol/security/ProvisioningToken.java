package io.wimbrel.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The bearer token that may change subscribers and keys through the admin API. It differs from the
 * admin token, because whoever can create a key can read a subscriber's data. The operator's
 * directory has the token, and a gateway's bundle its digest.
 */
public final class ProvisioningToken {
  public static final String TOKEN_FILE = "provisioning.token";

  private static final String DIGEST_FILE = TOKEN_FILE + ".sha256";
  private static final int TOKEN_BYTES = 32;

  private ProvisioningToken() {}

  /** Gives a bundle the digest of the operator's token, which it generates if there is none. */
  static void writeDigest(Path operatorDirectory, Path bundleDirectory) throws IOException {
    Path tokenFile = operatorDirectory.resolve(TOKEN_FILE);
    if (!DurableFiles.exists(tokenFile)) {
      SecretFiles.writeSecretFile(
          tokenFile, (Secrets.generateHex(TOKEN_BYTES) + "\n").getBytes(UTF_8));
    }
    SecretFiles.writeSecretFile(
        bundleDirectory.resolve(DIGEST_FILE),
        (hashToken(Files.readString(tokenFile)) + "\n").getBytes(UTF_8));
  }

  /** Reads the file on each call, so that a token is replaced or withdrawn without a restart. */
  public static boolean isValid(Path credentialsDirectory, String candidate) {
    Path digestFile = credentialsDirectory.resolve(DIGEST_FILE);
    Path tokenFile = credentialsDirectory.resolve(TOKEN_FILE);
    try {
      if (candidate.isBlank()) {
        return false;
      } else if (DurableFiles.exists(digestFile)) {
        return hashToken(candidate)
            .equals(HashCode.fromString(Files.readString(digestFile).strip()));
      }
      return DurableFiles.exists(tokenFile)
          && hashToken(candidate).equals(hashToken(Files.readString(tokenFile)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the provisioning token: " + e, e);
    }
  }

  private static HashCode hashToken(String token) {
    return Hashing.sha256().hashString(token.strip(), UTF_8);
  }
}
