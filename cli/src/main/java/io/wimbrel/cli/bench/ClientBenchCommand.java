package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.client.ClientBenchmark;
import io.wimbrel.benchmarks.client.ClientBenchmarkOptions;
import io.wimbrel.benchmarks.client.ClientBenchmarkResult;
import io.wimbrel.benchmarks.client.FloodBenchmark;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.config.Ranges;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.util.FileTrees;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link ClientBenchmark} on a temporary local cluster, or on any S3 endpoint. */
@Command(name = "client", description = "Measure S3 PUT, GET and range GET with skewed keys.")
public final class ClientBenchCommand implements Callable<Integer> {
  private record Target(URI endpoint, Subscriber subscriber) {}

  @Mixin private OutputOption output = new OutputOption();

  @Option(
      names = "--sizes-kib",
      paramLabel = "KIB",
      split = ",",
      defaultValue = "4,64,1024,16384,1048576",
      description = "Object sizes.")
  private List<Integer> sizesKib = new ArrayList<>();

  @Option(names = "--concurrency", paramLabel = "N", description = "Requests in flight.")
  private int concurrency = 16;

  @Option(
      names = "--phase-mib",
      paramLabel = "MIB",
      description = "Data per object size and operation; at least one object.")
  private int phaseMib = 512;

  @Option(
      names = "--max-requests",
      paramLabel = "N",
      description = "The most requests per object size and operation.")
  private int maxRequests = 5000;

  @Option(names = "--key-zipf", paramLabel = "S", description = "Exponent of key popularity.")
  private double keyZipf = 1;

  @Option(names = "--seed", description = "Seed of the content, keys and ranges.")
  private long seed = 1;

  @Option(
      names = "--flood-concurrency",
      paramLabel = "N",
      description =
          "Instead, time small GETs while another subscriber keeps N small PUTs in flight.")
  private int floodConcurrency;

  @Option(names = "--hosts", paramLabel = "N", description = "Hosts of the temporary cluster.")
  private int hostCount = ClusterOptions.DEFAULT_HOST_COUNT;

  @Option(names = "--host-latency-ms", paramLabel = "MS", description = "Each host's round trip.")
  private double hostLatencyMs;

  @Option(
      names = "--host-bandwidth-mbit",
      paramLabel = "MBIT",
      description = "Each host's rate in each direction; 0 is unlimited.")
  private double hostBandwidthMbit;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description =
          "Measure this S3 server instead of a temporary cluster. Reads WIMBREL_BUCKET, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
  private @Nullable URI endpoint;

  @Override
  public Integer call() throws IOException {
    var options =
        new ClientBenchmarkOptions(
            sizesKib, concurrency, phaseMib, maxRequests, floodConcurrency, keyZipf, seed);
    checkClusterOptions();
    try (var resources = new ResourceStack()) {
      ClientBenchmarkResult result =
          endpoint == null
              ? measureCluster(startCluster(resources), options, resources)
              : measureTarget(readTarget(endpoint), options, resources);
      output.printResult(result, ClientBenchCommand::formatResult);
      return result.verified() ? 0 : 1;
    }
  }

  private void checkClusterOptions() {
    Ranges.checkRange("--hosts", hostCount, 30, 10_000);
    Ranges.checkRange("--host-latency-ms", hostLatencyMs, 0, 10_000);
    Ranges.checkRange("--host-bandwidth-mbit", hostBandwidthMbit, 0, 1_000_000);
    if (endpoint != null
        && (floodConcurrency > 0
            || hostCount != ClusterOptions.DEFAULT_HOST_COUNT
            || hasEmulatedLinks())) {
      throw new IllegalArgumentException(
          "--flood-concurrency, --hosts, --host-latency-ms and --host-bandwidth-mbit need the temporary cluster, but --endpoint was given");
    }
  }

  private boolean hasEmulatedLinks() {
    return hostLatencyMs > 0 || hostBandwidthMbit > 0;
  }

  private ClientBenchmarkResult measureCluster(
      LocalCluster cluster, ClientBenchmarkOptions options, ResourceStack resources) {
    BucketClient bucket = cluster.getDefaultBucket();
    var target = new Target(bucket.endpoint(), bucket.subscriber());
    if (floodConcurrency == 0) {
      return measureTarget(target, options, resources);
    }
    BucketClient flooder = cluster.getBucket(cluster.getClient().createSubscriber("flooder"));
    return FloodBenchmark.runBenchmark(
        createClient(target, resources), flooder, options, output::printProgress);
  }

  private ClientBenchmarkResult measureTarget(
      Target target, ClientBenchmarkOptions options, ResourceStack resources) {
    return ClientBenchmark.runBenchmark(
        () -> createClient(target, resources), options, output::printProgress);
  }

  private LocalCluster startCluster(ResourceStack resources) throws IOException {
    output.printProgress("Starting a local cluster");
    Path directory = Files.createTempDirectory("wimbrel-bench-client");
    resources.addResource(() -> FileTrees.deleteTree(directory));
    var hosts =
        ClusterOptions.createHostSpecs(hostCount).stream()
            .map(host ->
                host.toBuilder()
                    .setLatencyMs(hostLatencyMs)
                    .setBandwidthMbit(hostBandwidthMbit)
                    .build())
            .toList();
    LocalCluster cluster =
        resources.addResource(
            LocalCluster.startTemporary(directory, new ClusterOptions().withHosts(hosts)));
    cluster.getHosts().setShaping(hasEmulatedLinks());
    return cluster;
  }

  private static Target readTarget(URI endpoint) {
    Subscriber subscriber =
        Subscriber.newBuilder()
            .setName(getVariable("WIMBREL_BUCKET"))
            .setAccessKeyId(getVariable("AWS_ACCESS_KEY_ID"))
            .setSecretAccessKey(getVariable("AWS_SECRET_ACCESS_KEY"))
            .build();
    return new Target(endpoint, subscriber);
  }

  /**
   * Without its default thread pool, the client takes less CPU from a server on the same machine.
   */
  private static BucketClient createClient(Target target, ResourceStack resources) {
    HttpClient httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .executor(Runnable::run)
            .build();
    return new BucketClient(
        resources.addResource(httpClient), target.endpoint(), target.subscriber());
  }

  private static String getVariable(String name) {
    String value = System.getenv(name);
    if (value == null) {
      throw new IllegalArgumentException("--endpoint needs the environment variable " + name);
    }
    return value;
  }

  private static String formatResult(ClientBenchmarkResult result) {
    var text =
        new StringBuilder(
            "OPERATION  OBJECT KIB  REQUESTS  REQUESTS/S    MIB/S   P50 MS   P99 MS   MAX MS\n");
    for (ClientBenchmarkResult.Phase phase : result.phases()) {
      text.append(
          String.format(
              Locale.ROOT,
              "%-9s %11d %9d %11.1f %8.1f %8.1f %8.1f %8.1f%n",
              phase.operation(),
              phase.objectBytes() >> 10,
              phase.requestCount(),
              phase.requestsPerS(),
              phase.mibPerS(),
              phase.p50Ms(),
              phase.p99Ms(),
              phase.maxMs()));
    }
    return text.append("Verified: ").append(result.verified()).toString();
  }
}
