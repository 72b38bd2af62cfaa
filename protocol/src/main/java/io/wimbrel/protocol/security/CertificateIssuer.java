package io.wimbrel.protocol.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Issues certificates with the keys of a certificate authority. */
final class CertificateIssuer {
  private static final X500Name AUTHORITY_NAME = new X500Name("CN=Wimbrel cluster CA");
  private static final Duration VALIDITY = Duration.ofDays(3650);

  private final KeyPair authorityKeys;

  CertificateIssuer(KeyPair authorityKeys) {
    this.authorityKeys = authorityKeys;
  }

  static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  byte[] issueAuthorityCertificate() throws IOException, GeneralSecurityException {
    return signCertificate(
        createBuilder(AUTHORITY_NAME, authorityKeys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  byte[] issueNodeCertificate(PublicKey key, Collection<String> hostNames)
      throws IOException, GeneralSecurityException {
    GeneralName[] names =
        hostNames.stream()
            .map(name ->
                new GeneralName(
                    IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
            .toArray(GeneralName[]::new);
    return signCertificate(
        createBuilder(new X500Name("CN=Wimbrel node"), key)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
  }

  private X509v3CertificateBuilder createBuilder(X500Name subject, PublicKey key)
      throws IOException, GeneralSecurityException {
    // The validity starts a day early so that machines with a slow clock accept it.
    Instant start = Instant.now().minus(Duration.ofDays(1));
    var extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY_NAME,
            new BigInteger(1, Secrets.generateBytes(16)),
            Date.from(start),
            Date.from(start.plus(VALIDITY)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
  }

  private byte[] signCertificate(X509v3CertificateBuilder builder)
      throws IOException, GeneralSecurityException {
    try {
      return builder
          .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate()))
          .getEncoded();
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
