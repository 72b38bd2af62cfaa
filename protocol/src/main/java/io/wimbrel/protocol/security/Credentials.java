package io.wimbrel.protocol.security;

import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLContext;

/** The content of a credentials directory: the operator's, or the bundle of one node. */
public final class Credentials {
  public static final String MASTER_KEY_FILE = MasterKeyFiles.getFileName(MasterKey.FIRST_VERSION);

  private final TlsCredentials tls;
  private final RevocationSet revocations;

  private Credentials(Path directory, TlsCredentials tls) {
    this.tls = tls;
    revocations = new RevocationSet(tls.getAuthorities());
    revocations.loadFile(directory);
  }

  /**
   * Generates the operator's credentials. Never overwrites a master key.
   *
   * @param hostNames the names and IP addresses under which clients reach S3 and the admin API
   */
  public static Credentials createCredentials(Path directory, Collection<String> hostNames) {
    Path masterKeyFile = directory.resolve(MASTER_KEY_FILE);
    if (DurableFiles.exists(masterKeyFile)) {
      throw new IllegalArgumentException(
          masterKeyFile + " already exists; replacing it would make all stored data unreadable");
    }
    issueCertificates(directory, hostNames);
    BearerToken.generateMissingTokens(directory);
    SecretFiles.generateHexSecret(masterKeyFile);
    return loadCredentials(directory);
  }

  /**
   * Makes saved credentials usable on new machines. It keeps the master key, the bearer tokens and
   * the authority, and generates the last two if they are missing.
   *
   * @param hostNames the names for a new certificate
   * @param requiredNames the names that the saved certificate must have if it cannot be replaced
   */
  public static void completeSavedCredentials(
      Path directory, Collection<String> hostNames, Collection<String> requiredNames) {
    try {
      SecretFiles.readHexSecret(directory.resolve(MASTER_KEY_FILE));
      if (DurableFiles.exists(directory.resolve(CertificateAuthority.CERTIFICATE_FILE))
          && !CertificateAuthority.existsIn(directory)) {
        requireCertifiedNames(directory, requiredNames);
      } else {
        issueCertificates(directory, hostNames);
      }
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot use the saved credentials in " + directory + ": " + e, e);
    }
    BearerToken.generateMissingTokens(directory);
    loadCredentials(directory);
  }

  private static void requireCertifiedNames(Path directory, Collection<String> requiredNames)
      throws IOException, GeneralSecurityException {
    Path certificateFile = directory.resolve(TlsCredentials.CERTIFICATE_FILE);
    List<String> certifiedNames =
        DurableFiles.exists(certificateFile)
            ? TlsCredentials.readFiles(directory).listHostNames()
            : List.of();
    if (certifiedNames.isEmpty() || !certifiedNames.containsAll(requiredNames)) {
      throw new IllegalArgumentException(
          "%s must cover the names %s, but covers %s, and a new one needs %s; use the covered names, or delete %s to create an authority that clients must trust anew"
              .formatted(
                  certificateFile,
                  requiredNames,
                  certifiedNames,
                  CertificateAuthority.KEY_FILE,
                  CertificateAuthority.CERTIFICATE_FILE));
    }
  }

  /** Writes the operator's certificate for hostNames, and an authority unless directory has one. */
  public static void issueCertificates(Path directory, Collection<String> hostNames) {
    CertificateAuthority authority =
        CertificateAuthority.existsIn(directory)
            ? CertificateAuthority.openAuthority(directory)
            : CertificateAuthority.createAuthority(directory);
    try {
      authority.issueCredentials(NodeIdentity.OPERATOR, hostNames).writeFiles(directory);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException(
          "cannot issue a certificate for %s in %s: %s".formatted(hostNames, directory, e), e);
    }
  }

  public static Credentials loadCredentials(Path directory) {
    try {
      return new Credentials(directory, TlsCredentials.readFiles(directory));
    } catch (IOException | GeneralSecurityException e) {
      throw createLoadFailure(directory, e);
    }
  }

  /**
   * Loads credentials whose certificate has role. A process that uses the operator's directory, as
   * in a test cluster, issues its own under name, and keeps it in memory.
   */
  public static Credentials loadCredentials(Path directory, Role role, String name) {
    try {
      TlsCredentials tls = TlsCredentials.readFiles(directory);
      if (tls.getIdentity().hasRole(role)) {
        return new Credentials(directory, tls);
      } else if (!CertificateAuthority.existsIn(directory)) {
        throw new IllegalArgumentException(
            "%s has the certificate of %s, but this process needs the role %s; create a bundle with 'wimbrel node issue NAME --role %s'"
                .formatted(directory, tls.getIdentity(), role, role));
      }
      return new Credentials(
          directory,
          CertificateAuthority.openAuthority(directory)
              .issueCredentials(new NodeIdentity(name, role), tls.listHostNames()));
    } catch (IOException | GeneralSecurityException e) {
      throw createLoadFailure(directory, e);
    }
  }

  private static IllegalArgumentException createLoadFailure(Path directory, Exception cause) {
    return new IllegalArgumentException(
        "cannot load credentials_directory " + directory + ": " + cause, cause);
  }

  public TlsCredentials getTls() {
    return tls;
  }

  /** Returns the set that this process enforces. It starts with the directory's revocations. */
  public RevocationSet getRevocations() {
    return revocations;
  }

  /** Returns a context that presents the node certificate and trusts only the cluster's CA. */
  public SSLContext createSslContext() {
    return tls.createSslContext();
  }
}
