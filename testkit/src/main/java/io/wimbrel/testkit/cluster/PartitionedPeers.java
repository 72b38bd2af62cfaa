package io.wimbrel.testkit.cluster;

import io.wimbrel.protocol.node.Role;
import java.util.List;

/** The roles and hosts from which partitions separate one node, once for each partition. */
public record PartitionedPeers(List<Role> roles, List<Integer> hostPorts) {}
