package io.wimbrel.metadata.backup;

import io.wimbrel.protocol.security.RevocationSet;
import io.wimbrel.protocol.v1.Revocation;
import io.wimbrel.protocol.v1.Revocations;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Keeps the revocations of nodes in a backup target, so that a restore to any time enforces all of
 * them. The object revocations/NAME is a Revocation message, which is signed and not encrypted.
 */
public final class RevocationBackup {
  private static final String DIRECTORY = "revocations/";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private RevocationBackup() {}

  /** Writes the revocations that target lacks. */
  public static void writeRevocations(BackupTarget target, Revocations revocations)
      throws IOException {
    TargetCalls.callWithTimeout(
        TIMEOUT,
        () -> {
          if (!target.isOriginal()) {
            throw target.createRefusal("has no identity or is a copy");
          }
          List<String> storedNames = target.getStore().listObjects(DIRECTORY);
          for (Revocation revocation : revocations.getRevocationsList()) {
            String name = DIRECTORY + revocation.getName();
            if (!storedNames.contains(name)) {
              target.getStore().writeObject(name, revocation::writeTo);
            }
          }
          return revocations;
        });
  }

  /**
   * Adds to the revocations that the node of dataDirectory loads at its start. The configured
   * target may be lost, but has later ones if source is a copy.
   */
  static void restoreRevocations(BackupTarget source, BackupTarget configured, Path dataDirectory)
      throws IOException {
    RevocationSet.extendFile(dataDirectory, readRevocations(source));
    try {
      RevocationSet.extendFile(dataDirectory, readRevocations(configured));
    } catch (IOException e) {
      LoggerFactory.getLogger(RevocationBackup.class)
          .warn("Cannot read the revoked nodes in backup_directory: {}", e.toString());
    }
  }

  private static Revocations readRevocations(BackupTarget target) throws IOException {
    var revocations = Revocations.newBuilder();
    for (String name :
        TargetCalls.callWithTimeout(TIMEOUT, () -> target.getStore().listObjects(DIRECTORY))) {
      try (InputStream input = target.getStore().openObject(name)) {
        revocations.addRevocations(Revocation.parseFrom(input));
      } catch (IOException e) {
        throw new IOException(
            "cannot read %s%s: %s; if it is damaged, delete it, and revoke that node again"
                .formatted(target.getStore().getLocation(), name, e),
            e);
      }
    }
    return revocations.build();
  }
}
