package io.wimbrel.cli;

import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.testkit.cluster.PortRange;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS server on loopback, with one bucket. The program weed must be on the PATH. */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "wimbrel";

  private static final List<String> PORT_OPTIONS =
      List.of(
          "s3.port",
          "s3.port.grpc",
          "master.port",
          "master.port.grpc",
          "volume.port",
          "volume.port.grpc",
          "filer.port",
          "filer.port.grpc");

  private final PortRange ports = PortRange.reserveFreePorts(PORT_OPTIONS.size());
  private final String accessKeyId = Secrets.generateHex(10);
  private final String secretAccessKey = Secrets.generateHex(20);
  private final Process process;

  public S3Server(Path directory) throws IOException {
    Files.createDirectories(directory);
    Path identities = directory.resolve("identities.json");
    Files.writeString(
        identities,
        """
        {"identities": [{"name": "backup", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(accessKeyId, secretAccessKey));
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-dir=" + directory,
                "-s3.config=" + identities,
                "-s3.port.iceberg=0",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=100"));
    for (int index = 0; index < PORT_OPTIONS.size(); index++) {
      command.add("-" + PORT_OPTIONS.get(index) + "=" + (ports.getBasePort() + index));
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
  }

  public String getEndpoint() {
    return "http://127.0.0.1:" + ports.getBasePort();
  }

  /** Waits until the server stores objects. */
  public void createBucket() {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create(getEndpoint()))
            .region(Region.US_EAST_1)
            .forcePathStyle(true)
            .credentialsProvider(() -> AwsBasicCredentials.create(accessKeyId, secretAccessKey))
            .build()) {
      var retries = await().atMost(Duration.ofMinutes(2)).ignoreExceptions();
      retries.untilAsserted(() -> client.createBucket(request -> request.bucket(BUCKET)));
      retries.untilAsserted(() ->
          client.putObject(
              request -> request.bucket(BUCKET).key("other"), RequestBody.fromString("other")));
    }
  }

  public void writeKeyFile(Path credentialsDirectory) throws IOException {
    Json.writeFile(
        Files.createDirectories(credentialsDirectory).resolve("backup-s3.json"),
        Map.of("access_key_id", accessKeyId, "secret_access_key", secretAccessKey));
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }

  @Override
  public void close() throws InterruptedException {
    process.destroyForcibly().waitFor();
    ports.close();
  }
}
