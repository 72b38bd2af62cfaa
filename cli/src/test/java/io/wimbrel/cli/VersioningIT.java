package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Uses versions, locks and lifecycle rules on a real cluster. Each test has a new subscriber. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class VersioningIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  private final String bucket = "bucket-" + UUID.randomUUID();
  private final Subscriber subscriber = cluster.getClient().createSubscriber(bucket);

  @AutoClose
  private final S3Client client =
      AwsSdkIT.configureClient(S3Client.builder(), cluster, subscriber).build();

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions()
                .withShortLifetime()
                .withHostCount(40)
                .withProcessCount(Role.SCHEDULER, 1)
                .withProcessCount(Role.WORKER, 1)
                .withConfig("lifecycle_day_s", 2));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void servesCopiesAndDeletesVersions() {
    putText("a", "unversioned");
    enableVersioning();
    String secondId = putText("a", "second");
    CopyObjectResponse metadataCopy =
        client.copyObject(request ->
            request
                .sourceBucket(bucket)
                .sourceKey("a")
                .destinationBucket(bucket)
                .destinationKey("a")
                .metadataDirective("REPLACE")
                .contentType("text/new"));
    String metadataId = listVersionIds().getFirst();
    assertCopyHeader(metadataCopy, metadataCopy.versionId(), metadataId);
    String markerId = client.deleteObject(request -> request.bucket(bucket).key("a")).versionId();

    assertThat(listVersionIds()).containsExactly(metadataId, secondId, "null");
    assertThat(headVersion(secondId).contentType()).isNotEqualTo("text/new");
    assertThat(client.listObjectsV2(request -> request.bucket(bucket)).contents()).isEmpty();
    assertS3Error("NoSuchKey", () -> getText("a", null));
    assertS3Error("MethodNotAllowed", () -> getText("a", markerId));
    assertS3Error("NoSuchVersion", () -> getText("b", secondId));
    assertS3Error("InvalidArgument", () -> getText("a", "3"));
    CopyObjectResponse revertingCopy =
        client.copyObject(request ->
            request
                .sourceBucket(bucket)
                .sourceKey("a")
                .sourceVersionId("null")
                .destinationBucket(bucket)
                .destinationKey("a"));
    assertCopyHeader(revertingCopy, revertingCopy.copySourceVersionId(), "null");
    assertThat(getText("a", null)).isEqualTo("unversioned");

    DeleteObjectsResponse response =
        client.deleteObjects(request ->
            request
                .bucket(bucket)
                .delete(delete ->
                    delete.objects(
                        ObjectIdentifier.builder()
                            .key("a")
                            .versionId(secondId)
                            .eTag("other")
                            .build(),
                        ObjectIdentifier.builder().key("a").versionId(metadataId).size(6L).build(),
                        ObjectIdentifier.builder().key("a").versionId("null").size(6L).build())));
    assertThat(response.errors())
        .extracting(S3Error::code)
        .containsExactly("PreconditionFailed", "PreconditionFailed");
    assertThat(listVersionIds()).contains(secondId, "null").doesNotContain(metadataId);
  }

  @Test
  void everyConcurrentWriteLeavesItsVersion() {
    enableVersioning();
    List<CompletableFuture<String>> writes =
        IntStream.range(0, 40)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () -> putText("a", "text " + index), Thread::startVirtualThread))
            .toList();

    for (int index = 0; index < writes.size(); index++) {
      assertThat(getText("a", writes.get(index).join())).isEqualTo("text " + index);
    }
  }

  /** Runs last, because its downtime delays the lifecycle rules of the shards. */
  @Test
  @Order(Integer.MAX_VALUE)
  void noncurrentVersionAndItsRetentionSurviveRepairCollectionAndRestore() {
    client.createBucket(request -> request.bucket(bucket).objectLockEnabledForBucket(true));
    Instant retainUntil = Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
    String id =
        client
            .putObject(
                request ->
                    request
                        .bucket(bucket)
                        .key("a")
                        .objectLockMode("COMPLIANCE")
                        .objectLockRetainUntilDate(retainUntil),
                RequestBody.fromString("locked"))
            .versionId();
    client.deleteObject(request -> request.bucket(bucket).key("a"));
    String path = "a?versionId=" + id;
    List<Integer> lostHostIds = listHostIds(path).subList(0, 8);

    cluster.getHosts().injectFault(lostHostIds, HostFault.Action.OFFLINE);
    await()
        .atMost(TIMEOUT)
        .until(() ->
            cluster.getClient().hasAppliedOutage(lostHostIds)
                && cluster.getClient().getPathHealth(subscriber, path).getEntry().getHealth() > 22);
    cluster.getHosts().injectFault(lostHostIds, HostFault.Action.CLEAR);
    cluster.getHosts().awaitOnline();
    runCommand("gc", "--grace-s", 0).assertSuccess();
    assertThat(getText("a", id)).isEqualTo("locked");
    restoreMetadata();

    assertS3Error(
        "AccessDenied",
        () ->
            client.deleteObject(request ->
                request.bucket(bucket).key("a").versionId(id).bypassGovernanceRetention(true)));
    assertS3Error("BucketNotEmpty", () -> client.deleteBucket(request -> request.bucket(bucket)));
    client.createBucket(request -> request.bucket(bucket + "-empty"));
    runCommand("subscriber", "delete", bucket).assertFailure(1, "not empty");
    assertThat(client.listBuckets().buckets()).hasSize(2);
    assertThat(headVersion(id).objectLockRetainUntilDate()).isEqualTo(retainUntil);
    assertThat(getText("a", id)).isEqualTo("locked");
    String laterId = putText("a", "later");
    assertThat(listVersionIds()).containsExactly(laterId, id);
    assertThat(cluster.getClient().countMismatches()).isZero();
  }

  private List<Integer> listHostIds(String path) {
    return cluster
        .getClient()
        .getPathHealth(subscriber, path)
        .getChunks(0)
        .getRecord()
        .getHostIdsList()
        .stream()
        .filter(hostId -> hostId != 0)
        .toList();
  }

  private void restoreMetadata() {
    runCommand("metadata", "backup").assertSuccess();
    List<NodeSpec> nodes = cluster.getProcesses().listNodes(Role.METADATA);
    cluster.getProcesses().killNodes(nodes);
    nodes.forEach(cluster.getProcesses()::eraseDisk);
    runCommand(
            "metadata",
            "restore",
            "--data-dir",
            cluster.getLayout().getDataDirectory(nodes.getFirst().name()))
        .assertSuccess();
    cluster.getProcesses().startNodes(nodes);
    runCommand("metadata", "status", "--wait-s", TIMEOUT.toSeconds()).assertSuccess();
  }

  @Test
  void lifecycleRuleRemovesVersionOnceItsLockHasEnded() {
    client.createBucket(request -> request.bucket(bucket).objectLockEnabledForBucket(true));
    String heldId =
        client
            .putObject(
                request -> request.bucket(bucket).key("a").objectLockLegalHoldStatus("ON"),
                RequestBody.empty())
            .versionId();
    Instant retainUntil = Instant.now().plusSeconds(30);
    client.putObject(
        request ->
            request
                .bucket(bucket)
                .key("a")
                .objectLockMode("COMPLIANCE")
                .objectLockRetainUntilDate(retainUntil),
        RequestBody.empty());
    client.createMultipartUpload(request -> request.bucket(bucket).key("upload"));
    LifecycleRule rule =
        LifecycleRule.builder()
            .id("all")
            .status("Enabled")
            .filter(filter -> filter.prefix(""))
            .expiration(action -> action.days(1))
            .noncurrentVersionExpiration(action -> action.noncurrentDays(1))
            .abortIncompleteMultipartUpload(action -> action.daysAfterInitiation(1))
            .build();
    client.putBucketLifecycleConfiguration(
        request -> request.bucket(bucket).lifecycleConfiguration(rules -> rules.rules(rule)));

    assertThat(client.getBucketLifecycleConfiguration(request -> request.bucket(bucket)).rules())
        .containsExactly(rule);
    await().atMost(TIMEOUT).until(() -> listVersionIds().equals(List.of(heldId)));
    assertThat(Instant.now()).isAfter(retainUntil);
    assertThat(client.listMultipartUploads(request -> request.bucket(bucket)).uploads()).isEmpty();
    client.putObjectLegalHold(request ->
        request.bucket(bucket).key("a").versionId(heldId).legalHold(hold -> hold.status("OFF")));
    await()
        .atMost(TIMEOUT)
        .until(() ->
            client.listObjectVersions(request -> request.bucket(bucket)).deleteMarkers().isEmpty());
    runCommand("subscriber", "delete", bucket).assertSuccess();
  }

  @Test
  void returnsRulesAndStatesExpiration() {
    Instant date = Instant.parse("2100-01-01T00:00:00Z");
    LifecycleRule rule =
        LifecycleRule.builder()
            .id("large files")
            .status("Enabled")
            .filter(filter ->
                filter.and(conditions ->
                    conditions.prefix("a").objectSizeGreaterThan(1L).objectSizeLessThan(9L)))
            .expiration(action -> action.date(date))
            .build();
    client.putBucketLifecycleConfiguration(
        request -> request.bucket(bucket).lifecycleConfiguration(rules -> rules.rules(rule)));

    assertThat(client.getBucketLifecycleConfiguration(request -> request.bucket(bucket)).rules())
        .containsExactly(rule);
    putText("a", "large");
    assertThat(headVersion(null).expiration())
        .isEqualTo("expiry-date=\"Fri, 01 Jan 2100 00:00:00 GMT\", rule-id=\"large%20files\"");
    putText("a", "s");
    assertThat(headVersion(null).expiration()).isNull();
    client.deleteBucketLifecycle(request -> request.bucket(bucket));
    assertS3Error(
        "NoSuchLifecycleConfiguration",
        () -> client.getBucketLifecycleConfiguration(request -> request.bucket(bucket)));
  }

  private void enableVersioning() {
    client.putBucketVersioning(request ->
        request
            .bucket(bucket)
            .versioningConfiguration(settings -> settings.status(BucketVersioningStatus.ENABLED)));
  }

  private String putText(String key, String text) {
    return client
        .putObject(request -> request.bucket(bucket).key(key), RequestBody.fromString(text))
        .versionId();
  }

  private String getText(String key, String versionId) {
    return client
        .getObjectAsBytes(request -> request.bucket(bucket).key(key).versionId(versionId))
        .asUtf8String();
  }

  private HeadObjectResponse headVersion(String versionId) {
    return client.headObject(request -> request.bucket(bucket).key("a").versionId(versionId));
  }

  private List<String> listVersionIds() {
    return client
        .listObjectVersionsPaginator(request -> request.bucket(bucket).maxKeys(2))
        .versions()
        .stream()
        .map(ObjectVersion::versionId)
        .toList();
  }

  /** A copy that had to send whitespace has no Content-Length, and none of the result's headers. */
  private static void assertCopyHeader(CopyObjectResponse copy, String actual, String expected) {
    boolean sentWhitespace = copy.sdkHttpResponse().firstMatchingHeader("Content-Length").isEmpty();
    assertThat(actual).isEqualTo(sentWhitespace ? null : expected);
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runOnCluster(cluster, arguments);
  }

  private static void assertS3Error(String expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            error -> assertThat(error.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
  }
}
