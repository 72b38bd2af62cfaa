package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

class UploadDuringOutageIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void completesAMultipartUploadOnceRepairHasRestoredItsPart(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options =
        new ClusterOptions()
            .withShortLifetime()
            .withHostCount(30)
            .withProcessCount(Role.METADATA, 1)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 1);
    try (LocalCluster cluster = LocalCluster.startTemporary(directory, options);
        S3Client client = createClient(cluster)) {
      String bucket = cluster.getDefaultBucket().subscriber().getName();
      byte[] content = Secrets.generateBytes(100_000);
      String uploadId =
          client.createMultipartUpload(request -> request.bucket(bucket).key("key")).uploadId();
      String etag =
          client
              .uploadPart(
                  request -> request.bucket(bucket).key("key").uploadId(uploadId).partNumber(1),
                  RequestBody.fromBytes(content))
              .eTag();
      cluster.getHosts().addHosts(ClusterOptions.createHostSpecs(15));
      cluster.getHosts().awaitOnline();
      CommandResult.runOnCluster(cluster, "repair", "pause", "--json").parseJson();
      await()
          .atMost(TIMEOUT)
          .until(() ->
              CommandResult.runOnCluster(cluster, "status").output().contains("repair_paused"));
      List<Integer> lostHostIds = IntStream.rangeClosed(1, 12).boxed().toList();
      cluster.getHosts().injectFault(lostHostIds, HostFault.Action.OFFLINE);
      await().atMost(TIMEOUT).until(() -> cluster.getClient().hasAppliedOutage(lostHostIds));

      CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
      var completion =
          CompletableFuture.supplyAsync(
              () ->
                  client.completeMultipartUpload(request ->
                      request
                          .bucket(bucket)
                          .key("key")
                          .uploadId(uploadId)
                          .multipartUpload(upload -> upload.parts(part))),
              Thread::startVirtualThread);
      // The wait includes a keep-alive, which the client must accept before the result.
      await().during(Duration.ofSeconds(13)).atMost(TIMEOUT).until(() -> !completion.isDone());
      CommandResult.runOnCluster(cluster, "repair", "resume", "--json").parseJson();

      assertThat(completion).succeedsWithin(TIMEOUT);
      assertThat(cluster.getDefaultBucket().getObject("key")).isEqualTo(content);
    }
  }

  private static S3Client createClient(LocalCluster cluster) {
    Subscriber subscriber = cluster.getDefaultBucket().subscriber();
    return S3Client.builder()
        .endpointOverride(cluster.listGatewayUris().getFirst())
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    subscriber.getAccessKeyId(), subscriber.getSecretAccessKey())))
        .overrideConfiguration(config -> config.retryStrategy(AwsRetryStrategy.doNotRetry()))
        .build();
  }
}
