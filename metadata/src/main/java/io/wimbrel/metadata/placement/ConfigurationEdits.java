package io.wimbrel.metadata.placement;

import com.google.common.collect.Sets;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a new edit of metadata_nodes from one that records a change which has already happened.
 * Submitting the latter again would undo any later change. No I/O.
 *
 * @param appliedNodes the nodes that have been added or retired since metadata_nodes was last read,
 *     contrary to what it said then
 */
record ConfigurationEdits(List<Endpoint> appliedNodes) {
  /** Notes the changes from previous to next that configuredNodes does not reflect. */
  ConfigurationEdits recordChanges(
      List<Endpoint> configuredNodes, ReplicaPlacement previous, ReplicaPlacement next) {
    Stream<Endpoint> changedNodes =
        Sets.symmetricDifference(
                Set.copyOf(previous.listActiveNodes()), Set.copyOf(next.listActiveNodes()))
            .stream()
            .filter(node -> contradicts(configuredNodes, next, node));
    return new ConfigurationEdits(
        Stream.concat(appliedNodes.stream(), changedNodes).distinct().toList());
  }

  /** Returns the nodes that are in nodes but not in otherNodes, and still need their change. */
  List<Endpoint> listNewEdits(List<Endpoint> nodes, List<Endpoint> otherNodes) {
    return nodes.stream()
        .filter(node -> !otherNodes.contains(node) && !appliedNodes.contains(node))
        .toList();
  }

  /** Keeps only the changes that configuredNodes has yet to record. */
  ConfigurationEdits retainUnrecorded(List<Endpoint> configuredNodes, ReplicaPlacement placement) {
    return new ConfigurationEdits(
        appliedNodes.stream()
            .filter(node -> contradicts(configuredNodes, placement, node))
            .toList());
  }

  private static boolean contradicts(
      List<Endpoint> configuredNodes, ReplicaPlacement placement, Endpoint node) {
    return configuredNodes.contains(node) != placement.listActiveNodes().contains(node);
  }
}
