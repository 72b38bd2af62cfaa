package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.BearerToken;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.security.NodeIdentity;
import io.wimbrel.protocol.security.SharedCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class NodeCommandTest {
  @TempDir Path directory;
  private Path credentials;

  @BeforeEach
  void createCluster() throws IOException {
    CommandResult.runCommand(
            List.of(
                "init",
                "--output-dir=" + directory,
                "--metadata-nodes=127.0.0.1:1",
                "--public-names=s3.example"))
        .assertSuccess();
    credentials = directory.resolve("credentials");
    Files.writeString(credentials.resolve("backup-s3.json"), "{}");
  }

  @ParameterizedTest
  @EnumSource(names = {"METADATA", "SCHEDULER", "WORKER", "GATEWAY"})
  void givesEachRoleOnlyWhatItNeeds(Role role) throws Exception {
    Path bundle = issueBundle("node-1", role);

    List<String> files =
        DurableFiles.listDirectory(bundle).stream().map(file -> file.getFileName() + "").toList();
    assertThat(files).doesNotContain("ca-key.pem", "admin.token", "provisioning.token", "issued");
    assertThat(files.contains("master.key")).isEqualTo(role == Role.METADATA);
    assertThat(files.contains("backup-s3.json")).isEqualTo(role == Role.METADATA);
    assertThat(
            readCertificate(bundle).getSubjectAlternativeNames().toString().contains("s3.example"))
        .isEqualTo(role == Role.GATEWAY);
    Credentials loaded = Credentials.loadCredentials(bundle, role, "unused");
    assertThat(loaded.getTls().getIdentity()).isEqualTo(new NodeIdentity("node-1", role));
    assertThat(BearerToken.ADMIN.isValid(bundle, BearerToken.ADMIN.readToken(credentials)))
        .isTrue();
    assertThat(
            BearerToken.ADMIN.isValid(
                bundle, Files.readString(bundle.resolve("admin.token.sha256")).strip()))
        .isFalse();
  }

  @Test
  void certifiesASeparateKeyForEachNode() throws Exception {
    assertThat(readCertificate(issueBundle("worker-1", Role.WORKER)).getPublicKey())
        .isNotEqualTo(readCertificate(issueBundle("worker-2", Role.WORKER)).getPublicKey());
    assertThat(runNodeCommand("list", "--json").parseJson().findValuesAsString("name"))
        .containsExactly("operator", "worker-1", "worker-2");
  }

  @Test
  void refusesToStartOtherRoleWithBundle() {
    Path bundle = issueBundle("worker-1", Role.WORKER);

    assertThatThrownBy(() -> Credentials.loadCredentials(bundle, Role.METADATA, "unused"))
        .hasMessageContaining("worker 'worker-1', but this process needs the role metadata");
  }

  @ParameterizedTest
  @CsvSource({
    "worker-1, worker, new, 'reserved, issued or revoked'",
    "shared, worker, new, 'reserved, issued or revoked'",
    "operator, worker, new, 'reserved, issued or revoked'",
    "../worker, worker, new, a node name must be",
    "host-1, host, new, a host must not receive credentials",
    "worker-2, worker, worker-1, must be empty",
    "worker-2, worker, credentials, must be empty"
  })
  void rejectsInvalidIssue(String name, String role, String output, String expectedMessage) {
    issueBundle("worker-1", Role.WORKER);

    runNodeCommand("issue", name, "--role=" + role, "--output-dir=" + directory.resolve(output))
        .assertFailure(2, expectedMessage);

    assertThat(directory.resolve("new")).doesNotExist();
  }

  @Test
  void savesNoRevocationThatNoNodeConfirmed() {
    issueBundle("worker-1", Role.WORKER);

    runNodeCommand("revoke", "worker-1").assertFailure(1, "they are unreachable");

    assertThat(runNodeCommand("list").output()).doesNotContain("revoked");
  }

  @Test
  void addsAuthorityBesideThatOfSharedCertificate() throws Exception {
    runNodeCommand("create-authority").assertFailure(2, "already exists");
    SharedCredentials.writeSharedCertificate(credentials, credentials);
    Files.delete(credentials.resolve("ca-key.pem"));
    String expectedFirstAuthority = Files.readString(credentials.resolve("ca.pem"));
    runNodeCommand("issue", "worker-1", "--role=worker").assertFailure(2, "create-authority");

    runNodeCommand("create-authority").assertSuccess();

    // Earlier builds read only the first certificate.
    assertThat(credentials.resolve("ca.pem")).content().startsWith(expectedFirstAuthority);
    Path bundle = issueBundle("worker-1", Role.WORKER);
    requireTrust(bundle, credentials);
    requireTrust(credentials, bundle);
    runNodeCommand("revoke", "shared").assertFailure(2, "this command's own certificate");
    runNodeCommand("issue", "operator", "--role=admin", "--output-dir=" + credentials)
        .assertSuccess();
    assertThat(Credentials.loadCredentials(credentials).getTls().getIdentity())
        .isEqualTo(new NodeIdentity("operator", Role.ADMIN));
    runNodeCommand("revoke", "shared").assertFailure(1, "no majority of running voters");
  }

  private static void requireTrust(Path serverDirectory, Path clientDirectory) throws Exception {
    var trustManager =
        (X509TrustManager)
            Credentials.loadCredentials(serverDirectory).getTls().getTrustManagers()[0];
    trustManager.checkClientTrusted(new X509Certificate[] {readCertificate(clientDirectory)}, "EC");
  }

  private static X509Certificate readCertificate(Path bundle) throws Exception {
    try (InputStream input = Files.newInputStream(bundle.resolve("node.pem"))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  private Path issueBundle(String name, Role role) {
    Path bundle = directory.resolve(name);
    runNodeCommand("issue", name, "--role=" + role, "--output-dir=" + bundle).assertSuccess();
    return bundle;
  }

  private CommandResult runNodeCommand(String... arguments) {
    return CommandResult.runCommand(
        Stream.of(
                List.of("node"),
                List.of(arguments),
                List.of("--config=" + directory.resolve("wimbrel.json")))
            .flatMap(List::stream)
            .toList());
  }
}
