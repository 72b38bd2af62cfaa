package io.wimbrel.testkit.cluster;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;

/** One process of a local cluster. A host process does not listen on its port. */
public record NodeSpec(Role role, String name, int port, String mainClass) {
  static final String LOOPBACK = "127.0.0.1";

  boolean storesData() {
    return role == Role.METADATA || role == Role.HOST;
  }

  public Endpoint toEndpoint() {
    return new Endpoint(LOOPBACK, port);
  }
}
