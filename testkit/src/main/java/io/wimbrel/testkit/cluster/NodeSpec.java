package io.wimbrel.testkit.cluster;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;

/**
 * One process of a cluster. The port applies to a local cluster only, where a host process does not
 * listen on it; see {@link ProcessControl#getEndpoint}.
 */
public record NodeSpec(Role role, String name, int port, String mainClass) {
  static final String LOOPBACK = "127.0.0.1";

  boolean storesData() {
    return role == Role.METADATA || role == Role.HOST;
  }

  public Endpoint toEndpoint() {
    return new Endpoint(LOOPBACK, port);
  }
}
