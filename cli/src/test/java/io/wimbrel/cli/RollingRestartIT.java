package io.wimbrel.cli;

import static io.wimbrel.cli.variants.UpgradableNodeMain.NEW_LEVEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.cli.variants.UpgradableNodeMain;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the procedure of docs/operations.md across a feature level, while clients that never
 * retry write and read.
 */
class RollingRestartIT {
  private static final int CLIENT_COUNT = 3;
  private static final int KEYS_PER_CLIENT = 50;

  @AutoClose
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AutoClose private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicInteger iterationCount = new AtomicInteger();
  private volatile boolean stopped;

  @Test
  void upgradesEveryProcessWithoutFailedOperation(@TempDir Path directory) throws Exception {
    var options =
        new ClusterOptions()
            .withHostCount(40)
            .withProcessCount(Role.HOST, 4)
            .withProcessCount(Role.GATEWAY, 2)
            .withConfig("piece_bytes", 1024)
            .withConfig("gateway_drain_s", 1)
            .withShortLifetime();
    Stream.of(Role.METADATA, Role.SCHEDULER, Role.WORKER, Role.GATEWAY)
        .forEach(role -> options.withMainClass(role, UpgradableNodeMain.class));
    try (var cluster = LocalCluster.startTemporary(directory, options)) {
      NodeSpec lastWorker = cluster.getProcesses().listNodes(Role.WORKER).getLast();
      List<Future<Map<String, byte[]>>> clients =
          IntStream.range(0, CLIENT_COUNT)
              .mapToObj(index -> executor.submit(() -> runClient(cluster, index)))
              .toList();
      try {
        List<Callable<Object>> restarts =
            Stream.of(Role.METADATA, Role.SCHEDULER, Role.WORKER, Role.HOST, Role.GATEWAY)
                .<Callable<Object>>map(role ->
                    () -> {
                      for (NodeSpec node : cluster.getProcesses().listNodes(role)) {
                        awaitProgress(clients);
                        if (!node.equals(lastWorker)) {
                          restartNode(cluster, node, true);
                        }
                      }
                      return role;
                    })
                .toList();
        for (Future<Object> restart : executor.invokeAll(restarts)) {
          restart.get();
        }
        await()
            .during(Duration.ofSeconds(7))
            .atMost(Duration.ofMinutes(1))
            .until(() -> cluster.getClient().refreshSnapshot().getFeatureLevel() == NEW_LEVEL - 1);
        awaitStatus(cluster, "worker at 127.0.0.1");
        restartNode(cluster, lastWorker, true);
        awaitStatus(cluster, "The feature level is " + NEW_LEVEL);
        awaitProgress(clients);
      } finally {
        stopped = true;
      }

      for (Future<Map<String, byte[]>> client : clients) {
        client
            .get()
            .forEach((key, expected) ->
                assertThat(cluster.getDefaultBucket().getObject(key)).isEqualTo(expected));
      }
      assertThat(cluster.getProcesses().listCrashedNodes()).isEmpty();
      assertThat(cluster.getClient().countMismatches()).isZero();
      assertDowngradeRejected(cluster, lastWorker, "the cluster has feature level");
      List<NodeSpec> metadataNodes = cluster.getProcesses().listNodes(Role.METADATA);
      cluster.getProcesses().stopNodes(metadataNodes);
      assertDowngradeRejected(cluster, metadataNodes.getFirst(), "the metadata in");
    }
  }

  private static void assertDowngradeRejected(
      LocalCluster cluster, NodeSpec node, String expectedCause) {
    assertThatThrownBy(() -> restartNode(cluster, node, false))
        .hasMessageContainingAll(expectedCause, "install a newer build");
  }

  private static void awaitStatus(LocalCluster cluster, String expectedText) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(CommandResult.runOnCluster(cluster, "metadata", "status").output())
                .contains(expectedText));
  }

  private static void restartNode(LocalCluster cluster, NodeSpec node, boolean upgraded)
      throws IOException {
    cluster.getProcesses().stopNodes(List.of(node));
    Path markerFile =
        UpgradableNodeMain.getMarkerFile(cluster.getLayout().directory(), node.name());
    Files.deleteIfExists(markerFile);
    if (upgraded) {
      Files.createFile(markerFile);
    }
    cluster.getProcesses().startNodes(List.of(node));
    if (node.role() == Role.METADATA) {
      CommandResult.runOnCluster(cluster, "metadata", "status", "--wait-s=60").assertSuccess();
    } else if (node.role() == Role.HOST) {
      cluster.getHosts().awaitOnline();
    }
  }

  /** Throws the failure of any client. */
  private void awaitProgress(List<? extends Future<?>> clients) throws Exception {
    int expectedCount = iterationCount.get() + 2 * CLIENT_COUNT;
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            iterationCount.get() >= expectedCount || clients.stream().anyMatch(Future::isDone));
    for (Future<?> client : clients) {
      if (client.isDone()) {
        client.get();
      }
    }
  }

  private Map<String, byte[]> runClient(LocalCluster cluster, int clientIndex) {
    var random = new Random(clientIndex);
    Map<String, byte[]> contentByKey = new HashMap<>();
    while (!stopped) {
      String key = clientIndex + "/" + random.nextInt(KEYS_PER_CLIENT);
      byte[] expected = contentByKey.remove(key);
      if (expected == null) {
        assertThat(chooseGateway(cluster, random).readObject(key, _ -> {})).isFalse();
      } else {
        assertThat(chooseGateway(cluster, random).getObject(key)).isEqualTo(expected);
      }
      if (random.nextInt(5) == 0) {
        chooseGateway(cluster, random).deleteObject(key);
      } else {
        byte[] content = new byte[1 + random.nextInt(40_000)];
        random.nextBytes(content);
        chooseGateway(cluster, random).putObject(key, content);
        contentByKey.put(key, content);
      }
      iterationCount.incrementAndGet();
    }
    return contentByKey;
  }

  /** Routes as a load balancer does. */
  private BucketClient chooseGateway(LocalCluster cluster, Random random) {
    List<URI> gateways = new ArrayList<>(cluster.listGatewayUris());
    Collections.shuffle(gateways, random);
    return new BucketClient(
        httpClient,
        gateways.stream().filter(this::isReady).findFirst().orElseThrow(),
        cluster.getDefaultBucket().subscriber());
  }

  private boolean isReady(URI gateway) {
    return httpClient
        .sendAsync(
            HttpRequest.newBuilder(gateway.resolve("/-/ready")).build(),
            HttpResponse.BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }
}
