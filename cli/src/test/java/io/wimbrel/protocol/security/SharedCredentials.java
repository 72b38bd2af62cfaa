package io.wimbrel.protocol.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;

/** Imitates the credentials of earlier releases. */
public final class SharedCredentials {
  private SharedCredentials() {}

  /** Replaces the certificate in directory with one that has no role. */
  public static void writeSharedCertificate(Path authorityDirectory, Path directory)
      throws IOException, GeneralSecurityException {
    CertificateAuthority.openAuthority(authorityDirectory)
        .issueCredentials(NodeIdentity.SHARED, List.of())
        .writeFiles(directory);
  }
}
