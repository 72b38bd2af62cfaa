package io.wimbrel.protocol.rpc;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.v1.GroupAddition;
import io.wimbrel.protocol.v1.NodeAddresses;
import io.wimbrel.protocol.v1.PlacementRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The metadata nodes, and the nodes that should hold each group's replicas.
 *
 * @param version the cluster group's log index that committed it, or 0 for the initial placement
 * @param nodes all members, retiring ones included
 * @param groups the nodes by group index; empty in the initial placement
 * @param sites the sites of the members; a file of an earlier build has none
 * @param addition the last addition of shards, if any
 */
public record ReplicaPlacement(
    long version,
    List<Endpoint> nodes,
    List<Endpoint> retiringNodes,
    List<List<Endpoint>> groups,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Sites sites,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Addition addition) {
  /** The fields of a {@link GroupAddition}. */
  public record Addition(int firstGroupIndex, long startIndex, boolean pending) {}

  /** The size of a new group, and the lowest size in a cluster that has this many nodes. */
  public static final int MIN_REPLICA_COUNT = 3;

  public ReplicaPlacement {
    nodes = List.copyOf(nodes);
    retiringNodes = List.copyOf(retiringNodes);
    groups = groups.stream().map(List::copyOf).toList();
    sites = Objects.requireNonNullElse(sites, Sites.NONE).retainNodes(nodes);
  }

  public ReplicaPlacement(
      long version,
      List<Endpoint> nodes,
      List<Endpoint> retiringNodes,
      List<List<Endpoint>> groups,
      Sites sites) {
    this(version, nodes, retiringNodes, groups, sites, null);
  }

  /** Returns the placement under which a new cluster creates its groups. */
  public static ReplicaPlacement createInitial(List<Endpoint> configuredNodes, Sites sites) {
    return new ReplicaPlacement(0, configuredNodes, List.of(), List.of(), sites);
  }

  public static ReplicaPlacement fromRecord(PlacementRecord record) {
    GroupAddition addition = record.getAddition();
    return new ReplicaPlacement(
        record.getVersion(),
        parseAddresses(record.getNodes()),
        parseAddresses(record.getRetiringNodes()),
        record.getGroupsList().stream().map(ReplicaPlacement::parseAddresses).toList(),
        Sites.parse(record.getSitesMap()),
        record.hasAddition()
            ? new Addition(
                addition.getFirstGroupIndex(), addition.getStartIndex(), addition.getPending())
            : null);
  }

  public ReplicaPlacement withSites(Sites newSites) {
    return new ReplicaPlacement(version, nodes, retiringNodes, groups, newSites, addition);
  }

  /** Returns this placement with every shard active. */
  public ReplicaPlacement completeAddition() {
    return addition == null
        ? this
        : new ReplicaPlacement(
            version,
            nodes,
            retiringNodes,
            groups,
            sites,
            new Addition(addition.firstGroupIndex(), addition.startIndex(), false));
  }

  /** Returns the number of shards that may have subscribers; 0 in the initial placement. */
  public int countActiveShards() {
    int groupCount =
        addition != null && addition.pending() ? addition.firstGroupIndex() : groups.size();
    return Math.max(0, MetadataGroups.countShards(groupCount));
  }

  public boolean hasPendingGroups() {
    return addition != null && addition.pending();
  }

  /** Returns the log index at which the last addition starts the group, or 0 for other groups. */
  public long getStartIndex(int groupIndex) {
    return addition != null && groupIndex >= addition.firstGroupIndex() ? addition.startIndex() : 0;
  }

  public PlacementRecord toRecord() {
    PlacementRecord.Builder record = PlacementRecord.newBuilder();
    if (addition != null) {
      record
          .getAdditionBuilder()
          .setFirstGroupIndex(addition.firstGroupIndex())
          .setStartIndex(addition.startIndex())
          .setPending(addition.pending());
    }
    return record
        .setVersion(version)
        .setNodes(formatAddresses(nodes))
        .setRetiringNodes(formatAddresses(retiringNodes))
        .addAllGroups(groups.stream().map(ReplicaPlacement::formatAddresses).toList())
        .putAllSites(sites.toNamesByAddress())
        .build();
  }

  /** Returns the nodes of a group; the first is its preferred leader. */
  public List<Endpoint> getGroupNodes(int groupIndex) {
    if (groupIndex >= 0 && groupIndex < groups.size()) {
      return groups.get(groupIndex);
    }
    List<Endpoint> rotatedNodes = new ArrayList<>(nodes);
    Collections.rotate(rotatedNodes, -groupIndex);
    return sites.interleaveNodes(rotatedNodes).stream().limit(MIN_REPLICA_COUNT).toList();
  }

  /** Returns whether groups of groupSize active nodes can survive the loss of any one site. */
  public boolean canSpreadGroups(int groupSize) {
    return sites.canSpreadGroup(listActiveNodes(), groupSize);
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
