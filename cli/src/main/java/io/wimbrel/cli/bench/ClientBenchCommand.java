package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.client.ClientBenchmark;
import io.wimbrel.benchmarks.client.ClientBenchmarkOptions;
import io.wimbrel.benchmarks.client.ClientBenchmarkResult;
import io.wimbrel.cli.option.OutputOption;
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
      names = "--endpoint",
      paramLabel = "URL",
      description =
          "Measure this S3 server instead of a temporary cluster. Reads WIMBREL_BUCKET, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
  private @Nullable URI endpoint;

  @Override
  public Integer call() throws IOException {
    var options =
        new ClientBenchmarkOptions(sizesKib, concurrency, phaseMib, maxRequests, keyZipf, seed);
    try (var resources = new ResourceStack()) {
      Target target = endpoint == null ? startCluster(resources) : readTarget(endpoint);
      ClientBenchmarkResult result =
          ClientBenchmark.runBenchmark(
              () -> createClient(target, resources), options, output::printProgress);
      output.printResult(result, ClientBenchCommand::formatResult);
      return result.verified() ? 0 : 1;
    }
  }

  private Target startCluster(ResourceStack resources) throws IOException {
    output.printProgress("Starting a local cluster");
    Path directory = Files.createTempDirectory("wimbrel-bench-client");
    resources.addResource(() -> FileTrees.deleteTree(directory));
    BucketClient bucket =
        resources
            .addResource(LocalCluster.startTemporary(directory, new ClusterOptions()))
            .getDefaultBucket();
    return new Target(bucket.endpoint(), bucket.subscriber());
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
