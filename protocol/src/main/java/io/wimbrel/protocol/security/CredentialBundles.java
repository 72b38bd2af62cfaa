package io.wimbrel.protocol.security;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Derives the credentials directory of one node, its bundle, from the operator's. The operator's
 * directory keeps a copy of each certificate in issued/.
 */
public final class CredentialBundles {
  /** The access key of an S3 backup target. */
  public static final String BACKUP_KEY_FILE = "backup-s3.json";

  private static final String ISSUED_DIRECTORY = "issued";

  public record IssuedCertificate(NodeIdentity identity, Instant expiryTime) {}

  private final Path directory;

  /** directory has the operator's credentials. */
  public CredentialBundles(Path directory) {
    this.directory = directory;
  }

  /** Returns the files of the operator's directory that role needs, if they exist. */
  private List<String> listSecretFiles(Role role) {
    return switch (role) {
      case METADATA, ADMIN ->
          Stream.concat(
                  MasterKeyFiles.readKeys(directory).keySet().stream()
                      .map(MasterKeyFiles::getFileName),
                  Stream.of(BACKUP_KEY_FILE))
              .toList();
      case GATEWAY, WORKER, SCHEDULER -> List.of();
      case HOST -> throw new IllegalArgumentException("a host must not receive credentials");
    };
  }

  /**
   * Writes a bundle with a new certificate. A name can be issued only once.
   *
   * @param hostNames the names under which clients reach the node; if empty, a gateway gets those
   *     of the operator's certificate
   * @param outputDirectory empty or absent, or else the operator's directory, whose own certificate
   *     is then replaced
   */
  public void issueBundle(
      String name, Role role, Collection<String> hostNames, Path outputDirectory) {
    List<String> secretFiles = listSecretFiles(role);
    var authority = CertificateAuthority.openAuthority(directory);
    Credentials credentials = Credentials.loadCredentials(directory);
    requireUnusedName(name, credentials);
    try {
      boolean inPlace =
          DurableFiles.exists(outputDirectory) && Files.isSameFile(outputDirectory, directory);
      if (inPlace ? role != Role.ADMIN : hasEntries(outputDirectory)) {
        throw new IllegalArgumentException(
            "the output directory must be empty, but " + outputDirectory + " has files");
      }
      TlsCredentials tls =
          authority.issueCredentials(
              new NodeIdentity(name, role),
              hostNames.isEmpty() && (inPlace || role == Role.GATEWAY)
                  ? credentials.getTls().listHostNames()
                  : hostNames);
      if (!inPlace) {
        for (String file : secretFiles) {
          if (DurableFiles.exists(directory.resolve(file))) {
            SecretFiles.writeSecretFile(
                outputDirectory.resolve(file), Files.readAllBytes(directory.resolve(file)));
          }
        }
        credentials.getRevocations().saveFile(outputDirectory);
        BearerToken.generateMissingTokens(directory);
        BearerToken.ADMIN.writeDigest(directory, outputDirectory);
        if (role == Role.GATEWAY) {
          BearerToken.PROVISIONING.writeDigest(directory, outputDirectory);
        }
      }
      PemFiles.writeCertificates(getIssuedFile(name), List.of(tls.getCertificate()));
      tls.writeFiles(outputDirectory);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot write a bundle to " + outputDirectory + ": " + e, e);
    }
  }

  /** Returns the directory's own certificate, and those that it has issued. */
  public List<IssuedCertificate> listCertificates() {
    try {
      List<Path> files = new ArrayList<>();
      files.add(directory.resolve(TlsCredentials.CERTIFICATE_FILE));
      DurableFiles.listOptionalDirectory(directory.resolve(ISSUED_DIRECTORY)).stream()
          .filter(file -> file.toString().endsWith(".pem"))
          .forEach(files::add);
      List<IssuedCertificate> certificates = new ArrayList<>();
      for (Path file : files) {
        X509Certificate certificate = PemFiles.readCertificates(file).getFirst();
        certificates.add(
            new IssuedCertificate(
                NodeIdentity.fromCertificate(certificate), certificate.getNotAfter().toInstant()));
      }
      return certificates;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot read the certificates in " + directory + ": " + e, e);
    }
  }

  private void requireUnusedName(String name, Credentials credentials) {
    NodeIdentity.checkName(name);
    if (name.equals(NodeIdentity.SHARED.name())
        || name.equals(credentials.getTls().getIdentity().name())
        || credentials.getRevocations().isRevoked(name)
        || DurableFiles.exists(getIssuedFile(name))) {
      throw new IllegalArgumentException(
          "the name '" + name + "' is reserved, issued or revoked; choose another");
    }
  }

  private static boolean hasEntries(Path path) throws IOException {
    return !DurableFiles.listOptionalDirectory(path).isEmpty();
  }

  private Path getIssuedFile(String name) {
    return directory.resolve(ISSUED_DIRECTORY).resolve(name + ".pem");
  }
}
