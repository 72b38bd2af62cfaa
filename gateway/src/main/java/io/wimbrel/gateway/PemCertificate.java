package io.wimbrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** An operator's certificate chain, starting with the server's, and a context that presents it. */
record PemCertificate(List<X509Certificate> chain, SSLContext sslContext) {
  /** Throws an IllegalArgumentException that names both files and the cause. */
  static PemCertificate readFiles(Path certificateFile, Path keyFile) {
    try {
      List<X509Certificate> chain = readChain(certificateFile);
      PrivateKey key = readKey(keyFile);
      if (!matchesCertificate(key, chain.getFirst())) {
        throw new GeneralSecurityException("the key does not belong to the first certificate");
      }
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry("s3", key, new char[0], chain.toArray(X509Certificate[]::new));
      var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keyManagers.init(store, new char[0]);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers.getKeyManagers(), null, null);
      return new PemCertificate(chain, context);
    } catch (IOException | GeneralSecurityException | IllegalStateException e) {
      throw new IllegalArgumentException(
          "cannot use s3_certificate_file %s with s3_private_key_file %s: %s"
              .formatted(certificateFile, keyFile, e),
          e);
    }
  }

  private static String readText(Path file) throws IOException {
    return Files.readString(file).replace("\uFEFF", "");
  }

  private static List<X509Certificate> readChain(Path file)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> chain =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(readText(file).getBytes(UTF_8)))
            .stream()
            .map(X509Certificate.class::cast)
            .toList();
    if (chain.isEmpty()) {
      throw new IOException(file + " contains no PEM certificate");
    }
    return chain;
  }

  private static PrivateKey readKey(Path file) throws IOException {
    try (var parser = new PEMParser(new StringReader(readText(file)))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        Object content = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
        if (content instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
      }
    }
    throw new IOException(file + " contains no unencrypted PEM private key");
  }

  private static boolean matchesCertificate(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signer =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signer.initSign(key);
    byte[] signature = signer.sign();
    try {
      signer.initVerify(certificate.getPublicKey());
      return signer.verify(signature);
    } catch (GeneralSecurityException _) {
      // The certificate's key has another algorithm or size.
      return false;
    }
  }
}
