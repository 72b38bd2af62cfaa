package io.wimbrel.protocol.rpc;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.v1.NodeAddresses;
import io.wimbrel.protocol.v1.PlacementRecord;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The metadata nodes, and the nodes that should hold each group's replicas.
 *
 * @param version the cluster group's log index that committed it, or 0 for the initial placement
 * @param nodes all members, retiring ones included
 * @param groups the nodes by group index; empty in the initial placement
 */
public record ReplicaPlacement(
    long version, List<Endpoint> nodes, List<Endpoint> retiringNodes, List<List<Endpoint>> groups) {
  /** The size of a new group, and the lowest size in a cluster that has this many nodes. */
  public static final int MIN_REPLICA_COUNT = 3;

  public ReplicaPlacement {
    nodes = List.copyOf(nodes);
    retiringNodes = List.copyOf(retiringNodes);
    groups = groups.stream().map(List::copyOf).toList();
  }

  /** Returns the placement under which a new cluster creates its groups. */
  public static ReplicaPlacement createInitial(List<Endpoint> configuredNodes) {
    return new ReplicaPlacement(0, configuredNodes, List.of(), List.of());
  }

  public static ReplicaPlacement fromRecord(PlacementRecord record) {
    return new ReplicaPlacement(
        record.getVersion(),
        parseAddresses(record.getNodes()),
        parseAddresses(record.getRetiringNodes()),
        record.getGroupsList().stream().map(ReplicaPlacement::parseAddresses).toList());
  }

  public PlacementRecord toRecord() {
    return PlacementRecord.newBuilder()
        .setVersion(version)
        .setNodes(formatAddresses(nodes))
        .setRetiringNodes(formatAddresses(retiringNodes))
        .addAllGroups(groups.stream().map(ReplicaPlacement::formatAddresses).toList())
        .build();
  }

  /** Returns the nodes of a group; the first is its preferred leader. */
  public List<Endpoint> getGroupNodes(int groupIndex) {
    if (groupIndex >= 0 && groupIndex < groups.size()) {
      return groups.get(groupIndex);
    }
    return IntStream.range(0, Math.min(MIN_REPLICA_COUNT, nodes.size()))
        .mapToObj(offset -> nodes.get(Math.floorMod(groupIndex + offset, nodes.size())))
        .toList();
  }

  /** Returns the members that are not retiring. */
  public List<Endpoint> listActiveNodes() {
    return nodes.stream().filter(node -> !retiringNodes.contains(node)).toList();
  }

  public static List<Endpoint> parseAddresses(NodeAddresses addresses) {
    return addresses.getAddressesList().stream().map(Endpoint::parse).toList();
  }

  public static NodeAddresses formatAddresses(List<Endpoint> nodes) {
    return NodeAddresses.newBuilder()
        .addAllAddresses(nodes.stream().map(Endpoint::toString).toList())
        .build();
  }
}
