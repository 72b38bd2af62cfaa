package io.wimbrel.protocol.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** The certificate and private key of one node, and the authorities that it trusts. */
public final class TlsCredentials {
  /** The host name in every node certificate, which processes verify when they call each other. */
  public static final String CLUSTER_HOST_NAME = "node.wimbrel.internal";

  static final String CERTIFICATE_FILE = "node.pem";
  private static final String KEY_FILE = "node-key.pem";

  private final X509Certificate certificate;
  private final PrivateKey privateKey;
  private final List<X509Certificate> authorities;
  private final KeyManagerFactory keyManagers;
  private final TrustManagerFactory trustManagers;

  TlsCredentials(
      X509Certificate certificate, PrivateKey privateKey, List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    this.certificate = certificate;
    this.privateKey = privateKey;
    this.authorities = authorities;
    KeyStore keyStore = createKeyStore();
    keyStore.setKeyEntry("node", privateKey, new char[0], new Certificate[] {certificate});
    keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keyStore, new char[0]);
    KeyStore trustStore = createKeyStore();
    for (X509Certificate authority : authorities) {
      trustStore.setCertificateEntry("ca-" + trustStore.size(), authority);
    }
    trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(trustStore);
  }

  static TlsCredentials readFiles(Path directory) throws IOException, GeneralSecurityException {
    return new TlsCredentials(
        PemFiles.readCertificates(directory.resolve(CERTIFICATE_FILE)).getFirst(),
        PemFiles.readPrivateKey(directory.resolve(KEY_FILE)),
        PemFiles.readCertificates(directory.resolve(CertificateAuthority.CERTIFICATE_FILE)));
  }

  void writeFiles(Path directory) throws GeneralSecurityException {
    PemFiles.writeCertificates(
        directory.resolve(CertificateAuthority.CERTIFICATE_FILE), authorities);
    PemFiles.writeCertificates(directory.resolve(CERTIFICATE_FILE), List.of(certificate));
    PemFiles.writePrivateKey(directory.resolve(KEY_FILE), privateKey);
  }

  public NodeIdentity getIdentity() {
    return NodeIdentity.fromCertificate(certificate);
  }

  X509Certificate getCertificate() {
    return certificate;
  }

  List<X509Certificate> getAuthorities() {
    return authorities;
  }

  /** Returns the host names and IP addresses that the certificate covers. */
  List<String> listHostNames() throws GeneralSecurityException {
    return certificate.getSubjectAlternativeNames().stream()
        .map(name -> (String) name.get(1))
        .toList();
  }

  public KeyManager[] getKeyManagers() {
    return keyManagers.getKeyManagers();
  }

  public TrustManager[] getTrustManagers() {
    return trustManagers.getTrustManagers();
  }

  SSLContext createSslContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(getKeyManagers(), getTrustManagers(), null);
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
}
