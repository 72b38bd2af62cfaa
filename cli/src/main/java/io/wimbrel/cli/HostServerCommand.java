package io.wimbrel.cli;

import static io.wimbrel.admin.query.Quantities.formatCount;
import static java.util.Objects.requireNonNull;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.host.HostNode;
import io.wimbrel.host.HostOptions;
import io.wimbrel.protocol.config.Endpoint;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "host",
    description = "Store pieces for a cluster. Needs no cluster configuration or credentials.")
public final class HostServerCommand implements Callable<Integer> {
  @Mixin private final OutputOption output = new OutputOption();

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory for the pieces and the host list.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "The address at which the cluster reaches the first host.")
  private String address = "127.0.0.1:7400";

  @Option(names = "--count", description = "The number of hosts, on consecutive ports.")
  private int hostCount = 1;

  @Option(
      names = "--provider",
      description = "The failure domain of these hosts; by default the HOST of --address.")
  private @Nullable String provider;

  /** The default holds the planned 1.2 TB before the host is low on space. */
  @Option(
      names = "--capacity-mib",
      description = "The capacity of each host. The free disk space also limits it.")
  private int capacityMib = 1_300_000;

  @Override
  public Integer call() throws InterruptedException {
    Endpoint endpoint = Endpoint.parse(address);
    HostNode node =
        HostNode.start(
            new HostOptions(
                requireNonNull(dataDirectory),
                endpoint,
                hostCount,
                provider == null ? endpoint.host().replaceAll("[\\[\\]]", "") : provider,
                (long) capacityMib << 20));
    Runtime.getRuntime().addShutdownHook(new Thread(node::close));
    output.printMessage(
        "Serving %s from %s. To register, run: wimbrel host import %s"
            .formatted(formatCount(hostCount, "host"), endpoint, node.getHostListFile()));
    Thread.currentThread().join();
    return 0;
  }
}
