package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.JavaCommands;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens data that earlier builds wrote, with nodes started by {@code wimbrel server}. Each archive
 * holds a configuration with a test master key, a metadata node's and a host process's directories,
 * a backup, and the saved files under expected/. Never regenerate one; add one per format change.
 */
@ParameterizedClass
@ValueSource(
    strings = {
      "cluster-0.1.0.zip",
      "cluster-shard-format-3.zip",
      "cluster-feature-level-1.zip",
      StoredDataIT.LEVEL_2_ARCHIVE
    })
class StoredDataIT {
  /** Its cluster had an outage whose hosts returned, and a key rotation. */
  static final String LEVEL_2_ARCHIVE = "cluster-feature-level-2.zip";

  // The stored Raft configuration and host records contain these addresses.
  private static final String METADATA_ADDRESS = "127.0.0.1:1731";
  private static final String FIRST_HOST_ADDRESS = "127.0.0.1:1740";
  private static final String GATEWAY_ADDRESS = "127.0.0.1:1732";
  private static final int PORT_COUNT = 41;
  private static final String OLDEST_BACKUP_TIME = "2027-01-08T05:34:45Z";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Parameter String archiveName;
  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();

  /** Waits for any concurrent run of this test, which needs the same ports. */
  @BeforeEach
  void reservePorts() {
    resources.addResource(
        TestPorts.awaitPorts(Endpoint.parse(METADATA_ADDRESS).port(), PORT_COUNT));
  }

  @BeforeEach
  void extractArchive() throws Exception {
    try (var archive =
            FileSystems.newFileSystem(Path.of(Resources.getResource(archiveName).toURI()));
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.skip(1).toList()) {
        Files.copy(entry, directory.resolve(entry.toString().substring(1)));
      }
    }
    Credentials.issueCertificates(directory.resolve("credentials"), List.of());
  }

  @AfterEach
  void stopServers() {
    resources.close();
  }

  @Test
  void readsEveryFileFromDataDirectories() throws IOException {
    assertAllFilesReadable("metadata");
  }

  @Test
  void readsEveryFileFromBackup() throws IOException {
    CommandResult.runCommand(
            List.of(
                "metadata",
                "restore",
                "--json",
                getConfigOption(),
                getDataOption("restored"),
                "--stopped-at=" + OLDEST_BACKUP_TIME))
        .parseJson();
    assertAllFilesReadable("restored");
  }

  @Test
  void refusesHostsWhenStartedEmptyWithoutRestore() throws IOException {
    startMetadataNode("empty");
    CommandResult.runCommand(
            List.of(
                "host",
                "import",
                directory.resolve("host/hosts.csv").toString(),
                getConfigOption()))
        .assertFailure(1, "wimbrel metadata restore");
  }

  private void assertAllFilesReadable(String metadataDirectory) throws IOException {
    startServer(
        "host", "Serving", "--address", FIRST_HOST_ADDRESS, "--count=32", getDataOption("host"));
    startMetadataNode(metadataDirectory);
    startServer("gateway", "is running", "--address", GATEWAY_ADDRESS, getConfigOption());
    var client =
        resources.addResource(
            new ClusterClient(ConfigFiles.readConfig(directory.resolve("wimbrel.json"))));
    var bucket =
        new BucketClient(
            resources.addResource(BucketClient.createHttpClient(client.getContext().credentials())),
            URI.create("http://" + GATEWAY_ADDRESS),
            client.refreshSnapshot().findSubscriber("archive"));
    assertFilesIntact(bucket, client);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> client.refreshSnapshot().getFeatureLevel() == FeatureLevels.getSupportedLevel());
    assertFilesIntact(bucket, client);
    if (archiveName.equals(LEVEL_2_ARCHIVE)) {
      assertThat(runQuery("status").get("surplus_pieces").asLong()).isPositive();
      assertThat(runQuery("incidents")).anyMatch(incident -> incident.get("hosts").size() == 16);
      assertThat(runQuery("actions").toString()).contains("subscriber rotate-key archive");
    }
  }

  private JsonNode runQuery(String command) {
    return CommandResult.runCommand(List.of(command, "--json", getConfigOption())).parseJson();
  }

  private void assertFilesIntact(BucketClient bucket, ClusterClient client) throws IOException {
    Path expectedDirectory = directory.resolve("expected");
    try (Stream<Path> paths = Files.walk(expectedDirectory)) {
      assertThat(paths.filter(Files::isRegularFile))
          .hasSizeGreaterThanOrEqualTo(4)
          .allSatisfy(file ->
              assertThat(file)
                  .hasBinaryContent(
                      bucket.getObject(expectedDirectory.relativize(file).toString())));
    }
    assertThat(bucket.readObject("deleted", _ -> {})).isFalse();
    assertThat(client.countMismatches()).isZero();
  }

  private void startMetadataNode(String dataDirectory) throws IOException {
    startServer(
        "metadata",
        "is running",
        "--address",
        METADATA_ADDRESS,
        getConfigOption(),
        getDataOption(dataDirectory));
  }

  private void startServer(String role, String readyText, String... options) throws IOException {
    Path logFile = directory.resolve(role + ".log");
    Process process =
        JavaCommands.createCommand(
                List.of("-Xmx2g"),
                Main.class.getName(),
                Stream.concat(Stream.of("server", role), Stream.of(options)).toList())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    resources.<AutoCloseable>addResource(() -> process.destroyForcibly().waitFor());
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(logFile).content().contains(readyText));
  }

  private String getConfigOption() {
    return "--config=" + directory.resolve("wimbrel.json");
  }

  private String getDataOption(String name) {
    return "--data-dir=" + directory.resolve(name);
  }
}
