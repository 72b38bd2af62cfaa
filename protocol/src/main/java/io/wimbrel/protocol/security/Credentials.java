package io.wimbrel.protocol.security;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The secrets of a trusted process: master key, admin token and TLS identity. */
public final class Credentials {
  /** The name in the node certificate that cluster processes verify when they call each other. */
  public static final String CLUSTER_HOST_NAME = "node.wimbrel.internal";

  public static final String MASTER_KEY_FILE = "master.key";
  public static final String ADMIN_TOKEN_FILE = "admin.token";
  public static final String AUTHORITY_CERTIFICATE_FILE = "ca.pem";
  public static final String AUTHORITY_KEY_FILE = "ca-key.pem";
  private static final String NODE_CERTIFICATE_FILE = "node.pem";
  private static final String NODE_KEY_FILE = "node-key.pem";
  private static final int SECRET_BYTES = 32;

  private final byte[] masterKey;
  private final String adminToken;
  private final KeyManagerFactory keyManagers;
  private final TrustManagerFactory trustManagers;

  private Credentials(Path directory) throws IOException, GeneralSecurityException {
    masterKey = HexFormat.of().parseHex(readHexSecret(directory.resolve(MASTER_KEY_FILE)));
    adminToken = readHexSecret(directory.resolve(ADMIN_TOKEN_FILE));
    KeyStore keyStore = createKeyStore();
    keyStore.setKeyEntry(
        "node",
        readPrivateKey(directory.resolve(NODE_KEY_FILE)),
        new char[0],
        new Certificate[] {readCertificate(directory.resolve(NODE_CERTIFICATE_FILE))});
    keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keyStore, new char[0]);
    KeyStore trustStore = createKeyStore();
    trustStore.setCertificateEntry(
        "ca", readCertificate(directory.resolve(AUTHORITY_CERTIFICATE_FILE)));
    trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(trustStore);
  }

  /**
   * Generates all credentials. Never overwrites a master key.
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
    writeSecret(directory.resolve(ADMIN_TOKEN_FILE));
    writeSecret(masterKeyFile);
    return loadCredentials(directory);
  }

  /**
   * Makes saved credentials usable on new machines. It keeps the master key, the admin token and
   * the authority, and generates the last two if they are missing.
   *
   * @param hostNames the names for a new node certificate
   * @param requiredNames the names that the saved node certificate must have if it cannot be
   *     replaced
   */
  public static void completeSavedCredentials(
      Path directory, Collection<String> hostNames, Collection<String> requiredNames) {
    try {
      readHexSecret(directory.resolve(MASTER_KEY_FILE));
      if (DurableFiles.exists(directory.resolve(AUTHORITY_CERTIFICATE_FILE))
          && !DurableFiles.exists(directory.resolve(AUTHORITY_KEY_FILE))) {
        requireCertifiedNames(directory.resolve(NODE_CERTIFICATE_FILE), requiredNames);
      } else {
        issueCertificates(directory, hostNames);
      }
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot use the saved credentials in " + directory + ": " + e, e);
    }
    if (!DurableFiles.exists(directory.resolve(ADMIN_TOKEN_FILE))) {
      writeSecret(directory.resolve(ADMIN_TOKEN_FILE));
    }
    loadCredentials(directory);
  }

  private static void requireCertifiedNames(Path certificateFile, Collection<String> requiredNames)
      throws IOException, GeneralSecurityException {
    List<?> certifiedNames =
        DurableFiles.exists(certificateFile)
            ? readCertificate(certificateFile).getSubjectAlternativeNames().stream()
                .map(name -> name.get(1))
                .toList()
            : List.of();
    if (certifiedNames.isEmpty() || !certifiedNames.containsAll(requiredNames)) {
      throw new IllegalArgumentException(
          "%s must cover the names %s, but covers %s, and a new one needs %s; use the covered names, or delete %s to create an authority that clients must trust anew"
              .formatted(
                  certificateFile,
                  requiredNames,
                  certifiedNames,
                  AUTHORITY_KEY_FILE,
                  AUTHORITY_CERTIFICATE_FILE));
    }
  }

  /**
   * Writes a node certificate for hostNames, and a new authority unless directory has both files of
   * one.
   */
  public static void issueCertificates(Path directory, Collection<String> hostNames) {
    Set<String> names = new TreeSet<>(hostNames);
    names.addAll(List.of(CLUSTER_HOST_NAME, "localhost", "127.0.0.1"));
    try {
      CertificateIssuer issuer = openAuthority(directory);
      KeyPair keys = CertificateIssuer.generateKeyPair();
      writePem(
          directory.resolve(NODE_CERTIFICATE_FILE),
          "CERTIFICATE",
          issuer.issueNodeCertificate(keys.getPublic(), names));
      writePem(directory.resolve(NODE_KEY_FILE), "PRIVATE KEY", keys.getPrivate().getEncoded());
      readCertificate(directory.resolve(NODE_CERTIFICATE_FILE))
          .verify(readCertificate(directory.resolve(AUTHORITY_CERTIFICATE_FILE)).getPublicKey());
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException(
          "cannot issue a certificate for %s with %s and %s in %s: %s"
              .formatted(names, AUTHORITY_CERTIFICATE_FILE, AUTHORITY_KEY_FILE, directory, e),
          e);
    }
  }

  private static CertificateIssuer openAuthority(Path directory)
      throws IOException, GeneralSecurityException {
    Path certificateFile = directory.resolve(AUTHORITY_CERTIFICATE_FILE);
    Path keyFile = directory.resolve(AUTHORITY_KEY_FILE);
    if (DurableFiles.exists(certificateFile) && DurableFiles.exists(keyFile)) {
      return new CertificateIssuer(
          new KeyPair(readCertificate(certificateFile).getPublicKey(), readPrivateKey(keyFile)));
    }
    KeyPair keys = CertificateIssuer.generateKeyPair();
    var issuer = new CertificateIssuer(keys);
    writePem(keyFile, "PRIVATE KEY", keys.getPrivate().getEncoded());
    writePem(certificateFile, "CERTIFICATE", issuer.issueAuthorityCertificate());
    return issuer;
  }

  public static Credentials loadCredentials(Path directory) {
    try {
      return new Credentials(directory);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot load credentials_directory " + directory + ": " + e, e);
    }
  }

  public byte[] getMasterKey() {
    return masterKey.clone();
  }

  public String getAdminToken() {
    return adminToken;
  }

  public KeyManagerFactory getKeyManagers() {
    return keyManagers;
  }

  public TrustManagerFactory getTrustManagers() {
    return trustManagers;
  }

  /** Returns a context that presents the node certificate and trusts only the cluster's CA. */
  public SSLContext createSslContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create the TLS context", e);
    }
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    // The store is never written, so PKCS12's slow password-based encryption would protect nothing.
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static PrivateKey readPrivateKey(Path file) throws IOException, GeneralSecurityException {
    String keyText = Files.readString(file).replaceAll("-----.*-----", "");
    return KeyFactory.getInstance("EC")
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyText)));
  }

  private static X509Certificate readCertificate(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  private static String readHexSecret(Path file) throws IOException {
    String text = Files.readString(file).strip();
    if (!text.matches("\\p{XDigit}{" + 2 * SECRET_BYTES + "}")) {
      throw new IOException(file + " must contain " + 2 * SECRET_BYTES + " hexadecimal digits");
    }
    return text;
  }

  private static void writeSecret(Path file) {
    writeText(file, Secrets.generateHex(SECRET_BYTES));
  }

  private static void writePem(Path file, String type, byte[] content) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    writeText(file, "-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----");
  }

  private static void writeText(Path file, String text) {
    SecretFiles.writeSecretFile(file, (text + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
