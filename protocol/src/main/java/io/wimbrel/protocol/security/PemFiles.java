package io.wimbrel.protocol.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** Reads and writes certificates and elliptic curve keys. */
final class PemFiles {
  private PemFiles() {}

  static PrivateKey readPrivateKey(Path file) throws IOException, GeneralSecurityException {
    String keyText = Files.readString(file).replaceAll("-----.*-----", "");
    return KeyFactory.getInstance("EC")
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyText)));
  }

  /** Returns at least one certificate. */
  static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException(file + " contains no certificate");
      }
      return certificates;
    }
  }

  static void writePrivateKey(Path file, PrivateKey key) {
    writeText(file, encodeBlock("PRIVATE KEY", key.getEncoded()));
  }

  static void writeCertificates(Path file, List<X509Certificate> certificates)
      throws CertificateException {
    var text = new StringBuilder();
    for (X509Certificate certificate : certificates) {
      text.append(encodeBlock("CERTIFICATE", certificate.getEncoded()));
    }
    writeText(file, text.toString());
  }

  private static String encodeBlock(String type, byte[] content) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----\n";
  }

  private static void writeText(Path file, String text) {
    SecretFiles.writeSecretFile(file, text.getBytes(StandardCharsets.UTF_8));
  }
}
