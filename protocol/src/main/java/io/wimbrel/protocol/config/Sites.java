package io.wimbrel.protocol.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The sites of metadata nodes. The nodes of one site can fail together. A node without a site
 * counts as a site of its own.
 */
public record Sites(@JsonValue Map<Endpoint, String> namesByNode) {
  public static final Sites NONE = new Sites(Map.of());

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Sites {
    namesByNode.forEach((node, name) -> {
      if (name == null || !name.matches("[a-z0-9][a-z0-9._-]{0,62}")) {
        throw new IllegalArgumentException(
            "the site of %s must have 1 to 63 lower-case letters, digits, '.', '_' or '-', but was '%s'"
                .formatted(node, name));
      }
    });
    namesByNode = ImmutableMap.copyOf(namesByNode);
  }

  public static Sites parse(Map<String, String> namesByAddress) {
    Map<Endpoint, String> namesByNode = new LinkedHashMap<>();
    namesByAddress.forEach((address, name) -> namesByNode.put(Endpoint.parse(address), name));
    return new Sites(namesByNode);
  }

  public Map<String, String> toNamesByAddress() {
    return namesByNode.entrySet().stream()
        .collect(
            ImmutableMap.toImmutableMap(entry -> entry.getKey().toString(), Map.Entry::getValue));
  }

  /** Returns these sites, with those of overrides added or replaced. */
  public Sites merge(Sites overrides) {
    Map<Endpoint, String> merged = new LinkedHashMap<>(namesByNode);
    merged.putAll(overrides.namesByNode);
    return new Sites(merged);
  }

  public Sites retainNodes(Collection<Endpoint> nodes) {
    return new Sites(Maps.filterKeys(namesByNode, nodes::contains));
  }

  /** Returns how many of nodes are in the site of node. */
  public long countNodesInSite(Collection<Endpoint> nodes, Endpoint node) {
    return nodes.stream().filter(other -> getSite(other).equals(getSite(node))).count();
  }

  /**
   * Compares the largest site of nodes with half of them: negative if a majority outlives the loss
   * of any site, and positive if one site is a majority.
   */
  public int compareLargestSiteToHalf(Collection<Endpoint> nodes) {
    long largestCount = countNodesBySite(nodes).values().stream().reduce(0L, Math::max);
    return Long.signum(2 * largestCount - nodes.size());
  }

  /** Returns whether a majority of nodes outlives the loss of any one site. */
  public boolean survivesSiteLoss(Collection<Endpoint> nodes) {
    return compareLargestSiteToHalf(nodes) < 0;
  }

  /** Returns the most replicas that one site may hold of a group that survives its loss. */
  public static int computeSiteLimit(int groupSize) {
    return (groupSize - 1) / 2;
  }

  /** Returns whether some groupSize of nodes survive the loss of any one site. */
  public boolean canSpreadGroup(Collection<Endpoint> nodes, int groupSize) {
    return countNodesBySite(nodes).values().stream()
            .mapToLong(nodeCount -> Math.min(nodeCount, computeSiteLimit(groupSize)))
            .sum()
        >= groupSize;
  }

  /** Returns the first of nodes in each site, then the second in each, and so on. */
  public List<Endpoint> interleaveNodes(List<Endpoint> nodes) {
    return nodes.stream()
        .sorted(
            Comparator.comparingLong(
                node -> countNodesInSite(nodes.subList(0, nodes.indexOf(node)), node)))
        .toList();
  }

  private Map<String, Long> countNodesBySite(Collection<Endpoint> nodes) {
    return nodes.stream().collect(Collectors.groupingBy(this::getSite, Collectors.counting()));
  }

  private String getSite(Endpoint node) {
    return namesByNode.getOrDefault(node, node.toString());
  }
}
