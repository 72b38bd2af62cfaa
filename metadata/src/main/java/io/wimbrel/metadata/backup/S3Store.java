package io.wimbrel.metadata.backup;

import com.google.common.base.CharMatcher;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.security.CredentialBundles;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * Stores objects below a prefix of an S3 bucket. The endpoint and the key come only from the
 * cluster's files, never from the environment, a profile or an instance's metadata service.
 */
final class S3Store implements BackupStore {

  /** S3 allows 10,000 parts, so an object has at most 312 GiB. */
  static final int PART_BYTES = 32 << 20;

  private static final int MAX_DRAINED_BYTES = 1 << 20;
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);

  record AccessKey(String accessKeyId, String secretAccessKey) {}

  private final String bucket;
  private final String prefix;
  private final S3Client client;

  S3Store(String location, ClusterConfig config) {
    ClusterConfig.checkS3Location(location, config.backupS3Endpoint());
    String[] parts = location.substring(ClusterConfig.S3_SCHEME.length()).split("/", 2);
    String path = parts.length == 1 ? "" : CharMatcher.is('/').trimFrom(parts[1]);
    bucket = parts[0];
    prefix = path.isEmpty() ? "" : path + "/";
    client = createClient(config);
  }

  static S3Client createClient(ClusterConfig config) {
    Path keyFile = Path.of(config.credentialsDirectory(), CredentialBundles.BACKUP_KEY_FILE);
    return S3Client.builder()
        .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
        .endpointOverride(URI.create(config.backupS3Endpoint()))
        .region(Region.of(config.backupS3Region()))
        .forcePathStyle(true)
        .credentialsProvider(() -> readAccessKey(keyFile))
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            options -> options.defaultProfileFile(ProfileFile.aggregator().build()))
        // Many servers lack the trailing checksums, and every record is authenticated.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .build();
  }

  /** Runs for each request, so that the key can be replaced without a restart. */
  private static AwsBasicCredentials readAccessKey(Path keyFile) {
    AccessKey key = Json.readFile(keyFile, AccessKey.class);
    return AwsBasicCredentials.create(key.accessKeyId(), key.secretAccessKey());
  }

  @Override
  public String getLocation() {
    return ClusterConfig.S3_SCHEME + bucket + "/" + prefix;
  }

  @Override
  public void writeObject(String name, ContentWriter writer) throws IOException {
    try (var upload = new Upload(prefix + name)) {
      writer.writeContent(upload);
      upload.completeUpload();
    }
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    var body = callServer(s3 -> s3.getObject(request -> request.bucket(bucket).key(prefix + name)));
    // Closing the body would download the rest of it.
    return body.response().contentLength() <= MAX_DRAINED_BYTES
        ? body
        : new FilterInputStream(body) {
          @Override
          public void close() {
            body.abort();
          }
        };
  }

  @Override
  public List<String> listObjects(String directory) throws IOException {
    return callServer(s3 ->
        s3
            .listObjectsV2Paginator(
                request -> request.bucket(bucket).prefix(prefix + directory).delimiter("/"))
            .contents()
            .stream()
            .map(object -> object.key().substring(prefix.length()))
            .sorted()
            .toList());
  }

  @Override
  public void deleteObject(String name) throws IOException {
    callServer(s3 -> s3.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public Optional<String> findFingerprint(String name) throws IOException {
    return callServer(s3 -> {
      try {
        var object = s3.headObject(request -> request.bucket(bucket).key(prefix + name));
        return Optional.of(getLocation() + object.eTag() + "@" + object.lastModified());
      } catch (NoSuchKeyException _) {
        return Optional.empty();
      }
    });
  }

  @Override
  public void close() {
    client.close();
  }

  private <T> T callServer(Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client);
    } catch (SdkException e) {
      throw new IOException("a request for " + getLocation() + " failed: " + e.getMessage(), e);
    }
  }

  /** Buffers one part. Closing it before its completion discards the uploaded parts. */
  private final class Upload extends OutputStream {
    private final String key;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final List<CompletedPart> parts = new ArrayList<>();
    private @Nullable String uploadId;

    Upload(String key) {
      this.key = key;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      // Some servers require equal sizes for all parts but the last.
      int fittingLength = Math.min(length, PART_BYTES - buffer.size());
      buffer.write(bytes, offset, fittingLength);
      if (fittingLength < length) {
        uploadPart();
        write(bytes, offset + fittingLength, length - fittingLength);
      }
    }

    private void uploadPart() throws IOException {
      if (uploadId == null) {
        uploadId =
            callServer(s3 -> s3.createMultipartUpload(request -> request.bucket(bucket).key(key)))
                .uploadId();
      }
      int partNumber = parts.size() + 1;
      var response =
          callServer(s3 ->
              s3.uploadPart(
                  request ->
                      request.bucket(bucket).key(key).uploadId(uploadId).partNumber(partNumber),
                  takeBody()));
      parts.add(CompletedPart.builder().partNumber(partNumber).eTag(response.eTag()).build());
    }

    private RequestBody takeBody() {
      RequestBody body = RequestBody.fromBytes(buffer.toByteArray());
      buffer.reset();
      return body;
    }

    void completeUpload() throws IOException {
      if (uploadId == null) {
        callServer(s3 -> s3.putObject(request -> request.bucket(bucket).key(key), takeBody()));
        return;
      }
      uploadPart();
      callServer(s3 ->
          s3.completeMultipartUpload(request ->
              request
                  .bucket(bucket)
                  .key(key)
                  .uploadId(uploadId)
                  .multipartUpload(upload -> upload.parts(parts))));
      uploadId = null;
    }

    @Override
    public void close() throws IOException {
      if (uploadId != null) {
        callServer(s3 ->
            s3.abortMultipartUpload(request -> request.bucket(bucket).key(key).uploadId(uploadId)));
      }
    }
  }
}
