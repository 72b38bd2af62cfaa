package io.wimbrel.testkit.cluster;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** The content of topology.json, which is fixed when a local cluster is created. */
record Topology(
    int formatVersion,
    List<NodeSpec> nodes,
    int adminPort,
    int firstHostPort,
    boolean recording,
    boolean shortLived) {
  static final int FORMAT_VERSION = 1;

  Topology {
    checkRange("format_version", formatVersion, FORMAT_VERSION, FORMAT_VERSION);
  }

  /** Assigns consecutive ports from basePort, which the first gateway receives. */
  static Topology createTopology(ClusterOptions options, int basePort) {
    var nodes = new ArrayList<NodeSpec>();
    for (Role role : List.of(Role.GATEWAY, Role.METADATA, Role.SCHEDULER, Role.WORKER, Role.HOST)) {
      for (int index = 0; index < options.getProcessCount(role); index++) {
        nodes.add(
            new NodeSpec(
                role,
                role + "-" + index,
                basePort + nodes.size(),
                options.getMainClass(role).getName()));
      }
    }
    int adminPort = basePort + nodes.size();
    return new Topology(
        FORMAT_VERSION,
        nodes,
        adminPort,
        adminPort + 1,
        options.isRecording(),
        options.isShortLived());
  }

  static Topology readTopology(ClusterLayout layout) {
    if (!Files.exists(layout.getTopologyFile())) {
      throw new IllegalArgumentException(
          layout.directory() + " holds no local cluster; create one with 'wimbrel cluster start'");
    }
    return Json.readFile(layout.getTopologyFile(), Topology.class);
  }

  List<NodeSpec> listNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  boolean servesAdminApi(NodeSpec node) {
    return listNodes(Role.GATEWAY).indexOf(node) == 0;
  }

  NodeSpec findNode(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node '" + name + "'"));
  }
}
