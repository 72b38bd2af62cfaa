package io.wimbrel.cli.option;

import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.RevocationPoller;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that locates a cluster's configuration file. */
public final class ConfigOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:WIMBREL_CONFIG}",
      description = "The configuration file, or set WIMBREL_CONFIG.")
  private @Nullable Path file;

  public ClusterConfig readConfig() {
    return ConfigFiles.readConfig(getFile());
  }

  public boolean hasFile() {
    return file != null;
  }

  public Path getFile() {
    if (file == null) {
      throw new IllegalArgumentException(
          "pass --config FILE or set WIMBREL_CONFIG; for a local cluster, source its client.env");
    }
    return file;
  }

  public NodeContext openClient() {
    NodeContext context = NodeContext.openClient(readConfig());
    new RevocationPoller(
            context.transport(), context.metadata().getPlacementCache(), context.listenAddress())
        .fetchFromMajority();
    return context;
  }

  /** Connects to the cluster for the duration of query. */
  public <T> T runQuery(Function<ClusterAccess, T> query) {
    try (NodeContext context = openClient()) {
      return query.apply(new ClusterAccess(context));
    }
  }

  public void runAction(Consumer<ClusterAccess> action) {
    runQuery(access -> {
      action.accept(access);
      return true;
    });
  }
}
