package io.wimbrel.protocol.security;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.v1.Revocation;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Signs node certificates and revocations. Its certificate is the last of CERTIFICATE_FILE; any
 * before it belongs to an earlier authority that the nodes also trust.
 */
public final class CertificateAuthority {
  public static final String CERTIFICATE_FILE = "ca.pem";
  public static final String KEY_FILE = "ca-key.pem";
  static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final Duration VALIDITY = Duration.ofDays(3650);

  private final List<X509Certificate> certificates;
  private final PrivateKey privateKey;

  private CertificateAuthority(List<X509Certificate> certificates, PrivateKey privateKey) {
    this.certificates = certificates;
    this.privateKey = privateKey;
  }

  public static boolean existsIn(Path directory) {
    return DurableFiles.exists(directory.resolve(KEY_FILE))
        && DurableFiles.exists(directory.resolve(CERTIFICATE_FILE));
  }

  /** Generates an authority, and appends its certificate to those that directory has. */
  public static CertificateAuthority createAuthority(Path directory) {
    if (existsIn(directory)) {
      throw new IllegalArgumentException(directory.resolve(KEY_FILE) + " already exists");
    }
    Path certificateFile = directory.resolve(CERTIFICATE_FILE);
    try {
      List<X509Certificate> certificates = new ArrayList<>();
      if (DurableFiles.exists(certificateFile)) {
        certificates.addAll(PemFiles.readCertificates(certificateFile));
      }
      KeyPair keys = generateKeyPair();
      // TLS libraries look an issuer up by its name, which must therefore be unique.
      var name = new X500Principal("CN=Wimbrel cluster CA " + Secrets.generateHex(4));
      certificates.add(
          signCertificate(
              createBuilder(name, keys.getPublic(), name, keys.getPublic())
                  .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                  .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
              keys.getPrivate()));
      PemFiles.writeCertificates(certificateFile, certificates);
      PemFiles.writePrivateKey(directory.resolve(KEY_FILE), keys.getPrivate());
      return new CertificateAuthority(certificates, keys.getPrivate());
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot create an authority in " + directory + ": " + e, e);
    }
  }

  public static CertificateAuthority openAuthority(Path directory) {
    if (!existsIn(directory)) {
      throw new IllegalArgumentException(
          "%s lacks %s or %s; use the operator's credentials, or, if an earlier release created the cluster, run 'wimbrel node create-authority'"
              .formatted(directory, KEY_FILE, CERTIFICATE_FILE));
    }
    try {
      var authority =
          new CertificateAuthority(
              PemFiles.readCertificates(directory.resolve(CERTIFICATE_FILE)),
              PemFiles.readPrivateKey(directory.resolve(KEY_FILE)));
      // No node can have the empty name.
      if (!RevocationSet.isSignedBy(authority.signRevocation(""), authority.getCertificate())) {
        throw new GeneralSecurityException(
            KEY_FILE + " does not belong to the last certificate in " + CERTIFICATE_FILE);
      }
      return authority;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot use the authority in " + directory + ": " + e, e);
    }
  }

  /** Certifies a new key pair for hostNames, the cluster's host name and the loopback address. */
  TlsCredentials issueCredentials(NodeIdentity identity, Collection<String> hostNames)
      throws IOException, GeneralSecurityException {
    GeneralName[] names =
        Stream.concat(
                hostNames.stream(),
                Stream.of(TlsCredentials.CLUSTER_HOST_NAME, "localhost", "127.0.0.1"))
            .distinct()
            .map(name ->
                new GeneralName(
                    IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
            .toArray(GeneralName[]::new);
    KeyPair keys = generateKeyPair();
    X509v3CertificateBuilder builder =
        createBuilder(
                getCertificate().getSubjectX500Principal(),
                getCertificate().getPublicKey(),
                identity.toSubject(),
                keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    return new TlsCredentials(
        signCertificate(builder, privateKey), keys.getPrivate(), certificates);
  }

  public Revocation signRevocation(String name) {
    return RevocationSet.signRevocation(name, privateKey);
  }

  private X509Certificate getCertificate() {
    return certificates.getLast();
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, PublicKey issuerKey, X500Principal subject, PublicKey subjectKey)
      throws IOException, GeneralSecurityException {
    // The validity starts a day early so that machines with a slow clock accept it.
    Instant start = Instant.now().minus(Duration.ofDays(1));
    var extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(1, Secrets.generateBytes(16)),
            Date.from(start),
            Date.from(start.plus(VALIDITY)),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKey));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
