package io.wimbrel.testkit.cluster;

import static io.wimbrel.protocol.config.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.node.Role;
import java.time.Duration;
import java.util.List;

/**
 * The emulated sites of a local cluster. Process i of each trusted role is in site i modulo count.
 *
 * @param latencyMs the round-trip time between two sites
 */
public record SiteLayout(Integer count, Double latencyMs) {
  static final int MAX_SITE_COUNT = 64;

  public static final SiteLayout SINGLE_SITE = new SiteLayout(1, 0.0);

  public SiteLayout {
    count = requireNonNullElse(count, 1);
    latencyMs = requireNonNullElse(latencyMs, 0.0);
    checkRange("count", count, 1, MAX_SITE_COUNT);
    checkRange("latency_ms", latencyMs, 0, 1000);
  }

  public int getSiteIndex(NodeSpec node) {
    return Integer.parseInt(node.name().substring(node.name().lastIndexOf('-') + 1)) % count;
  }

  /** Returns those of allNodes that share a site with one of nodes. Hosts are in no site. */
  public List<NodeSpec> listNodesInSites(List<NodeSpec> allNodes, List<NodeSpec> nodes) {
    List<Integer> siteIndexes = nodes.stream().map(this::getSiteIndex).toList();
    return allNodes.stream()
        .filter(node -> node.role() != Role.HOST && siteIndexes.contains(getSiteIndex(node)))
        .toList();
  }

  Duration getLatency() {
    return Duration.ofNanos(Math.round(latencyMs * 1e6));
  }

  Sites nameSites(List<NodeSpec> metadataNodes) {
    return new Sites(
        metadataNodes.stream()
            .collect(
                ImmutableMap.toImmutableMap(
                    NodeSpec::toEndpoint, node -> "site-" + getSiteIndex(node))));
  }
}
