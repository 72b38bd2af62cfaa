package io.wimbrel.cli;

import io.wimbrel.admin.AdminServer;
import io.wimbrel.admin.RoleLauncher;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.JvmSettings;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.security.CertificateAuthority;
import io.wimbrel.protocol.security.Secrets;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a trusted node, and its life cycle. */
final class NodeOptions {
  private static final int BASE_HEAP_MIB = 256;

  @Mixin private final ConfigOption cluster = new ConfigOption();

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "The address at which others reach this node. A worker needs none.")
  private @Nullable Endpoint address;

  @Option(
      names = "--admin-address",
      paramLabel = "HOST:PORT",
      description = "Also serve the admin API, the dashboard and this node's metrics.")
  private @Nullable Endpoint adminAddress;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "A metadata node's data, or a gateway's access log.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--credentials-dir",
      paramLabel = "DIR",
      description = "This node's output of 'wimbrel node issue'. Default: credentials_directory.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--name",
      description = "The name in logs and alerts; by default the role and address.")
  private @Nullable String name;

  /** Runs the node until the process is terminated. */
  void runNode(Role role) throws InterruptedException {
    if (address == null && role != Role.WORKER) {
      throw new IllegalArgumentException("--address is required for role " + role);
    }
    if (dataDirectory == null && role == Role.METADATA) {
      throw new IllegalArgumentException("--data-dir is required for role " + role);
    }
    ClusterConfig config = cluster.readConfig();
    if (credentialsDirectory != null) {
      config = config.withCredentialsDirectory(credentialsDirectory);
    }
    if (CertificateAuthority.existsIn(Path.of(config.credentialsDirectory()))) {
      LoggerFactory.getLogger(ServerCommand.class)
          .warn(
              "{} has the authority's key, so this machine cannot be evicted; see 'wimbrel node issue'",
              config.credentialsDirectory());
    }
    requireHeap(role, config);
    var resources = new ResourceStack();
    Runtime.getRuntime().addShutdownHook(new Thread(resources::close, "shutdown"));
    NodeContext context =
        resources.addResource(
            NodeContext.open(
                role,
                Objects.requireNonNullElse(
                    name, role + "-" + Objects.requireNonNullElse(address, Secrets.generateHex(4))),
                config,
                Objects.requireNonNullElse(address, NodeContext.UNUSED_ADDRESS),
                Objects.requireNonNullElse(dataDirectory, Path.of("")),
                EventSink.DISABLED,
                NetworkInterceptors.NONE));
    resources.addResource(RoleLauncher.startNode(context));
    if (adminAddress != null) {
      resources.addResource(AdminServer.start(context, adminAddress));
    }
    LoggerFactory.getLogger(ServerCommand.class).info("{} is running", context.name());
    Thread.currentThread().join();
  }

  /** Fails at the start, because otherwise the heap would run out only during an outage. */
  private static void requireHeap(Role role, ClusterConfig config) {
    long bufferMib =
        switch (role) {
          case WORKER -> config.workerMemoryMib();
          case GATEWAY -> config.gatewayMemoryMib();
          default -> 0;
        };
    long requiredMib = bufferMib * 3 / 2 + BASE_HEAP_MIB;
    long heapMib = JvmSettings.getMaxHeapMib();
    if (bufferMib > 0 && heapMib < requiredMib) {
      throw new IllegalArgumentException(
          "%s_memory_mib %d needs a heap of %d MiB, but it is %d MiB; lower the key or set JDK_JAVA_OPTIONS=-Xmx%dm"
              .formatted(role, bufferMib, requiredMib, heapMib, requiredMib + BASE_HEAP_MIB));
    }
  }
}
