package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.cluster.OwnedBucket;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.security.BearerToken;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.S3Exception;
import tools.jackson.databind.JsonNode;

/**
 * The life of a subscriber with several keys and buckets, through the admin API and the commands.
 */
class ProvisioningIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;
  @AutoClose private final HttpClient httpClient = HttpClient.newHttpClient();
  @AutoClose private S3Client owner;

  @Test
  void provisionsRestrictsReportsAndDeletesSubscriber() throws Exception {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions().withShortLifetime().withHostCount(30));
    createSubscribers();
    createBuckets();
    assertAppendKeyReplacesNothing();
    assertStateAndQuotaApply();
    assertReportsNameBucketsAndSubscriber();
    deleteBucketsAndSubscriber();
  }

  private void createSubscribers() throws Exception {
    String body = "{'name': 'acme'}";
    assertThat(sendRequest(BearerToken.ADMIN.getFileName(), "POST", "", body).statusCode())
        .isEqualTo(403);
    owner = createClient(callApi("POST", "", body));
    assertApiError(409, "already exists", "POST", "", body);
    assertApiError(400, "unknown key 'quota'", "POST", "", "{'name': 'other', 'quota': 1}");
    assertApiError(400, "not JSON", "POST", "", "name=other");
    assertApiError(400, "[read, append, full], but was '2'", "POST", "/acme/keys", "{'access': 2}");
    assertApiError(404, "does not exist", "GET", "/other", "");

    JsonNode batch = callApi("POST", "", "[{'name': 'other', 'quota_bytes': 5}, {'name': 'acme'}]");

    assertThat(batch.at("/0/secret_access_key").asString()).isNotEmpty();
    assertThat(batch.at("/1/error").asString()).contains("already exists");
    assertThat(callApi("GET", "/other", "").get("quota_bytes").asLong()).isEqualTo(5);
  }

  private void createBuckets() {
    for (String bucket : List.of("photos", "mail")) {
      owner.createBucket(request -> request.bucket(bucket));
      putObject(owner, bucket, "a");
      putObject(owner, bucket, "b");
    }
    assertThat(owner.listBuckets().buckets())
        .map(Bucket::name)
        .containsExactly("acme", "mail", "photos");
    assertS3Error(
        "BucketAlreadyExists", () -> owner.createBucket(request -> request.bucket("other")));
    assertS3Error("BucketNotEmpty", () -> owner.deleteBucket(request -> request.bucket("mail")));
  }

  private void assertAppendKeyReplacesNothing() throws Exception {
    JsonNode key = queryJson("subscriber key create acme --access append --bucket photos");
    try (S3Client appender = createClient(key)) {
      putObject(appender, "photos", "c");
      assertS3Error("AccessDenied", () -> putObject(appender, "photos", "c"));
      assertS3Error("AccessDenied", () -> putObject(appender, "mail", "c"));
      for (String sourceKey : List.of("a", "c")) {
        assertS3Error(
            "AccessDenied",
            () ->
                appender.copyObject(request ->
                    request
                        .sourceBucket("photos")
                        .sourceKey(sourceKey)
                        .destinationBucket("photos")
                        .destinationKey("a")
                        .metadataDirective("REPLACE")));
      }
      assertThat(callApi("GET", "/acme/keys", ""))
          .hasSize(2)
          .isEqualTo(queryJson("subscriber key list acme"));

      callApi("DELETE", "/acme/keys/" + key.get("access_key_id").asString(), "");

      awaitS3Result("InvalidAccessKeyId", appender::listBuckets);
    }
  }

  private void assertStateAndQuotaApply() throws Exception {
    Runnable overwrite = () -> putObject(owner, "mail", "a");
    queryJson("subscriber update acme --state read_only");
    awaitS3Result("AccessDenied", overwrite);
    callApi("PATCH", "/acme", "{'state': 'active', 'quota_bytes': 1}");
    awaitS3Result("QuotaExceeded", () -> putObject(owner, "acme", "a"));
    assertThat(callApi("PATCH", "/acme", "{'quota_bytes': null}").get("quota_bytes").isNull())
        .isTrue();
    awaitS3Result("", () -> putObject(owner, "acme", "a"));
  }

  private void assertReportsNameBucketsAndSubscriber() {
    JsonNode file = queryJson("health photos").at("/children/0");
    assertThat(file.get("path").asString()).startsWith("photos/");
    assertThat(file.get("subscriber").asString()).isEqualTo("acme");
    // An empty file has no chunk, so this bucket is not affected.
    owner.putObject(request -> request.bucket("acme").key("a"), RequestBody.empty());
    List<Integer> hostIds = IntStream.rangeClosed(1, 22).boxed().toList();
    cluster.getHosts().injectFault(hostIds, HostFault.Action.OFFLINE);
    Waits.waitUntil(
        "five files are unavailable",
        TIMEOUT,
        () -> queryJson("loss").get("unavailable_files").asInt() == 5);

    assertThat(queryJson("loss").get("subscribers"))
        .map(row -> row.get("name").asString() + " " + row.get("files"))
        .containsExactly("acme 6");
    List<String> rows = new ArrayList<>();
    String next = "";
    do {
      JsonNode page =
          queryJson(
              "loss --subscriber acme --limit 2" + (next.isEmpty() ? "" : " --after " + next));
      page.get("files")
          .forEach(
              row -> rows.add(row.get("subscriber").asString() + " " + row.get("path").asString()));
      next = page.get("next").asString();
    } while (!next.isEmpty());
    assertThat(rows)
        .containsExactly(
            "acme photos/a", "acme photos/b", "acme photos/c", "acme mail/a", "acme mail/b");
  }

  private void deleteBucketsAndSubscriber() throws Exception {
    deleteObjects("mail");
    assertApiError(409, "not empty", "DELETE", "/acme", "");
    owner.createMultipartUpload(request -> request.bucket("mail").key("open"));
    owner.deleteBucket(request -> request.bucket("mail"));
    assertS3Error("NoSuchBucket", () -> owner.listObjects(request -> request.bucket("mail")));
    deleteObjects("photos");
    deleteObjects("acme");
    // As after an interrupted deletion, the record names a bucket that its shard has closed.
    var access = new ClusterAccess(cluster.getClient().getContext());
    OwnedBucket photos = access.fetchBucket("photos");
    access.callShard(
        photos.getShardId(),
        NamespaceServiceGrpc.getCloseSubscriberMethod(),
        ClusterAccess.createHeader(photos));
    assertS3Error("NoSuchBucket", () -> owner.listObjects(request -> request.bucket("photos")));
    assertS3Error("NoSuchBucket", () -> deleteObjects("photos"));

    callApi("DELETE", "/acme", "");

    queryJson("subscriber create photos");
    assertThat(queryJson("fsck").get("mismatch_count").asInt()).isZero();
  }

  private void deleteObjects(String bucket) {
    for (String key : List.of("a", "b", "c")) {
      owner.deleteObject(request -> request.bucket(bucket).key(key));
    }
  }

  private static void putObject(S3Client client, String bucket, String key) {
    client.putObject(request -> request.bucket(bucket).key(key), RequestBody.fromString("text"));
  }

  private static void assertS3Error(String expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            error -> assertThat(error.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
  }

  /** A gateway learns of a change asynchronously. An empty expectedCode stands for success. */
  private static void awaitS3Result(String expectedCode, Runnable call) {
    Waits.waitUntil(
        "the result is '" + expectedCode + "'",
        TIMEOUT,
        () -> {
          try {
            call.run();
            return expectedCode.isEmpty();
          } catch (S3Exception e) {
            return expectedCode.equals(e.awsErrorDetails().errorCode());
          }
        });
  }

  private S3Client createClient(JsonNode keyPair) {
    return S3Client.builder()
        .endpointOverride(cluster.listGatewayUris().getFirst())
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    keyPair.get("access_key_id").asString(),
                    keyPair.get("secret_access_key").asString())))
        .build();
  }

  private JsonNode callApi(String method, String path, String body) throws Exception {
    var response = sendRequest(BearerToken.PROVISIONING.getFileName(), method, path, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }

  private void assertApiError(
      int expectedStatus, String expectedText, String method, String path, String body)
      throws Exception {
    var response = sendRequest(BearerToken.PROVISIONING.getFileName(), method, path, body);
    assertThat(response.body()).contains(expectedText);
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
  }

  /** body is JSON with single quotes. */
  private HttpResponse<String> sendRequest(
      String tokenFile, String method, String path, String body)
      throws IOException, InterruptedException {
    String token =
        Files.readString(
            Path.of(cluster.getClient().getConfig().credentialsDirectory(), tokenFile));
    var request =
        HttpRequest.newBuilder(cluster.getAdminUri().resolve("/api/v1/subscribers" + path))
            .header("Authorization", "Bearer " + token.strip())
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private JsonNode queryJson(String command) {
    return CommandResult.runOnCluster(cluster, (Object[]) (command + " --json").split(" "))
        .parseJson();
  }
}
