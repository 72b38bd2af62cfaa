package io.wimbrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.security.Credentials;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateReloaderTest {
  @TempDir private Path directory;
  private Credentials oldIssuer;
  private Credentials newIssuer;

  @BeforeEach
  void issueCertificates() {
    oldIssuer = Credentials.createCredentials(directory.resolve("old"), List.of());
    newIssuer = Credentials.createCredentials(directory.resolve("new"), List.of());
  }

  @Test
  void switchesOnceBothFilesAreReplacedAndKeepsConnections() throws Exception {
    CertificateReloader reloader = createReloader("old/node.pem", "old/node-key.pem");
    try (var gateway = new GatewayFixture(640, 1 << 20, reloader.getSslContext());
        HttpClient oldClient = createClient(oldIssuer);
        HttpClient newClient = createClient(newIssuer)) {
      replaceFile("node.pem");
      reloader.reloadCertificate(gateway.server);
      assertReady(oldClient, gateway);
      assertThatThrownBy(() -> assertReady(newClient, gateway))
          .isInstanceOf(SSLHandshakeException.class);

      replaceFile("node-key.pem");
      reloader.reloadCertificate(gateway.server);
      assertReady(newClient, gateway);
      // This client distrusts the new certificate, so it succeeds only on its open connection.
      assertReady(oldClient, gateway);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "old/node.pem, new/node-key.pem, does not belong to the first certificate",
    "old/node.pem, old/node.pem, contains no unencrypted PEM private key",
    "missing.pem, old/node-key.pem, NoSuchFileException"
  })
  void namesCauseOfUnusableFiles(String certificateFile, String keyFile, String expectedMessage) {
    assertThatThrownBy(() -> createReloader(certificateFile, keyFile))
        .hasMessageContainingAll(certificateFile, keyFile, expectedMessage);
  }

  private CertificateReloader createReloader(String certificateFile, String keyFile) {
    return new CertificateReloader(directory.resolve(certificateFile), directory.resolve(keyFile));
  }

  /** Saves the file as a Windows editor would. */
  private void replaceFile(String name) throws IOException {
    String text = Files.readString(directory.resolve("new", name));
    Files.writeString(directory.resolve("old", name), "\uFEFF" + text.replace("\n", "\r\n"));
  }

  private static HttpClient createClient(Credentials issuer) {
    return HttpClient.newBuilder().sslContext(issuer.createSslContext()).build();
  }

  private static void assertReady(HttpClient client, GatewayFixture gateway) throws Exception {
    var request = HttpRequest.newBuilder(gateway.endpoint.resolve("/-/ready")).build();
    assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
        .isEqualTo("ready\n");
  }
}
