package io.wimbrel.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A machine can be revoked only if no other machine uses its key pair. */
class NodeCertificateTest {
  @Test
  @ExpectedToFail(
      value = "All trusted machines share one certificate, so none can be revoked",
      withExceptions = AssertionError.class)
  void certifiesASeparateKeyForEachMachine(@TempDir Path directory) throws Exception {
    List<String> hostNames = List.of("control-1.example", "control-2.example");

    Credentials.createCredentials(directory, hostNames);

    assertThat(readNodePublicKeys(directory).size())
        .as("distinct node keys certified for %s", hostNames)
        .isGreaterThanOrEqualTo(hostNames.size());
  }

  private static Set<PublicKey> readNodePublicKeys(Path directory)
      throws IOException, CertificateException {
    var factory = CertificateFactory.getInstance("X.509");
    Set<PublicKey> keys = new HashSet<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file).startsWith("-----BEGIN CERTIFICATE-----")) {
          try (InputStream input = Files.newInputStream(file)) {
            var certificate = (X509Certificate) factory.generateCertificate(input);
            if (certificate.getBasicConstraints() < 0) {
              keys.add(certificate.getPublicKey());
            }
          }
        }
      }
    }
    return keys;
  }
}
