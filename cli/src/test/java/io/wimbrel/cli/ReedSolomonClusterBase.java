package io.wimbrel.cli;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import tools.jackson.databind.node.ObjectNode;

/** A cluster with one process of each role, which starts with the Reed-Solomon code. */
abstract class ReedSolomonClusterBase {
  final Path backupDirectory;
  @AutoClose final LocalCluster cluster;

  ReedSolomonClusterBase(Path directory, ClusterOptions options) {
    backupDirectory = directory.resolve("backups");
    options.withShortLifetime().withConfig("erasure_code", "reed_solomon");
    List.of(Role.METADATA, Role.SCHEDULER, Role.WORKER, Role.GATEWAY)
        .forEach(role -> options.withProcessCount(role, 1));
    cluster = LocalCluster.startTemporary(directory.resolve("cluster"), options);
  }

  /** Takes effect in the processes that start afterwards. */
  void configureDefaultCode() {
    Path configFile = cluster.getLayout().getConfigFile();
    Json.writeFile(configFile, Json.readFile(configFile, ObjectNode.class).without("erasure_code"));
  }

  void runCommand(Object... arguments) {
    CommandResult.runOnCluster(cluster, arguments).assertSuccess();
  }
}
