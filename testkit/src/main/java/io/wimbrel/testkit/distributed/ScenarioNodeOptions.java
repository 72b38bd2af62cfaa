package io.wimbrel.testkit.distributed;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The arguments of a {@link ScenarioNode}.
 *
 * @param name ROLE-INDEX, such as worker-3
 * @param address where others reach the node; it also listens on the following port
 * @param eventDirectory receives one event log per incarnation
 */
public record ScenarioNodeOptions(
    String name,
    Endpoint address,
    Endpoint runnerAddress,
    ClusterConfig config,
    Path dataDirectory,
    Path eventDirectory) {
  public ScenarioNodeOptions {
    if (!name.matches("(metadata|scheduler|worker|gateway|host)-\\d+")) {
      throw new IllegalArgumentException(
          "name must be ROLE-INDEX, such as worker-3, but was '" + name + "'");
    }
  }

  Role getRole() {
    return Role.valueOf(name.substring(0, name.indexOf('-')).toUpperCase(Locale.ROOT));
  }
}
