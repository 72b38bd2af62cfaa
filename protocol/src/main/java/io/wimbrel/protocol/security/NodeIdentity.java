package io.wimbrel.protocol.security;

import io.wimbrel.protocol.node.Role;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * The subject of a node certificate: CN=name, OU=role.
 *
 * @param role null only for {@link #SHARED}
 */
public record NodeIdentity(String name, @Nullable Role role) {
  /** The certificate that all machines of an earlier release share. It has every role. */
  public static final NodeIdentity SHARED = new NodeIdentity("shared", null);

  /** The certificate in the directory of the authority. */
  static final NodeIdentity OPERATOR = new NodeIdentity("operator", Role.ADMIN);

  /** Throws unless name can be used in a certificate and as a file name. */
  public static void checkName(String name) {
    if (!name.matches("[A-Za-z0-9][\\w.:-]{0,63}")) {
      throw new IllegalArgumentException(
          "a node name must be a letter or digit and up to 63 letters, digits or characters of '_.:-', but was '%s'"
              .formatted(name));
    }
  }

  /** Throws if the handshake of session is incomplete. */
  public static NodeIdentity fromSession(SSLSession session) throws SSLPeerUnverifiedException {
    return fromCertificate((X509Certificate) session.getPeerCertificates()[0]);
  }

  static NodeIdentity fromCertificate(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    Map<String, String> attributes = new HashMap<>();
    try {
      new LdapName(subject)
          .getRdns()
          .forEach(
              attribute -> attributes.put(attribute.getType(), attribute.getValue().toString()));
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("invalid certificate subject " + subject, e);
    }
    String role = attributes.get("OU");
    return role == null
        ? SHARED
        : new NodeIdentity(
            Objects.requireNonNull(attributes.get("CN")),
            Role.valueOf(role.toUpperCase(Locale.ROOT)));
  }

  X500Principal toSubject() {
    return new X500Principal("CN=" + Rdn.escapeValue(name) + (role == null ? "" : ",OU=" + role));
  }

  public boolean hasRole(Role candidate) {
    return role == null || role == candidate;
  }

  @Override
  public String toString() {
    return role == null ? "the shared certificate" : role + " '" + name + "'";
  }
}
